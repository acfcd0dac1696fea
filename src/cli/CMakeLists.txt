syntick_add_executable(syntick
  syntick_admin
  syntick_explain
  syntick_filter_daemon
  syntick_kernel
  syntick_fleet
)
install(TARGETS syntick COMPONENT syntick)
syntick_mark_control_plane(syntick)
