#include "keyring/watcher.hpp"

#include <functional>

#include "base/clock.hpp"
#include "base/log.hpp"

namespace syntick {
namespace {

constexpr int kReadIntervalMs = 1000;
// A new node enters the path only with its keyring, and looking for a file costs nobody else anything.
constexpr int kFirstFileReadIntervalMs = 100;
constexpr int kClockIntervalMs = 100;
// Longer than the timeout of an HTTPS source. Counted in ticks, so that a pause of the process is no stall.
constexpr int kMaxReadTickCount = 6000 / kClockIntervalMs;
// An HTTPS source ends its read within a second of a stop.
constexpr int64_t kReadStopTimeoutMs = 2000;

// Returns false if a stop was requested.
bool wait_for_event(const Event& event, int timeout_ms, const std::stop_token& stop_token) {
  const std::stop_callback interrupt_wait(stop_token, [&event] { event.set_event(); });
  event.wait_for_event(timeout_ms);
  return !stop_token.stop_requested();
}

void log_changes(const KeyringReport& before, const KeyringReport& after) {
  if (after.generation != before.generation) {
    std::string keys;
    for (const KeyReport& key : after.keys) {
      keys += fmt::format(", {} key {}", get_name(key.role), format_fingerprint(key.fingerprint));
    }
    log_info("loaded keyring generation {}{}", after.generation, keys);
  }
  if (after.read_error == before.read_error) return;
  if (after.read_error.empty()) {
    log_info("the keyring source is valid again");
  } else if (after.is_loaded()) {
    log_warning("keeping keyring generation {}: {}", after.generation, after.read_error);
  } else {
    log_warning("not ready without a keyring: {}", after.read_error);
  }
}

}  // namespace

template <class Update>
void KeyringWatcher::update_state(Update update) {
  const std::scoped_lock lock(mutex_);
  state_.drop_key(shared_schedule_.get_expired_key());
  const ClockReading now{.unix_time_ms = get_unix_time_ms(), .monotonic_ms = get_monotonic_ms()};
  update(now);
  if (listener_) listener_(state_, now);
  if (stored_version_ == state_.get_schedule_version()) return;
  stored_version_ = state_.get_schedule_version();
  shared_schedule_.store_schedule(state_.get_schedule());
  if (state_.get_keyring()) status_keys_ = derive_status_keys(*state_.get_keyring());
}

KeyringWatcher::KeyringWatcher(const KeyringSourceOptions& options, StartMode start_mode)
    : is_source_remote_(options.location.starts_with("https://")) {
  source_state_->source = open_keyring_source(options);
  if (start_mode == kStartNow) start_threads();
}

KeyringWatcher::~KeyringWatcher() {
  source_thread_.request_stop();
  const int64_t deadline_ms = get_monotonic_ms() + kReadStopTimeoutMs;
  while (source_state_->phase == SourceState::kReading && get_monotonic_ms() < deadline_ms) sleep_ms(5);
  if (source_state_->phase.exchange(SourceState::kAbandoned) == SourceState::kReading)
    source_thread_.detach();
}

void KeyringWatcher::open_record(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  state_.restore_record(recorder_.emplace(path).read_record(), path);
}

void KeyringWatcher::start_threads() {
  source_thread_ = std::jthread(std::bind_front(&KeyringWatcher::run_source_loop, this));
  clock_thread_ = std::jthread(std::bind_front(&KeyringWatcher::run_clock_loop, this));
}

void KeyringWatcher::set_listener(Listener listener) {
  const std::scoped_lock lock(mutex_);
  listener_ = std::move(listener);
}

void KeyringWatcher::request_read() const { read_event_.set_event(); }

bool KeyringWatcher::is_ready() const {
  const std::scoped_lock lock(mutex_);
  return state_.get_keyring().has_value();
}

std::optional<std::string> KeyringWatcher::get_record_problem() const {
  const std::scoped_lock lock(mutex_);
  return record_problem_;
}

KeyringSnapshot KeyringWatcher::get_snapshot() {
  KeyringSnapshot snapshot;
  update_state([&](ClockReading now) { snapshot = {state_.get_report(now), status_keys_}; });
  return snapshot;
}

std::vector<BaseKey> KeyringWatcher::list_valid_keys() {
  std::vector<BaseKey> keys;
  update_state([&](ClockReading now) {
    const KeyringReport report = state_.get_report(now);
    for (size_t index = 0; state_.get_keyring() && index < report.keys.size(); ++index) {
      const BaseKey& key = state_.get_keyring()->keys[index];
      if (!report.keys[index].is_expired)
        keys.insert(key.role == KeyRole::kActive ? keys.begin() : keys.end(), key);
    }
  });
  return keys;
}

void KeyringWatcher::run_source_loop(const std::stop_token& stop_token) {
  while (read_source(stop_token) && !stop_token.stop_requested()) {
    log_keyring_changes();
    const int interval_ms = is_source_remote_ || is_ready() ? kReadIntervalMs : kFirstFileReadIntervalMs;
    if (!wait_for_event(read_event_, interval_ms, stop_token)) return;
  }
}

void KeyringWatcher::log_keyring_changes() {
  const std::scoped_lock lock(log_mutex_);
  KeyringReport report = get_snapshot().report;
  log_changes(logged_report_, report);
  logged_report_ = std::move(report);
}

void KeyringWatcher::run_clock_loop(const std::stop_token& stop_token) {
  const Event stop_event;
  uint64_t logged_step_count = 0;
  while (wait_for_event(stop_event, kClockIntervalMs, stop_token)) {
    if (source_state_->phase == SourceState::kReading && ++source_state_->tick_count == kMaxReadTickCount) {
      update_state(
          [&](ClockReading) { state_.record_read_error("the read is blocked; check the file system"); });
      log_keyring_changes();
    }
    const KeyringReport report = get_snapshot().report;
    if (std::exchange(logged_step_count, report.clock_step_count) != report.clock_step_count) {
      log_warning("the wall clock stepped to Unix time {} ms; check the time service", report.unix_time_ms);
    }
    if (!recorder_) continue;
    recorder_->update_record(report);
    const std::scoped_lock lock(mutex_);
    record_problem_ = recorder_->get_problem();
  }
  if (recorder_) recorder_->flush_record(get_snapshot().report);
}

bool KeyringWatcher::read_source(const std::stop_token& stop_token) {
  const std::shared_ptr<SourceState> source_state = source_state_;
  source_state->tick_count = 0;
  if (source_state->phase.exchange(SourceState::kReading) == SourceState::kAbandoned) return false;
  std::optional<Keyring> keyring;
  std::string error_message;
  try {
    keyring = source_state->source->read_keyring(stop_token);
  } catch (const std::exception& error) {
    error_message = error.what();
  }
  if (source_state->phase.exchange(SourceState::kIdle) == SourceState::kAbandoned) return false;
  update_state([&](ClockReading now) {
    if (keyring) {
      state_.accept_keyring(*keyring, now);
    } else {
      state_.record_read_error(std::move(error_message));
    }
  });
  return true;
}

}  // namespace syntick
