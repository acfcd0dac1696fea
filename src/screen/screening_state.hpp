// What a filter's workers share with the thread that reads the feeds. Times are CLOCK_MONOTONIC.
#pragma once

#include <atomic>

#include "base/huge_pages.hpp"
#include "directory/table.hpp"
#include "responder/standby.hpp"
#include "screen/flooded_flows.hpp"
#include "screen/recent_handshakes.hpp"
#include "screen/session_summary.hpp"

namespace syntick {

struct ScreeningTables {
  // `size_mib` is a power of two, and at least 2.
  ScreeningTables(uint32_t size_mib, const SipKey& key)
      : hash_key(key),
        sessions((size_t{size_mib} << 20) / sizeof(directory::Bucket)),
        summary(sessions.size()) {}

  RecentHandshakes& get_handshakes() { return handshakes_.front(); }

  const SipKey hash_key;
  HugePageVector<directory::Bucket> sessions;  // one SessionTable writes it
  HugePageVector<SharedWord<uint32_t>> summary;
  FloodedFlows flooded_flows;

 private:
  HugePageVector<RecentHandshakes> handshakes_{1};
};

// A flood that overloads the servers also delays their feeds, which then recover only if it is screened. So a
// stale directory is used for one grace period, which starts with its first drop. It lacks only the sessions
// that have opened since, and the filter knows those whose completion it has seen. The others stall
// meanwhile.
struct ScreeningState {
  static constexpr int64_t kGraceMs = 10'000;
  // An older directory may lack so many sessions that they look like a flood.
  static constexpr int64_t kMaxLagMs = 300'000;
  static constexpr int64_t kNever = INT32_MIN;

  std::atomic<ScreeningTables*> tables = nullptr;  // null without `peer`; they outlive the workers
  // Counts unknown segments as a filter on standby counts SYNs, and so stands by while there is no flood.
  alignas(64) Standby flood{};
  alignas(64) TokenBucket budget;

  // The directory has every session that was opened before `time_ms`, which is kNever without each server's
  // snapshot.
  void set_complete_until(int64_t time_ms, int64_t now_ms) {
    complete_until_ms_ = time_ms;
    if (now_ms - time_ms < directory::kMaxFeedLagMs) grace_end_ms_ = 0;
  }

  bool is_current(uint64_t now_ns) const { return get_lag_ms(now_ns) < directory::kMaxFeedLagMs; }
  bool may_screen(uint64_t now_ns) const {
    if (is_current(now_ns)) return true;
    const int64_t end_ms = grace_end_ms_;
    return get_lag_ms(now_ns) < kMaxLagMs && (end_ms == 0 || convert_to_ms(now_ns) < end_ms);
  }
  bool is_screening(uint64_t now_ns) const { return may_screen(now_ns) && !flood.is_standing_by(now_ns); }

  void record_drop(uint64_t now_ns) {
    if (!is_current(now_ns) && grace_end_ms_ == 0) grace_end_ms_ = convert_to_ms(now_ns) + kGraceMs;
  }

 private:
  static int64_t convert_to_ms(uint64_t time_ns) { return static_cast<int64_t>(time_ns / kMillisecondNs); }
  int64_t get_lag_ms(uint64_t now_ns) const { return convert_to_ms(now_ns) - complete_until_ms_; }

  alignas(64) std::atomic<int64_t> complete_until_ms_ = kNever;
  std::atomic<int64_t> grace_end_ms_ = 0;  // 0 until it starts
};

}  // namespace syntick
