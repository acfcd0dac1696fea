set(object ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/bench-veth.bpf.o)
file(MAKE_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
syntick_compile_bpf_object(${object} programs.bpf.cpp)
add_custom_target(bench-veth ALL DEPENDS ${object})
