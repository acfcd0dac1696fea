// What the filter requires of its host. Each problem is one sentence that names the cause and the fix.
#pragma once

#include <string>
#include <vector>

#include "filter/xdp_topology.hpp"

namespace syntick {

std::vector<std::string> find_missing_capabilities();

// Settings with which the filter would lose frames, or could not attach.
std::vector<std::string> find_interface_problems(const Topology& topology);

}  // namespace syntick
