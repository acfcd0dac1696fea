pkg_check_modules(libxdp REQUIRED IMPORTED_TARGET GLOBAL libxdp)
syntick_add_library(syntick_xdp syntick_admin syntick_bpf syntick_filter PkgConfig::libxdp)
syntick_embed_bpf_object(syntick_xdp filter ../bpf/filter.bpf.cpp)
# One unit, so that spdlog is instantiated once.
set_target_properties(syntick_xdp PROPERTIES UNITY_BUILD ${SYNTICK_UNITY_BUILD} UNITY_BUILD_BATCH_SIZE 0)
