// Reads many nodes' /status in parallel.
#pragma once

#include "fleet/nodes/node_status.hpp"
#include "keyring/status_mac.hpp"

namespace syntick {

// Long enough for one retransmitted SYN, short enough for `insert` to decide within 2 s.
inline constexpr long kStatusTimeoutMs = 1500;

// One result for each node, in order; a failure is in its `report.error`. Replies are checked against `keys`.
// A node that has an entry in `probe_indexes` also reports its probe records from that index on.
// An entry in `node_timeouts_ms` replaces `timeout_ms` for its node.
std::vector<NodeStatus> fetch_statuses(std::span<const InventoryNode> nodes,
                                       std::span<const StatusKey> keys = {},
                                       long timeout_ms = kStatusTimeoutMs,
                                       std::span<const std::optional<uint64_t>> probe_indexes = {},
                                       std::span<const long> node_timeouts_ms = {});

// Has `filter` send the probes' IP `packets` to the router. Returns why it has not, or an empty string.
std::string relay_probes(const InventoryNode& filter, std::span<const std::vector<uint8_t>> packets,
                         long timeout_ms);

}  // namespace syntick
