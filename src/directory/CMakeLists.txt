find_package(absl REQUIRED GLOBAL)
syntick_add_library(syntick_directory absl::flat_hash_map OpenSSL::SSL syntick_bpf syntick_node)
syntick_embed_bpf_object(syntick_directory forwarding bpf/forwarding.bpf.cpp)
syntick_enable_unity_build(syntick_directory)
