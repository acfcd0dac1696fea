#include "keyring/recorder.hpp"

#include <thread>
#include <tuple>

#include <fmt/core.h>

#include "base/clock.hpp"

namespace syntick {
namespace {

constexpr int64_t kWriteRetryIntervalMs = 1000;
constexpr std::chrono::seconds kFlushTimeout(2);

// A clock step changes the Unix time of the activation.
auto get_recorded_fields(const KeyringReport& report) {
  return std::tie(report.generation, report.keys, report.is_activation_pending, report.clock_step_count);
}

}  // namespace

void KeyringRecorder::update_record(const KeyringReport& report) {
  if (write_result_.valid()) {
    if (write_result_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
    if (write_result_.get()) {
      retry_monotonic_ms_.reset();
      stored_ = submitted_;
    }
    problem_.reset();
    if (stored_.generation != submitted_.generation || stored_.keys != submitted_.keys) {
      problem_ = fmt::format(
          "cannot write {}, so a reboot could revive an old key; make it writable, or free space", path_);
    }
  }
  const int64_t now_ms = get_monotonic_ms();
  if (!report.is_loaded() || (get_recorded_fields(report) == get_recorded_fields(submitted_) &&
                              now_ms < retry_monotonic_ms_.value_or(INT64_MAX))) {
    return;
  }
  submitted_ = report;
  submitted_.read_error.clear();
  retry_monotonic_ms_ = now_ms + kWriteRetryIntervalMs;
  std::packaged_task task([file = file_, record = submitted_] { return file->write_report(record); });
  write_result_ = task.get_future();
  try {
    std::thread(std::move(task)).detach();
  } catch (const std::system_error&) {
    write_result_ = {};  // retried like a failed write
  }
}

void KeyringRecorder::flush_record(const KeyringReport& report) {
  const auto deadline = std::chrono::steady_clock::now() + kFlushTimeout;
  if (write_result_.valid()) write_result_.wait_until(deadline);
  update_record(report);
  if (write_result_.valid()) write_result_.wait_until(deadline);
}

}  // namespace syntick
