// Attaches programs by BPF links. Closing the returned descriptor detaches the program.
#pragma once

#include <functional>

#include "base/file_descriptor.hpp"
#include "bpf/object.hpp"

namespace syntick {

// To the listener lookups of this network namespace.
FileDescriptor link_to_socket_lookup(int program);
// Ahead of the interface's other tcx ingress programs.
FileDescriptor link_to_ingress(int program, uint32_t interface_index);
// Behind them.
FileDescriptor link_last_to_ingress(int program, uint32_t interface_index);
// `hook` is an NF_INET_ constant. Throws std::system_error with EBUSY if a BPF program has that `priority`.
FileDescriptor link_to_netfilter(int program, bool is_ipv4, uint32_t hook, int32_t priority);

// Calls `link_programs` with offsets from 0 on, until it throws no EBUSY. Returns that offset.
inline constexpr int kMaxPriorityCount = 32;
int find_free_priority(const std::function<void(int offset)>& link_programs);

// Before `object` is loaded: sets the type of the programs in its section "netfilter".
void declare_netfilter_programs(const BpfObject& object);

}  // namespace syntick
