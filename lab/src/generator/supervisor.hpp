// The main thread of a generator: runs its workers, dispatches commands and reports progress.
#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <stop_token>
#include <vector>

namespace syntick::lab {

// Set by the "start" command and read by the workers.
class StartSignal {
 public:
  void set_start_ns(int64_t monotonic_ns) { start_ns_ = monotonic_ns; }
  std::optional<int64_t> get_start_ns() const {
    const int64_t start_ns = start_ns_;
    return start_ns == kNotStarted ? std::nullopt : std::optional(start_ns);
  }

 private:
  static constexpr int64_t kNotStarted = INT64_MIN;

  std::atomic<int64_t> start_ns_{kNotStarted};
};

class Supervisor {
 public:
  struct Callbacks {
    // Returns false for an unknown command. Not called for "start".
    std::function<bool(const std::string& name, const nlohmann::json& command)> handle_command;
    // The fields of a "progress" event.
    std::function<nlohmann::json()> get_progress;
  };

  explicit Supervisor(StartSignal& start_signal) : start_signal_(start_signal) {}
  // Stops and joins the workers.
  ~Supervisor() { stop_source_.request_stop(); }

  void start_worker(std::function<void(std::stop_token)> run_worker);

  // Returns true once every worker has returned, or false when stdin ends. Rethrows a worker's exception.
  // Throws if no "start" command arrives within an hour.
  bool run(const Callbacks& callbacks);

  // Prints an event with `fields`, "time_s" and "cpu_seconds".
  void write_timed_event(std::string_view name, nlohmann::json fields) const;

 private:
  void dispatch_command(const nlohmann::json& command, const Callbacks& callbacks);
  bool have_workers_finished();

  StartSignal& start_signal_;
  std::stop_source stop_source_;
  std::vector<std::future<void>> workers_;
  int64_t next_progress_ns_ = 0;
};

}  // namespace syntick::lab
