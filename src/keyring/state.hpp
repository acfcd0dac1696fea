// One node's keyring. Has no clock, file or thread, so that a simulation can drive it.
#pragma once

#include <set>

#include "keyring/report.hpp"
#include "keyring/schedule.hpp"

namespace syntick {

struct ClockReading {
  int64_t unix_time_ms;
  int64_t monotonic_ms;
};

class KeyringState {
 public:
  // Continues from an earlier process's last report, which was stored in `record_path`. Call it first.
  void restore_record(KeyringReport record, std::string record_path);
  // Records a read of the source. Keeps the present keyring, records the reason and returns false if
  // `keyring` has another fleet id, has a lower or conflicting generation, or reactivates a dropped key.
  bool accept_keyring(const Keyring& keyring, ClockReading now);
  void record_read_error(std::string message);
  // True if no read has ended lately, either way, so the process must have been paused.
  bool is_read_overdue(ClockReading now) const;

  // Latches an expiry, counts clock steps and derives slot keys.
  void advance_clock(ClockReading now);
  // The key never validates again, whatever the clock or a later keyring says.
  void drop_key(Fingerprint fingerprint);

  // Both call advance_clock first.
  const LiveKeys& get_live_keys(ClockReading now);
  KeyringReport get_report(ClockReading now);

  // The live keys of the next `duration_ms`, in order, if the keyring does not change.
  std::vector<KeySelection> list_future_keys(int64_t unix_time_ms, int64_t duration_ms) const;

  const std::optional<Keyring>& get_keyring() const { return keyring_; }
  const KeySchedule& get_schedule() const { return schedule_; }
  // Increases whenever the schedule changes.
  uint64_t get_schedule_version() const { return schedule_version_; }

 private:
  std::optional<std::string> find_refusal_reason(const Keyring& keyring) const;
  std::optional<std::string> find_record_conflict(const Keyring& keyring) const;
  void replace_keyring(const Keyring& keyring, ClockReading now);
  void update_activation(ClockReading now);
  bool is_schedule_current(int64_t unix_time_ms) const;
  void derive_schedule(int64_t unix_time_ms);

  std::shared_ptr<const KeyringReport> record_;  // until the first keyring
  std::string record_path_;
  std::optional<Keyring> keyring_;
  std::vector<KeyReport> key_reports_;  // indexed like keyring_->keys
  std::set<Fingerprint> dropped_keys_;
  KeySchedule schedule_{};
  uint64_t schedule_version_ = 0;
  bool is_schedule_stale_ = false;
  KeySelection selection_{};
  std::optional<ClockReading> last_reading_;
  int64_t activation_monotonic_ms_ = 0;
  int64_t first_previous_slot_ = 0;            // a clock that steps back before it ends the deferral
  std::optional<int64_t> last_previous_slot_;  // while the previous key still issues
  int64_t last_read_monotonic_ms_ = 0;
  std::string read_error_;
  uint64_t read_error_count_ = 0;
  uint64_t clock_step_count_ = 0;
};

}  // namespace syntick
