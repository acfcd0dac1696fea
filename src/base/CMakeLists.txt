syntick_add_library(syntick_base fmt::fmt nlohmann_json::nlohmann_json Threads::Threads)
