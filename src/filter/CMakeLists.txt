pkg_check_modules(libxdp REQUIRED IMPORTED_TARGET GLOBAL libxdp)
syntick_add_library(syntick_filter syntick_bpf syntick_node syntick_responder syntick_tunnel PkgConfig::libxdp)
syntick_embed_bpf_object(syntick_filter filter bpf/filter.bpf.cpp)
