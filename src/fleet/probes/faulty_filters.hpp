// Finds the filters through which probes fail while their controls succeed. Pure. journal/control-probes.md
// gives the reasons for each rule.
#pragma once

#include "fleet/probes/probe_history.hpp"

namespace syntick {

std::vector<NodeProblem> select_faulty_filters(const FleetView& view, const ProbeHistory& history);

}  // namespace syntick
