syntick_add_executable(syntick
  syntick_admin
  syntick_filter
)
install(TARGETS syntick COMPONENT syntick)
