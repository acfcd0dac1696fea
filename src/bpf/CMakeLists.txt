# The *.bpf.cpp programs are compiled by the components that load them, with syntick_embed_bpf_object().
pkg_check_modules(libbpf REQUIRED IMPORTED_TARGET GLOBAL libbpf)
add_library(syntick_bpf STATIC inspection.cpp object.cpp)
target_link_libraries(syntick_bpf PUBLIC PkgConfig::libbpf syntick_base)
