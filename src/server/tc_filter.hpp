// syntick's filter at an interface's tc ingress hook. Unlike a BPF link it needs no pinned file to outlive
// the process, so all state belongs to the interface and its network namespace.
#pragma once

#include <map>
#include <string>

#include "base/file_descriptor.hpp"

namespace syntick::kernel {

// Attaches `program`, or atomically replaces the attached one.
void attach_tc_filter(uint32_t interface_index, int program);
void detach_tc_filter(uint32_t interface_index);
bool has_tc_filter(uint32_t interface_index);

// The maps of the attached program by name; empty if there is none. Requires CAP_SYS_ADMIN.
std::map<std::string, FileDescriptor> open_tc_filter_maps(uint32_t interface_index);

}  // namespace syntick::kernel
