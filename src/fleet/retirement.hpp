// For `syntick watch`: gives the old key its expiry if a rotation has stopped after `activate`.
#pragma once

#include "fleet/node_report.hpp"

namespace syntick {

// Whether `retire` is the next step, and every node has issued with the new key for a quarter of a window.
bool is_retirement_overdue(const Keyring& master, std::span<const NodeReport> reports);

// Writes an overdue `retire` to the master copy. Returns false unless `reports` covers the inventory and this
// machine ran `activate`: two machines would choose different expiries. Throws if a file is inaccessible.
bool retire_previous_key(const std::string& keyring_path, const std::string& inventory_path,
                         const Keyring& master, std::span<const NodeReport> reports);

}  // namespace syntick
