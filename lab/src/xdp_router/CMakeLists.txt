# lab/linux/xdp_router.py attaches it.
set(object ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/lab-router.bpf.o)
file(MAKE_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
syntick_compile_bpf_object(${object} router.bpf.cpp)
add_custom_target(lab-xdp-router DEPENDS ${object})
