syntick_add_library(syntick_fleet syntick_keyring syntick_node)
# Each directory includes only those before it.
file(GLOB sources CONFIGURE_DEPENDS nodes/*.cpp routes/*.cpp rotation/*.cpp status/*.cpp probes/*.cpp reports/*.cpp
     watch/*.cpp)
target_sources(syntick_fleet PRIVATE ${sources})
syntick_mark_control_plane(syntick_fleet)
