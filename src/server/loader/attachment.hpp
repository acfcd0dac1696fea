// syntick's programs at an interface's tcx hooks. Attached without a BPF link, they need no pinned file
// to outlive the process, so all state belongs to the interface and its network namespace.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/file_descriptor.hpp"
#include "base/interface.hpp"
#include "server/abi/settings.hpp"

namespace syntick::server {

// The values of enum bpf_attach_type, which Debian 12's headers predate.
enum class TcxHook : uint8_t { kIngress = 46, kEgress = 47 };

// In the order in which they run.
std::vector<uint32_t> list_program_ids(uint32_t interface_index, TcxHook hook = TcxHook::kIngress);
// Those whose names start with `name_prefix`. Requires CAP_SYS_ADMIN.
std::vector<FileDescriptor> open_programs(uint32_t interface_index, TcxHook hook,
                                          std::string_view name_prefix);
// One, or two if a process died while it was moving one. Omits those of `check --host`, which have the same
// name but none of the server's state.
std::vector<FileDescriptor> open_steering_programs(uint32_t interface_index);
// Of this network namespace: each interface that has such a program.
std::vector<Interface> list_steered_interfaces();
// Null if no steering program is attached, or it is of another release.
std::shared_ptr<const Settings> map_attached_settings(uint32_t interface_index);
// Of the first of `interfaces` that has a steering program, of any release; or null.
std::unique_ptr<ServiceSettings> read_attached_services(std::span<const Interface> interfaces);

void attach_first(uint32_t interface_index, int program, TcxHook hook = TcxHook::kIngress);
// Atomic.
void replace_program(uint32_t interface_index, int old_program, int new_program);
// Does nothing if `program` is not attached.
void detach_program(uint32_t interface_index, int program, TcxHook hook = TcxHook::kIngress);

}  // namespace syntick::server
