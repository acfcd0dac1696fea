find_package(absl REQUIRED)
syntick_add_library(syntick_lab_generator_commands
  absl::strings CLI11::CLI11 syntick_lab_clients syntick_lab_flood
)
syntick_mark_control_plane(syntick_lab_generator_commands)
