# Every subcommand that includes CLI11 is here, so that CLI11 is compiled once.
find_package(absl REQUIRED)
syntick_add_library(syntick_lab_commands
  absl::strings CLI11::CLI11 syntick_lab_application syntick_lab_clients syntick_lab_frame_flood
  syntick_lab_gateway syntick_lab_memif_gateway syntick_lab_peer_trunk syntick_lab_socket_clients
)
syntick_mark_control_plane(syntick_lab_commands)
