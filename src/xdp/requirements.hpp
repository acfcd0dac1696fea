// What an XDP program requires of its interface. Each problem is one sentence that names the cause and the
// fix.
#pragma once

#include <string>
#include <vector>

#include "xdp/topology.hpp"

namespace syntick {

// Why another interface must be named instead.
std::optional<std::string> find_stacking_problem(const Topology& topology);
// Settings with which the program would lose frames, or could not attach.
std::vector<std::string> find_interface_problems(const Topology& topology);

}  // namespace syntick
