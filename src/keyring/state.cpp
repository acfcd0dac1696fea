#include "keyring/state.hpp"

#include <algorithm>
#include <cstdlib>
#include <span>

#include <fmt/core.h>

#include "keyring/derive.hpp"

namespace syntick {
namespace {

constexpr int64_t kMinClockStepMs = 500;
// Longer than the interval between two reads plus the time after which a blocked read counts as failed.
constexpr int64_t kMaxReadAgeMs = 10'000;

int64_t get_first_window_slot(const FleetParameters& parameters, int64_t unix_time_ms) {
  return get_first_live_slot(parameters, unix_time_ms) - SlotWindow::kMarginSlotCount;
}

void center_window(SlotWindow& window, const BaseKey& key, int64_t unix_time_ms) {
  window.first_slot = get_first_window_slot(key.parameters, unix_time_ms);
  for (int64_t index = 0; index < SlotWindow::kSlotCount; ++index) {
    window.hash_keys[index] = derive_slot_key(key, window.first_slot + index);
  }
}

// How long a restarted node has issued with `key`, or 0 if `record` does not show that it did.
int64_t get_recorded_activation_age_ms(const KeyringReport& record, const BaseKey& key,
                                       int64_t unix_time_ms) {
  const KeyReport* active = record.find_active_key();
  if (active == nullptr || active->fingerprint != derive_fingerprint(key) || record.is_activation_pending)
    return 0;
  return record.activation_age_ms + std::max<int64_t>(unix_time_ms - record.unix_time_ms, 0);
}

// Whether `keyring` undoes the `retire` or the `purge` that `record` shows.
bool extends_recorded_key(const KeyringReport& record, const Keyring& keyring) {
  const BaseKey& oldest = keyring.keys.front();
  return keyring.fleet_id == record.fleet_id && keyring.generation <= record.generation &&
         std::ranges::none_of(record.keys, [&](const KeyReport& key) {
           return key.fingerprint == derive_fingerprint(oldest) &&
                  key.expiry_unix_time_ms.value_or(kNoExpiry) >=
                      oldest.expiry_unix_time_ms.value_or(kNoExpiry);
         });
}

}  // namespace

void KeyringState::restore_record(KeyringReport record, std::string record_path) {
  if (!record.is_loaded()) return;
  for (const KeyReport& key : record.keys) {
    if (key.is_expired) drop_key(key.fingerprint);
  }
  record_ = std::make_shared<KeyringReport>(std::move(record));
  record_path_ = std::move(record_path);
}

bool KeyringState::accept_keyring(const Keyring& keyring, ClockReading now) {
  advance_clock(now);
  if (keyring != keyring_) {
    if (std::optional<std::string> reason = find_refusal_reason(keyring)) {
      record_read_error(std::move(*reason));
      return false;
    }
    replace_keyring(keyring, now);
    advance_clock(now);
  }
  last_read_monotonic_ms_ = now.monotonic_ms;
  read_error_.clear();
  return true;
}

void KeyringState::record_read_error(std::string message) {
  read_error_ = std::move(message);
  ++read_error_count_;
}

void KeyringState::advance_clock(ClockReading now) {
  int64_t max_unix_time_ms = now.unix_time_ms;
  if (last_reading_) {
    const int64_t elapsed_ms = now.monotonic_ms - last_reading_->monotonic_ms;
    const int64_t step_ms = now.unix_time_ms - last_reading_->unix_time_ms - elapsed_ms;
    if (std::abs(step_ms) >= kMinClockStepMs) {
      ++clock_step_count_;
      // The clock may have passed an expiry before it stepped back, while the process was paused.
      max_unix_time_ms -= std::min<int64_t>(step_ms, 0);
    }
  }
  last_reading_ = now;
  update_activation(now);
  for (const KeyReport& key : key_reports_) {
    if (max_unix_time_ms >= key.expiry_unix_time_ms.value_or(kNoExpiry)) drop_key(key.fingerprint);
  }
  if (!is_schedule_current(now.unix_time_ms)) derive_schedule(now.unix_time_ms);
}

bool KeyringState::is_read_overdue(ClockReading now) const {
  return read_error_.empty() && now.monotonic_ms - last_read_monotonic_ms_ > kMaxReadAgeMs;
}

void KeyringState::update_activation(ClockReading now) {
  if (!last_previous_slot_) return;
  const FleetParameters& parameters = keyring_->keys.front().parameters;
  const int64_t slot = get_slot(parameters, now.unix_time_ms);
  const int64_t age_ms = slot > *last_previous_slot_
                             ? now.unix_time_ms - (*last_previous_slot_ + 1) * parameters.get_slot_length_ms()
                             : 0;
  activation_monotonic_ms_ = std::max(activation_monotonic_ms_, now.monotonic_ms - age_ms);
  if (first_previous_slot_ <= slot && slot <= *last_previous_slot_) return;
  last_previous_slot_.reset();
  is_schedule_stale_ = true;
}

void KeyringState::drop_key(Fingerprint fingerprint) {
  if (dropped_keys_.insert(fingerprint).second) is_schedule_stale_ = true;
}

const LiveKeys& KeyringState::get_live_keys(ClockReading now) {
  advance_clock(now);
  if (!selection_.covers(now.unix_time_ms)) selection_ = select_live_keys(schedule_, now.unix_time_ms);
  return selection_.keys;
}

KeyringReport KeyringState::get_report(ClockReading now) {
  advance_clock(now);
  KeyringReport report{.fleet_id = keyring_ ? keyring_->fleet_id : "",
                       .generation = keyring_ ? keyring_->generation : 0,
                       .keys = key_reports_,
                       .unix_time_ms = now.unix_time_ms,
                       .activation_age_ms = keyring_ ? now.monotonic_ms - activation_monotonic_ms_ : 0,
                       .is_activation_pending = last_previous_slot_.has_value(),
                       .last_read_age_ms = keyring_ ? now.monotonic_ms - last_read_monotonic_ms_ : 0,
                       .read_error = read_error_,
                       .read_error_count = read_error_count_,
                       .clock_step_count = clock_step_count_,
                       .recorded = record_};
  for (KeyReport& key : report.keys) key.is_expired = dropped_keys_.contains(key.fingerprint);
  return report;
}

std::vector<KeySelection> KeyringState::list_future_keys(int64_t unix_time_ms, int64_t duration_ms) const {
  std::vector<KeySelection> selections;
  if (!keyring_) return selections;
  KeySchedule schedule = schedule_;
  const std::span windows(schedule.windows, schedule.window_count);
  const int64_t end_ms = unix_time_ms + duration_ms;
  for (int64_t time_ms = unix_time_ms; time_ms < end_ms; time_ms = selections.back().end_unix_time_ms) {
    KeySelection selection = select_live_keys(schedule, time_ms);
    if (selection.keys.count == 0) {
      for (SlotWindow& window : windows)
        center_window(window, keyring_->keys[window.base_key_index], time_ms);
      selection = select_live_keys(schedule, time_ms);
    }
    selection.end_unix_time_ms = std::min(selection.end_unix_time_ms, end_ms);
    selections.push_back(selection);
  }
  return selections;
}

std::optional<std::string> KeyringState::find_refusal_reason(const Keyring& keyring) const {
  if (std::optional<std::string> conflict = find_record_conflict(keyring)) return conflict;
  if (keyring_ && keyring.fleet_id != keyring_->fleet_id) {
    return fmt::format("the source has fleet id {}, expected {}; restart the node to change its fleet",
                       keyring.fleet_id, keyring_->fleet_id);
  }
  if (keyring_ && keyring.generation < keyring_->generation) {
    return fmt::format("the source has generation {}, lower than this node's {}; publish the master copy",
                       keyring.generation, keyring_->generation);
  }
  if (keyring_ && keyring.generation == keyring_->generation) {
    return fmt::format("the source's keys changed within generation {}; change keys only with `syntick keys`",
                       keyring.generation);
  }
  const Fingerprint fingerprint = derive_fingerprint(keyring.get_active_key());
  if (dropped_keys_.contains(fingerprint)) {
    return fmt::format("generation {} reactivates the dropped key {}; run `syntick keys rotate --emergency`",
                       keyring.generation, format_fingerprint(fingerprint));
  }
  return std::nullopt;
}

std::optional<std::string> KeyringState::find_record_conflict(const Keyring& keyring) const {
  if (!record_ || !record_->forbids_keyring(keyring)) return std::nullopt;
  return fmt::format(
      "the source has generation {}, but {} records other keys in generation {}; publish the current master "
      "copy",
      keyring.generation, record_path_, record_->generation);
}

void KeyringState::replace_keyring(const Keyring& keyring, ClockReading now) {
  if (!keyring_ || keyring_->get_active_key() != keyring.get_active_key())
    activation_monotonic_ms_ = now.monotonic_ms;
  const BaseKey& oldest = keyring.keys.front();
  if (record_) {
    activation_monotonic_ms_ -=
        get_recorded_activation_age_ms(*record_, keyring.get_active_key(), now.unix_time_ms);
    if (extends_recorded_key(*record_, keyring)) drop_key(derive_fingerprint(oldest));
    record_.reset();
  }
  // A repeated SYN must get the same cookie, so the keys change with the slot. An expiry cannot wait for
  // that.
  last_previous_slot_.reset();
  const FleetParameters& parameters = keyring.keys.front().parameters;
  first_previous_slot_ = get_slot(parameters, now.unix_time_ms);
  if (keyring_ && keyring_->get_phase() == RotationPhase::kStaged &&
      keyring.get_phase() == RotationPhase::kActivated && oldest.secret == keyring_->keys.front().secret) {
    last_previous_slot_ = first_previous_slot_;
  }
  if (keyring.last_previous_slot) {
    // The bound is for an operator's clock that is ahead.
    const int64_t slot =
        std::min(*keyring.last_previous_slot,
                 get_delivery_slot(parameters, now.unix_time_ms + 2 * parameters.get_max_clock_skew_ms()));
    if (slot >= first_previous_slot_) last_previous_slot_ = slot;
  }
  std::vector<KeyReport> reports;
  std::ranges::transform(keyring.keys, std::back_inserter(reports), make_key_report);
  for (const KeyReport& key : key_reports_) {
    if (std::ranges::count(reports, key.fingerprint, &KeyReport::fingerprint) == 0) drop_key(key.fingerprint);
  }
  keyring_ = keyring;
  key_reports_ = std::move(reports);
  is_schedule_stale_ = true;
}

bool KeyringState::is_schedule_current(int64_t unix_time_ms) const {
  const auto is_current = [&](const SlotWindow& window) {
    return window.first_slot == get_first_window_slot(window.parameters, unix_time_ms);
  };
  return !is_schedule_stale_ &&
         std::all_of(schedule_.windows, schedule_.windows + schedule_.window_count, is_current);
}

void KeyringState::derive_schedule(int64_t unix_time_ms) {
  KeySchedule schedule{};
  schedule.is_activation_pending = last_previous_slot_.has_value();
  schedule.last_previous_slot = last_previous_slot_.value_or(0);
  for (size_t key_index = 0; key_index < key_reports_.size(); ++key_index) {
    const BaseKey& key = keyring_->keys[key_index];
    const Fingerprint fingerprint = key_reports_[key_index].fingerprint;
    if (dropped_keys_.contains(fingerprint)) continue;
    SlotWindow& window = schedule.windows[key.role == KeyRole::kActive ? 0 : 1];
    window = {.hash_keys = {},
              .first_slot = 0,
              .expiry_unix_time_ms = key.expiry_unix_time_ms.value_or(kNoExpiry),
              .fingerprint = fingerprint,
              .parameters = key.parameters,
              .base_key_index = static_cast<uint8_t>(key_index)};
    center_window(window, key, unix_time_ms);
    ++schedule.window_count;
  }
  schedule_ = schedule;
  ++schedule_version_;
  is_schedule_stale_ = false;
  selection_ = {};
}

}  // namespace syntick
