include_directories(.)
syntick_add_subdirectories(.)

syntick_add_executable(syntick-lab
  CLI11::CLI11
  syntick_filter
)
install(TARGETS syntick-lab COMPONENT syntick-lab)
