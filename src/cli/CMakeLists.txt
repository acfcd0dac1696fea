syntick_add_executable(syntick
  syntick_admin
  syntick_filter_daemon
)
install(TARGETS syntick COMPONENT syntick)
