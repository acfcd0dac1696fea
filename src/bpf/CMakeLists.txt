pkg_check_modules(libbpf REQUIRED IMPORTED_TARGET GLOBAL libbpf)
syntick_add_library(syntick_bpf PkgConfig::libbpf syntick_base)
