find_package(absl REQUIRED)
syntick_add_library(syntick_lab_model absl::flat_hash_set nlohmann_json::nlohmann_json syntick_base)
