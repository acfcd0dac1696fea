// Whether a rotation may go ahead without the nodes that --exclude names.
#pragma once

#include "fleet/nodes/inventory.hpp"
#include "fleet/nodes/node_report.hpp"

namespace syntick {

// The excluded nodes that may still get clients' packets, and would handle them with the old key. Silence is
// no evidence against that, because a node's BPF program works without its process.
std::vector<NodeProblem> find_exclusion_problems(const Inventory& inventory);

}  // namespace syntick
