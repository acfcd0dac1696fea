pkg_check_modules(ADMIN_LIBRARIES REQUIRED IMPORTED_TARGET GLOBAL libmicrohttpd libsystemd)
syntick_add_library(syntick_node syntick_base syntick_keyring CLI11::CLI11 PkgConfig::ADMIN_LIBRARIES)
target_compile_definitions(syntick_node PUBLIC SYNTICK_VERSION="${PROJECT_VERSION}")
syntick_mark_control_plane(syntick_node)
