pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
syntick_add_test(responder_test syntick_filter PkgConfig::sodium)
