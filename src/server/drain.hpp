// Tells the operator's commands that this host refuses new connections on purpose.
#pragma once

#include "node/node.hpp"

namespace syntick {

// Adds "draining" to the node's status and metrics: whether the nftables table `inet syntick_drain` exists,
// which `service-route drain` creates.
void report_drain(Node& node);

}  // namespace syntick
