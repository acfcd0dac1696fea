// Decides when other workers may take frames from a receive ring, because its own worker has stalled or falls
// behind (journal/dpdk-work-stealing.md). Has no clock.
#pragma once

#include <atomic>
#include <cstdint>

namespace syntick {

class StealPolicy {
 public:
  // Since the ring was last seen empty.
  static constexpr int64_t kDelayNs = 100'000;
  // Without a burst for kFloodHoldNs, a ring is left to its worker, which may be asleep.
  static constexpr uint32_t kMinBurstSize = 32;
  static constexpr int64_t kFloodHoldNs = 1'000'000;

  // For one thread at a time.
  void record_poll(int64_t now_ns, uint32_t frame_count, bool is_drained) {
    if (frame_count >= kMinBurstSize) flood_end_ns_ = now_ns + kFloodHoldNs;
    const int64_t old_ns = steal_start_ns_.load(std::memory_order_relaxed);
    if (!is_drained && old_ns != kNever) return;
    steal_start_ns_.store(now_ns < flood_end_ns_ ? now_ns + kDelayNs : kNever, std::memory_order_relaxed);
  }

  // For any thread.
  bool allows_stealing(int64_t now_ns) const {
    return now_ns >= steal_start_ns_.load(std::memory_order_relaxed);
  }

 private:
  static constexpr int64_t kNever = INT64_MAX;

  std::atomic<int64_t> steal_start_ns_ = kNever;
  int64_t flood_end_ns_ = 0;
};

}  // namespace syntick
