syntick_add_library(syntick_config syntick_base syntick_keyring CLI11::CLI11)
target_compile_definitions(syntick_config PUBLIC SYNTICK_VERSION="${PROJECT_VERSION}")
syntick_mark_control_plane(syntick_config)
