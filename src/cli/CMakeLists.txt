syntick_add_executable(syntick
  CLI11::CLI11
  syntick_filter
)
install(TARGETS syntick COMPONENT syntick)
