// What the filter requires of its host. Each problem is one sentence that names the cause and the fix.
#pragma once

#include <string>
#include <vector>

#include "xdp/requirements.hpp"

namespace syntick {

// Missing capabilities and socket families.
std::vector<std::string> find_process_problems();

// What prevents readiness, but not a start. `mss` is the keyring's, or 0.
std::vector<std::string> find_link_problems(const Topology& topology, uint32_t mss);

}  // namespace syntick
