include_directories(.)
syntick_add_subdirectories(.)

syntick_add_executable(syntick-lab
  syntick_admin
  syntick_filter
  syntick_lab_frame_flood
  syntick_lab_generator_commands
  syntick_lab_router
  syntick_lab_server
  syntick_lab_socket_clients
)
install(TARGETS syntick-lab COMPONENT syntick-lab)
