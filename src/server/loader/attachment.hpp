// Finds the steering programs that are attached to an interface.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/interface.hpp"
#include "bpf/tcx.hpp"
#include "server/abi/settings.hpp"

namespace syntick::server {

// One, or two if a process died while it was moving one. Omits those of `check --host`, which have the same
// name but none of the server's state.
std::vector<FileDescriptor> open_steering_programs(uint32_t interface_index);
// Of this network namespace: each interface that has such a program.
std::vector<Interface> list_steered_interfaces();
// Null if no steering program is attached, or it is of another release.
std::shared_ptr<const Settings> map_attached_settings(uint32_t interface_index);
// Of the first of `interfaces` that has a steering program, of any release; or null.
std::unique_ptr<ServiceSettings> read_attached_services(std::span<const Interface> interfaces);

}  // namespace syntick::server
