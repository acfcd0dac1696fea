#include "fleet/rotation/keyring_record.hpp"

#include "fleet/rotation/rotation.hpp"

namespace syntick {

KeyringRecord::KeyringRecord(const std::string& keyring_path)
    : file_(keyring_path + ".seen"), keyring_(file_.read_report()) {}

void KeyringRecord::update_keyring(const Keyring& master, std::span<const NodeReport> reports) {
  const KeyringReport* latest = nullptr;
  const KeyringReport* confirmed = nullptr;
  const KeyringReport* foreign = nullptr;
  size_t confirmed_count = 0;
  size_t foreign_count = 0;
  for (const NodeReport& report : reports) {
    const KeyringReport& keyring = report.keyring.get_last_keyring();
    if (supersedes_master(master, keyring)) {
      if (is_record_ignored(master, report, reports)) continue;
      if (latest == nullptr || keyring.generation > latest->generation) latest = &keyring;
    } else if (holds_master(master, report)) {
      confirmed = &keyring;
      ++confirmed_count;
    } else if (keyring.is_loaded() && keyring.fleet_id != master.fleet_id) {
      foreign = &keyring;
      ++foreign_count;
    }
  }
  const bool is_outdated = is_master_outdated(master);
  if (2 * foreign_count > reports.size()) {
    latest = foreign;  // an operator has replaced the fleet
  } else if (latest == nullptr) {
    // If most nodes are back at the master copy, an operator has published it on purpose.
    if (!is_outdated || 2 * confirmed_count > reports.size()) latest = confirmed;
  } else if (supersedes_master(master, keyring_) && latest->generation <= keyring_.generation) {
    latest = nullptr;
  }
  if (latest != nullptr) {
    keyring_ = {.fleet_id = latest->fleet_id,
                .generation = latest->generation,
                .keys = latest->keys,
                .read_error = {}};
    for (KeyReport& key : keyring_.keys) key.is_expired = false;  // differs between nodes
  }
  if (keyring_.is_loaded()) file_.write_report(keyring_);
}

bool KeyringRecord::is_master_outdated(const Keyring& master) const {
  return supersedes_master(master, keyring_) ||
         (keyring_.is_loaded() && keyring_.fleet_id != master.fleet_id);
}

bool KeyringRecord::was_master_used(const Keyring& master) const { return equals_master(master, keyring_); }

}  // namespace syntick
