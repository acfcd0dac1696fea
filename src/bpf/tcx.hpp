// Programs at an interface's tcx hooks. Attached without a BPF link, they need no pinned file to outlive the
// process, so all state belongs to the interface and its network namespace.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/file_descriptor.hpp"

namespace syntick {

// The values of enum bpf_attach_type, which Debian 12's headers predate.
enum class TcxHook : uint8_t { kIngress = 46, kEgress = 47 };

// In the order in which they run.
std::vector<uint32_t> list_program_ids(uint32_t interface_index, TcxHook hook = TcxHook::kIngress);
// Those whose names start with `name_prefix`. Requires CAP_SYS_ADMIN.
std::vector<FileDescriptor> open_programs(uint32_t interface_index, TcxHook hook,
                                          std::string_view name_prefix);

void attach_first(uint32_t interface_index, int program, TcxHook hook = TcxHook::kIngress);
void attach_after(uint32_t interface_index, int program, int preceding_program);
// Atomic.
void replace_program(uint32_t interface_index, int old_program, int new_program);
// Does nothing if `program` is not attached.
void detach_program(uint32_t interface_index, int program, TcxHook hook = TcxHook::kIngress);

}  // namespace syntick
