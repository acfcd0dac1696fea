// Runs the publish command.
#pragma once

#include <functional>

#include "fleet/nodes/inventory.hpp"
#include "fleet/rotation/master_copy.hpp"

namespace syntick {

// After a delivery, a node that rereads its source once a second has the keyring within this time.
inline constexpr int64_t kSourceRereadTimeMs = 1200;

struct Publication {
  std::string command;
  std::span<const InventoryNode> nodes;
  bool is_unattended = false;  // has a shorter timeout and no terminal
  // Called repeatedly while the command delivers `keyring`. An exception from it ends the command.
  std::function<void(const Keyring& keyring)> on_wait;
};

// Returns the keyring that was published. Starts over as soon as another command changes the master copy, so
// that an older copy is never delivered after a newer one.
Keyring publish_master_copy(const MasterCopy& master, const Publication& publication);

}  // namespace syntick
