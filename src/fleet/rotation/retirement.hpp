// For `syntick watch`: gives the old key its expiry if a rotation has stopped after `activate`.
#pragma once

#include "fleet/nodes/node_report.hpp"

namespace syntick {

// If every node issues with the new key, stores the rotation time in MASTER.activated, so that a node that
// fails later does not block the retirement. `reports` must cover the inventory. Only warns if it fails.
void record_activation(const std::string& keyring_path, const Keyring& master,
                       std::span<const NodeReport> reports);

// Whether `retire` is the next step, although a node has issued with the new key for a whole window.
bool is_retirement_overdue(const Keyring& master, std::span<const NodeReport> reports);

// Writes `retire` to the master copy once every node has issued with the new key for a quarter of a window.
// Returns false unless `reports` covers the inventory and this machine ran `activate`: two machines would
// choose different expiries. Throws if a file is inaccessible.
bool retire_previous_key(const std::string& keyring_path, const std::string& inventory_path,
                         const Keyring& master, std::vector<NodeReport> reports);

}  // namespace syntick
