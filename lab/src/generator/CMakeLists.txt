find_package(absl REQUIRED)
syntick_add_library(syntick_lab_generator absl::strings CLI11::CLI11 syntick_lab_control syntick_lab_model)
