find_package(absl REQUIRED GLOBAL)

# What a filter needs to read the feeds. It uses no BPF.
file(GLOB reader_sources CONFIGURE_DEPENDS config.cpp messages.cpp relays.cpp session_table.cpp sockets.cpp
  subscriber.cpp tls_stream.cpp)
add_library(syntick_feeds STATIC ${reader_sources})
target_link_libraries(syntick_feeds PUBLIC absl::flat_hash_map OpenSSL::SSL syntick_node)
syntick_enable_unity_build(syntick_feeds)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(REMOVE_ITEM sources ${reader_sources})
add_library(syntick_directory STATIC ${sources})
target_link_libraries(syntick_directory PUBLIC syntick_bpf syntick_feeds)
syntick_embed_bpf_object(syntick_directory forwarding bpf/forwarding.bpf.cpp)
syntick_enable_unity_build(syntick_directory)
