find_package(CURL REQUIRED GLOBAL)
find_package(OpenSSL 3 REQUIRED GLOBAL)
syntick_add_library(syntick_keyring syntick_base CURL::libcurl OpenSSL::Crypto)
syntick_enable_unity_build(syntick_keyring)
