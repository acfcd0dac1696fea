// Finds the devices that take the interface's packets after the steering program.
#pragma once

#include <optional>

#include "base/link.hpp"

namespace syntick::server {

// Both throw std::system_error.
// The bridge, bond or VRF of which `interface` is a member.
std::optional<Link> find_master(const Interface& interface);
// The ifb device to which a tc ingress filter sends packets, as traffic shapers do.
std::optional<Link> find_shaping_device(const Interface& interface);

}  // namespace syntick::server
