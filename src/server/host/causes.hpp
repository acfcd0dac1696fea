// Explains a failed self-test. Nothing here decides whether a host is suitable.
#pragma once

#include "server/host/requirements.hpp"

namespace syntick::server {

// Waits for the kernel's RTNL lock.
Problems check_later_devices(const Interface& interface);
// For a completion that has lost its request socket.
Problems check_packet_sockets(const Interface& interface, bool is_ipv4);

// Under net.bridge.
const char* get_bridge_sysctl_name(bool is_ipv4);

// The cause and the fix for each Obstacle in the mask `obstacles`.
Problems describe_obstacles(uint32_t obstacles, const Interface& interface, const Service& service);

}  // namespace syntick::server
