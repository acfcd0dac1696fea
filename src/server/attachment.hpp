// syntick's program at an interface's tcx ingress hook. Attached without a BPF link, it needs no pinned file
// to outlive the process, so all state belongs to the interface and its network namespace.
#pragma once

#include <cstdint>
#include <vector>

#include "base/file_descriptor.hpp"

namespace syntick::server {

// In the order in which they run.
std::vector<uint32_t> list_ingress_program_ids(uint32_t interface_index);
// The steering programs among them: one, or two if a process died while it was moving one. Requires
// CAP_SYS_ADMIN.
std::vector<FileDescriptor> open_steering_programs(uint32_t interface_index);

void attach_first(uint32_t interface_index, int program);
// Atomic.
void replace_program(uint32_t interface_index, int old_program, int new_program);
void detach_program(uint32_t interface_index, int program);

// The cls_bpf filter that version 0.1 leaves attached, which drops every SYN without its process.
bool has_version_0_1_filter(uint32_t interface_index);
void remove_version_0_1_filter(uint32_t interface_index);

}  // namespace syntick::server
