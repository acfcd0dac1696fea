pkg_check_modules(libmnl REQUIRED IMPORTED_TARGET GLOBAL libmnl)
syntick_add_library(syntick_base fmt::fmt nlohmann_json::nlohmann_json PkgConfig::libmnl spdlog::spdlog
                    Threads::Threads)
syntick_mark_control_plane(syntick_base)
