include_directories(.)
syntick_add_subdirectories(.)

syntick_add_executable(syntick-lab syntick_lab_commands syntick_lab_server)
install(TARGETS syntick-lab COMPONENT syntick-lab)
add_dependencies(syntick-lab lab-xdp-router)
