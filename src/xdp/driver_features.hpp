// Predicts whether a driver would accept the XDP program, without the link reset that an attachment can
// cause.
#pragma once

#include "node/host_check.hpp"
#include "xdp/topology.hpp"

namespace syntick {

void check_driver_features(const Topology& topology, HostCheck& check);

}  // namespace syntick
