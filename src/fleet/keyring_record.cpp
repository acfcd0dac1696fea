#include "fleet/keyring_record.hpp"

#include <algorithm>
#include <filesystem>
#include <utility>

#include <nlohmann/json.hpp>

#include "base/file.hpp"
#include "base/log.hpp"
#include "fleet/rotation.hpp"
#include "keyring/file.hpp"

namespace syntick {

KeyringRecord::KeyringRecord(const std::string& keyring_path) : path_(keyring_path + ".seen") {
  try {
    if (!std::filesystem::exists(path_)) return;
    written_text_ = read_file(path_, kMaxKeyringSize);
    keyring_ = nlohmann::json::parse(written_text_).get<KeyringReport>();
  } catch (const std::exception&) {
    log_warning("ignoring {}, which is unreadable or is no record of a keyring", path_);
  }
}

void KeyringRecord::update_keyring(const Keyring& master, std::span<const NodeReport> reports) {
  const KeyringReport* latest = nullptr;
  const KeyringReport* confirmed = nullptr;
  const KeyringReport* foreign = nullptr;
  size_t confirmed_count = 0;
  size_t foreign_count = 0;
  for (const NodeReport& report : reports) {
    if (supersedes_master(master, report.keyring)) {
      if (latest == nullptr || report.keyring.generation > latest->generation) latest = &report.keyring;
    } else if (holds_master(master, report)) {
      confirmed = &report.keyring;
      ++confirmed_count;
    } else if (report.keyring.is_loaded() && report.keyring.fleet_id != master.fleet_id) {
      foreign = &report.keyring;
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
  if (keyring_.is_loaded()) write_record();
}

bool KeyringRecord::is_master_outdated(const Keyring& master) const {
  return supersedes_master(master, keyring_) ||
         (keyring_.is_loaded() && keyring_.fleet_id != master.fleet_id);
}

bool KeyringRecord::was_master_used(const Keyring& master) const { return equals_master(master, keyring_); }

void KeyringRecord::write_record() try {
  std::string text = nlohmann::json(keyring_).dump() + '\n';
  if (text == written_text_) return;
  write_file(path_, text, WriteMode::kReplace, 0644);
  written_text_ = std::move(text);
  write_error_.clear();
} catch (const std::system_error& error) {
  if (std::exchange(write_error_, error.what()) != error.what())
    log_warning("a restart of `syntick watch` will forget generation {}: {}", keyring_.generation,
                error.what());
}

}  // namespace syntick
