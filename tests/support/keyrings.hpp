// Deterministic keyrings and node reports.
#pragma once

#include "fleet/rotation/rotation.hpp"
#include "keyring/derive.hpp"
#include "keyring/state.hpp"

namespace syntick::test {

inline constexpr int64_t kSlotStartMs = int64_t{25'000'000} * 70'000;  // under the default parameters

inline BaseKey make_key(uint8_t fill_byte, const FleetParameters& parameters = {}) {
  BaseKey key{.parameters = parameters};
  key.secret.fill(fill_byte);
  return key;
}

// The keyring after `step_count` steps of a rotation from make_key(1) to make_key(2).
inline Keyring make_keyring(int step_count = 0, int64_t rotation_time_ms = kSlotStartMs,
                            const FleetParameters& parameters = {}) {
  Keyring keyring{.fleet_id = "test-fleet", .keys = {make_key(1, parameters)}};
  for (int step = 0; step < step_count; ++step) {
    keyring =
        apply_next_step(keyring, {.new_key = make_key(2, parameters), .rotation_time_ms = rotation_time_ms});
  }
  return keyring;
}

inline ClockReading read_clock(int64_t true_time_ms, int64_t offset_ms = 0) {
  return {.unix_time_ms = true_time_ms + offset_ms, .monotonic_ms = true_time_ms};
}

inline KeyringState make_state(const Keyring& keyring, int64_t true_time_ms = kSlotStartMs) {
  KeyringState state;
  state.accept_keyring(keyring, read_clock(true_time_ms));
  return state;
}

// What the holder of `master` learns from an instant reply at `now`.
inline NodeReport make_report(std::string name, KeyringState& state, const Keyring& master,
                              ClockReading now) {
  NodeReport report{.name = std::move(name),
                    .keyring = state.get_report(now),
                    .request_time_ms = now.monotonic_ms,
                    .reply_time_ms = now.monotonic_ms};
  for (const KeyReport& key : report.keyring.keys) {
    for (const BaseKey& master_key : master.keys) {
      if (derive_fingerprint(master_key) == key.fingerprint)
        report.authenticated_keys.push_back(key.fingerprint);
    }
  }
  return report;
}

}  // namespace syntick::test
