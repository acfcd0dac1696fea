include_directories(.)
syntick_add_subdirectories(.)

syntick_add_executable(syntick-lab
  syntick_admin
  syntick_filter
)
install(TARGETS syntick-lab COMPONENT syntick-lab)
