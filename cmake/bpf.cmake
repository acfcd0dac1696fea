find_program(SYNTICK_BPF_COMPILER NAMES clang++-19 clang++ REQUIRED)

# syntick_compile_bpf_object(OBJECT SOURCE): a rule that compiles the freestanding C++ file SOURCE to BPF.
function(syntick_compile_bpf_object object source)
  cmake_path(ABSOLUTE_PATH source)
  cmake_path(GET object FILENAME name)
  set(depfile ${CMAKE_CURRENT_BINARY_DIR}/${name}.d)
  # The kernel rejects BTF type names that contain template arguments, and libbpf needs complete types.
  add_custom_command(
    OUTPUT ${object}
    COMMAND ${SYNTICK_BPF_COMPILER} -target bpf -mcpu=v3 -std=c++20 -O2 -ffreestanding -fno-exceptions
            -fno-rtti -fno-stack-protector -fno-jump-tables -g -gsimple-template-names -fstandalone-debug
            -ffile-prefix-map=${PROJECT_SOURCE_DIR}/= -Wall -Wextra -Wshadow -I${PROJECT_SOURCE_DIR}/src
            -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -MD -MF ${depfile} -c ${source} -o ${object}
    DEPENDS ${source}
    DEPFILE ${depfile}
    COMMENT "Building BPF object ${name}")
endfunction()

# syntick_embed_bpf_object(TARGET NAME SOURCE): compiles SOURCE to BPF and adds the object to TARGET as
# `std::span<const uint8_t> syntick::get_NAME_bpf_object()`.
function(syntick_embed_bpf_object target name source)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${name}.bpf.o)
  syntick_compile_bpf_object(${object} ${source})
  set(wrapper ${CMAKE_CURRENT_BINARY_DIR}/${name}_bpf_object.cpp)
  add_custom_command(
    OUTPUT ${wrapper}
    COMMAND ${CMAKE_COMMAND} -Dname=${name} -Dobject=${object} -Doutput=${wrapper}
            -P ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/embed_object.cmake
    DEPENDS ${object} ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/embed_object.cmake)
  target_sources(${target} PRIVATE ${wrapper})
endfunction()
