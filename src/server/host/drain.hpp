// Detects that this host refuses new connections on purpose.
#pragma once

#include "node/node.hpp"

namespace syntick {

// Adds "draining" to the node's status and metrics: whether `is_draining`, or the nftables table
// `inet syntick_drain` exists, which `service-route drain` creates.
void report_drain(Node& node, const std::function<bool()>& is_draining);

// Whether the table `inet syntick_unannounced` exists, with which `service-route` drops the service's packets
// while the router may move this host's flows.
bool is_host_unannounced();

}  // namespace syntick
