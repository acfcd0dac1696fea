#include "generator/supervisor.hpp"

#include <fmt/core.h>

#include "base/clock.hpp"
#include "base/errors.hpp"
#include "control/control.hpp"

namespace syntick::lab {
namespace {

constexpr int64_t kStartTimeoutNs = 3600 * kNanosecondsPerSecond;
constexpr int64_t kPollIntervalNs = 50 * kNanosecondsPerMillisecond;

}  // namespace

void Supervisor::start_worker(std::function<void(std::stop_token)> run_worker) {
  workers_.push_back(std::async(std::launch::async, std::move(run_worker), stop_source_.get_token()));
}

bool Supervisor::run(const Callbacks& callbacks) {
  CommandReader reader;
  const int64_t start_deadline_ns = get_monotonic_ns() + kStartTimeoutNs;
  next_progress_ns_ = get_monotonic_ns() + kNanosecondsPerSecond;
  while (!have_workers_finished()) {
    const int64_t timeout_ns =
        std::clamp<int64_t>(next_progress_ns_ - get_monotonic_ns(), 0, kPollIntervalNs);
    if (const auto command = reader.read_command(std::chrono::nanoseconds(timeout_ns))) {
      dispatch_command(*command, callbacks);
    }
    if (reader.is_closed()) return false;
    const int64_t now_ns = get_monotonic_ns();
    if (start_signal_.get_start_ns().value_or(now_ns) > start_deadline_ns) {
      throw std::runtime_error("the run did not start within an hour");
    }
    if (now_ns >= next_progress_ns_) {
      write_timed_event("progress", callbacks.get_progress());
      next_progress_ns_ += kNanosecondsPerSecond;
    }
  }
  return true;
}

void Supervisor::write_timed_event(std::string_view name, nlohmann::json fields) const {
  fields["time_s"] = nullptr;
  if (const auto start_ns = start_signal_.get_start_ns())
    fields["time_s"] = convert_to_seconds(get_monotonic_ns() - *start_ns);
  fields["cpu_seconds"] = get_cpu_seconds();
  write_event(name, std::move(fields));
}

void Supervisor::dispatch_command(const nlohmann::json& command, const Callbacks& callbacks) {
  const auto name = command.at("command").get<std::string>();
  if (name == "start") {
    const auto start_ns = command.at("monotonic_ns").get<int64_t>();
    start_signal_.set_start_ns(start_ns);
    next_progress_ns_ = start_ns + kNanosecondsPerSecond;
  } else if (!callbacks.handle_command(name, command)) {
    throw InputError(fmt::format("unknown command \"{}\"", name));
  }
}

bool Supervisor::have_workers_finished() {
  std::erase_if(workers_, [](std::future<void>& worker) {
    if (worker.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return false;
    worker.get();
    return true;
  });
  return workers_.empty();
}

}  // namespace syntick::lab
