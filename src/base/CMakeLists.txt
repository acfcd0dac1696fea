syntick_add_library(syntick_base fmt::fmt Threads::Threads)
