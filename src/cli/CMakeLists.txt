syntick_add_executable(syntick
  syntick_admin
  syntick_filter_daemon
  syntick_kernel
)
install(TARGETS syntick COMPONENT syntick)
