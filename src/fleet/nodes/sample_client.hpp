// Reads a node's /samples.
#pragma once

#include "fleet/nodes/inventory.hpp"
#include "keyring/status_mac.hpp"
#include "node/sample_reporter.hpp"

namespace syntick {

// Throws std::runtime_error, also if the reply is not encrypted with one of `keys`.
SampleBatch fetch_samples(const InventoryNode& node, std::span<const StatusKey> keys, uint64_t first_index);

}  // namespace syntick
