pkg_check_modules(libxdp REQUIRED IMPORTED_TARGET GLOBAL libxdp)
syntick_add_library(syntick_xdp syntick_admin syntick_bpf syntick_filter PkgConfig::libxdp)
syntick_embed_bpf_object(syntick_xdp filter ../bpf/filter.bpf.cpp)
syntick_enable_unity_build(syntick_xdp)
