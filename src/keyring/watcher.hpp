// Keeps a running node's keys current: rereads the source and derives slot keys, off the packet path.
#pragma once

#include <functional>
#include <mutex>
#include <thread>

#include "base/event.hpp"
#include "keyring/reader.hpp"
#include "keyring/recorder.hpp"
#include "keyring/source.hpp"
#include "keyring/state.hpp"
#include "keyring/status_mac.hpp"

namespace syntick {

// Taken at one instant, so that a status reply is signed with the keys that it reports.
struct KeyringSnapshot {
  KeyringReport report;                // converts to nlohmann::json
  std::vector<StatusKey> status_keys;  // for sign_status
};

class KeyringWatcher {
 public:
  enum StartMode : uint8_t { kStartNow, kDeferStart };

  // Throws if `options` are inconsistent, but not if the source is unavailable.
  explicit KeyringWatcher(const KeyringSourceOptions& options, StartMode start_mode = kStartNow);
  // Abandons a read that is blocked, as on a stalled file system.
  ~KeyringWatcher();

  // Keeps a record of the keyring in `path`, and refuses a source that is behind it. Call before
  // start_threads.
  void open_record(const std::string& path);
  // Call once, after kDeferStart.
  void start_threads();

  // The reader must not outlive the watcher.
  KeyReader make_reader() { return KeyReader(shared_schedule_); }
  // Calls `listener` ten times a second, and with each change before a snapshot can report it. It runs under
  // the watcher's lock, on any thread, until it is replaced.
  using Listener = std::function<void(KeyringState& state, ClockReading now)>;
  void set_listener(Listener listener);
  // Rereads the source now, not at the next interval.
  void request_read() const;
  // True once the source has been read.
  bool is_ready() const;
  // Why the record lacks the present keys, if a write has failed.
  std::optional<std::string> get_record_problem() const;
  KeyringSnapshot get_snapshot();
  // The base keys that have not expired, the active one first.
  std::vector<BaseKey> list_valid_keys();

 private:
  // All that the source thread uses during a read, which may outlast the watcher.
  struct SourceState {
    enum Phase : uint8_t { kIdle, kReading, kAbandoned };

    std::unique_ptr<KeyringSource> source;
    std::atomic<Phase> phase = kIdle;
    std::atomic<int> tick_count = 0;  // of the clock thread, since the read began
  };

  void run_source_loop(const std::stop_token& stop_token);
  void run_clock_loop(const std::stop_token& stop_token);
  // False if the watcher has been destroyed meanwhile.
  bool read_source(const std::stop_token& stop_token);
  void log_keyring_changes();
  // Applies `update` to the state under the lock, and hands any new schedule to the readers.
  template <class Update>
  void update_state(Update update);

  SharedSchedule shared_schedule_;
  const std::shared_ptr<SourceState> source_state_ = std::make_shared<SourceState>();
  const bool is_source_remote_;
  mutable std::mutex mutex_;
  KeyringState state_;
  Listener listener_;
  std::vector<StatusKey> status_keys_;
  uint64_t stored_version_ = 0;
  std::optional<std::string> record_problem_;
  std::mutex log_mutex_;
  KeyringReport logged_report_;
  std::optional<KeyringRecorder> recorder_;  // of the clock thread
  Event read_event_;
  // Separate, so that a slow source cannot delay slot keys.
  std::jthread source_thread_;
  std::jthread clock_thread_;
};

}  // namespace syntick
