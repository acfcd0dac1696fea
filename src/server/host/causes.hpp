// Explains a failed self-test. Nothing here decides whether a host is suitable.
#pragma once

#include "server/host/requirements.hpp"

namespace syntick::server {

// Waits for the kernel's RTNL lock.
Problems check_later_devices(const Interface& interface);
// For a completion that has lost its request socket.
Problems check_packet_sockets(const Interface& interface, bool is_ipv4);

// Under net.bridge. Unless it is 0, bridges run PREROUTING before their tc hook.
const char* get_bridge_sysctl_name(bool is_ipv4);
bool has_bridge_netfilter(bool is_ipv4);

}  // namespace syntick::server
