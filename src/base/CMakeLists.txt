syntick_add_library(syntick_base fmt::fmt nlohmann_json::nlohmann_json spdlog::spdlog Threads::Threads)
syntick_mark_control_plane(syntick_base)
