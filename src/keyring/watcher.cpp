#include "keyring/watcher.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <functional>

#include "base/clock.hpp"
#include "base/log.hpp"
#include "base/system_call.hpp"

namespace syntick {
namespace {

constexpr int kReadIntervalMs = 1000;
constexpr int kClockIntervalMs = 100;

// Returns false if a stop was requested. Not a condition variable, whose timed waits libfaketime distorts.
bool wait_for_event(const FileDescriptor& event, int timeout_ms, const std::stop_token& stop_token) {
  const std::stop_callback interrupt_wait(stop_token, [&event] { eventfd_write(event.get(), 1); });
  pollfd request{.fd = event.get(), .events = POLLIN, .revents = 0};
  eventfd_t count = 0;
  if (poll(&request, 1, timeout_ms) > 0) eventfd_read(event.get(), &count);
  return !stop_token.stop_requested();
}

FileDescriptor create_event() {
  return FileDescriptor(check_system_call(eventfd(0, EFD_CLOEXEC), "cannot create an eventfd"));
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
    : source_(open_keyring_source(options)), read_event_(create_event()) {
  if (start_mode == kStartNow) start_threads();
}

void KeyringWatcher::start_threads() {
  source_thread_ = std::jthread(std::bind_front(&KeyringWatcher::run_source_loop, this));
  clock_thread_ = std::jthread(std::bind_front(&KeyringWatcher::run_clock_loop, this));
}

void KeyringWatcher::set_listener(Listener listener) {
  const std::scoped_lock lock(mutex_);
  listener_ = std::move(listener);
}

void KeyringWatcher::request_read() const { eventfd_write(read_event_.get(), 1); }

bool KeyringWatcher::is_ready() const {
  const std::scoped_lock lock(mutex_);
  return state_.get_keyring().has_value();
}

KeyringSnapshot KeyringWatcher::get_snapshot() {
  KeyringSnapshot snapshot;
  update_state([&](ClockReading now) { snapshot = {state_.get_report(now), status_keys_}; });
  return snapshot;
}

void KeyringWatcher::run_source_loop(const std::stop_token& stop_token) {
  KeyringReport logged_report;
  do {
    read_source(stop_token);
    KeyringReport report = get_snapshot().report;
    if (!stop_token.stop_requested()) log_changes(logged_report, report);
    logged_report = std::move(report);
  } while (wait_for_event(read_event_, kReadIntervalMs, stop_token));
}

void KeyringWatcher::run_clock_loop(const std::stop_token& stop_token) {
  const FileDescriptor stop_event = create_event();
  uint64_t logged_step_count = 0;
  while (wait_for_event(stop_event, kClockIntervalMs, stop_token)) {
    const KeyringReport report = get_snapshot().report;
    if (std::exchange(logged_step_count, report.clock_step_count) != report.clock_step_count) {
      log_warning("the wall clock stepped to Unix time {} ms; check the time service", report.unix_time_ms);
    }
  }
}

void KeyringWatcher::read_source(const std::stop_token& stop_token) {
  try {
    const Keyring keyring = source_->read_keyring(stop_token);
    update_state([&](ClockReading now) { state_.accept_keyring(keyring, now); });
  } catch (const std::exception& error) {
    update_state([&](ClockReading) { state_.record_read_error(error.what()); });
  }
}

}  // namespace syntick
