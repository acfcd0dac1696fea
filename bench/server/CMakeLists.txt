set(object ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/bench-server.bpf.o)
file(MAKE_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
syntick_compile_bpf_object(${object} router.bpf.cpp)
add_custom_target(bench-server ALL DEPENDS ${object})
