// Infers that a filter answers SYNs from more cookie connections than this server has issued cookies.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace syntick::server {

class FilterEvidence {
 public:
  // The counts of a previous process are lost, so after a restart a filter is assumed at first.
  explicit FilterEvidence(bool is_restart) : is_filter_assumed_(is_restart) {}

  // Both counts are totals. Returns whether a filter has answered lately.
  bool update_counts(uint64_t cookie_count, uint64_t connection_count, int64_t now_ms) {
    if (std::exchange(is_filter_assumed_, false)) end_ms_ = now_ms + kLifetimeMs;
    // An own cookie explains a connection for one to two intervals.
    if (now_ms - interval_start_ms_ >= kIntervalMs) {
      interval_start_ms_ = now_ms;
      used_cookie_count_ = std::max(used_cookie_count_, std::exchange(interval_cookie_count_, cookie_count));
    }
    used_cookie_count_ += connection_count - std::exchange(connection_count_, connection_count);
    if (used_cookie_count_ > cookie_count) {
      used_cookie_count_ = cookie_count;
      end_ms_ = now_ms + kLifetimeMs;
    }
    return now_ms < end_ms_;
  }

 private:
  static constexpr int64_t kIntervalMs = 1000;
  static constexpr int64_t kLifetimeMs = 10'000;  // outlasts a completion's wait for its key

  bool is_filter_assumed_;
  uint64_t connection_count_ = 0;
  uint64_t used_cookie_count_ = 0;
  uint64_t interval_cookie_count_ = 0;
  int64_t interval_start_ms_ = 0;
  int64_t end_ms_ = 0;
};

}  // namespace syntick::server
