pkg_check_modules(libmnl REQUIRED IMPORTED_TARGET GLOBAL libmnl)
syntick_add_library(syntick_kernel PkgConfig::libmnl syntick_admin syntick_bpf syntick_server)
syntick_embed_bpf_object(syntick_kernel server ../bpf/server.bpf.cpp)
syntick_enable_unity_build(syntick_kernel)
