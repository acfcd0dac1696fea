#include "keyring/watcher.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <functional>

#include <spdlog/spdlog.h>

#include "base/clock.hpp"
#include "base/file_descriptor.hpp"
#include "base/system_call.hpp"

namespace syntick {
namespace {

constexpr int kReadIntervalMs = 1000;
constexpr int kClockIntervalMs = 100;

// A sleep that a stop request interrupts. libfaketime distorts timed waits on condition variables.
class StoppableTimer {
 public:
  explicit StoppableTimer(const std::stop_token& stop_token)
      : callback_(stop_token, Notifier{event_.get()}) {}

  // False if a stop was requested.
  bool wait_for(int duration_ms) const {
    pollfd request{.fd = event_.get(), .events = POLLIN, .revents = 0};
    return poll(&request, 1, duration_ms) <= 0;
  }

 private:
  struct Notifier {
    int descriptor;
    void operator()() const { eventfd_write(descriptor, 1); }
  };

  FileDescriptor event_{check_system_call(eventfd(0, EFD_CLOEXEC), "cannot create an eventfd")};
  std::stop_callback<Notifier> callback_;
};

void log_changes(const KeyringReport& before, const KeyringReport& after) {
  if (after.generation != before.generation) {
    std::string keys;
    for (const KeyReport& key : after.keys) {
      keys += fmt::format(", {} key {}", get_name(key.role), format_fingerprint(key.fingerprint));
    }
    spdlog::info("loaded keyring generation {}{}", after.generation, keys);
  }
  if (after.read_error == before.read_error) return;
  if (after.read_error.empty()) {
    spdlog::info("the keyring source is valid again");
  } else if (after.is_loaded()) {
    spdlog::warn("keeping keyring generation {}: {}", after.generation, after.read_error);
  } else {
    spdlog::warn("not ready without a keyring: {}", after.read_error);
  }
}

}  // namespace

template <class Update>
void KeyringWatcher::update_state(Update update) {
  const std::scoped_lock lock(mutex_);
  state_.drop_key(shared_schedule_.get_expired_key());
  update(ClockReading{.unix_time_ms = get_unix_time_ms(), .monotonic_ms = get_monotonic_ms()});
  if (stored_version_ == state_.get_schedule_version()) return;
  stored_version_ = state_.get_schedule_version();
  shared_schedule_.store_schedule(state_.get_schedule());
  if (state_.get_keyring()) status_keys_ = derive_status_keys(*state_.get_keyring());
}

KeyringWatcher::KeyringWatcher(const KeyringSourceOptions& options)
    : source_(open_keyring_source(options)),
      source_thread_(std::bind_front(&KeyringWatcher::run_source_loop, this)),
      clock_thread_(std::bind_front(&KeyringWatcher::run_clock_loop, this)) {}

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
  const StoppableTimer timer(stop_token);
  KeyringReport logged_report;
  do {
    read_source(stop_token);
    KeyringReport report = get_snapshot().report;
    if (!stop_token.stop_requested()) log_changes(logged_report, report);
    logged_report = std::move(report);
  } while (timer.wait_for(kReadIntervalMs));
}

void KeyringWatcher::run_clock_loop(const std::stop_token& stop_token) {
  const StoppableTimer timer(stop_token);
  uint64_t logged_step_count = 0;
  while (timer.wait_for(kClockIntervalMs)) {
    const KeyringReport report = get_snapshot().report;
    if (std::exchange(logged_step_count, report.clock_step_count) != report.clock_step_count) {
      spdlog::warn("the wall clock stepped to Unix time {} ms; check the time service", report.unix_time_ms);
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
