// The directory's part of `syntick check --host`.
#pragma once

#include "directory/config.hpp"
#include "node/host_check.hpp"

namespace syntick::directory {

// Reads each peer's feed for a few seconds, as a filter may. What is wrong with a peer becomes a note,
// because it keeps no service from being protected.
void check_peers(const DirectoryConfig& config, const KeyringSourceOptions& keyring_source, HostCheck& check);

}  // namespace syntick::directory
