// What the filter requires of its host. Each problem is one sentence that names the cause and the fix.
#pragma once

#include <string>
#include <vector>

#include "xdp/requirements.hpp"

namespace syntick {

// No client on the Internet exceeds it.
inline constexpr uint32_t kInternetMtu = 1500;

// Missing capabilities and socket families.
std::vector<std::string> find_process_problems();
// Those of find_interface_problems(), and an MTU below `server_mtu`. The filter does not start with any.
std::vector<std::string> find_setup_problems(const Topology& topology, uint32_t server_mtu);

// What prevents readiness, but not a start. `mss` is the keyring's, or 0.
std::vector<std::string> find_link_problems(const Topology& topology, uint32_t mss);

}  // namespace syntick
