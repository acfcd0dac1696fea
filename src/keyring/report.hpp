// What a node says about its keyring: the "keyring" object of /status. Holds no secret.
#pragma once

#include <memory>

#include <nlohmann/json_fwd.hpp>

#include "keyring/keyring.hpp"

namespace syntick {

struct KeyReport {
  Fingerprint fingerprint{};
  KeyRole role = KeyRole::kActive;
  FleetParameters parameters{};
  std::optional<int64_t> expiry_unix_time_ms{};
  bool is_expired = false;

  bool operator==(const KeyReport&) const = default;
};

struct KeyringReport {
  std::string fleet_id;
  int64_t generation = 0;  // 0 until the first successful read
  std::vector<KeyReport> keys;
  int64_t unix_time_ms = 0;  // the node's clock at the instant to which the ages refer
  // Since the node began to issue with the present active key. Ages are measured on the monotonic clock.
  int64_t activation_age_ms = 0;
  bool is_activation_pending = false;  // it issues with the previous key until the slot ends
  int64_t last_read_age_ms = 0;        // since the last successful read
  std::string read_error;              // empty if the last read succeeded
  uint64_t read_error_count = 0;
  uint64_t clock_step_count = 0;
  // Until it is loaded: the last keyring of the node's previous process, if that was recorded.
  std::shared_ptr<const KeyringReport> recorded{};

  bool is_loaded() const { return generation != 0; }
  const KeyringReport& get_last_keyring() const { return recorded ? *recorded : *this; }
  // Whether its keys, with their roles and expiries, are those of `keyring`.
  bool has_keys_of(const Keyring& keyring) const;
  // For a record: whether the restarted node refuses `keyring`. It may change its fleet, or undo one planned
  // step, which may have reached no other node.
  bool forbids_keyring(const Keyring& keyring) const;
  const KeyReport* find_active_key() const;
  // Whether it holds the key, and the key has not expired.
  bool has_valid_key(Fingerprint fingerprint) const;
};

KeyReport make_key_report(const BaseKey& key);

void to_json(nlohmann::json& json, const KeyReport& report);
void from_json(const nlohmann::json& json, KeyReport& report);
void to_json(nlohmann::json& json, const KeyringReport& report);
void from_json(const nlohmann::json& json, KeyringReport& report);

}  // namespace syntick
