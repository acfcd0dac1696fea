// Decides when a polling worker sleeps, so that a spare or lightly loaded filter leaves its cores to others
// (journal/dpdk-transport.md). Has no clock.
#pragma once

#include <cstdint>

namespace syntick {

class IdlePolicy {
 public:
  // A worker polls without a pause from kBusyFrameCount frames in a window, until a whole window has fewer.
  static constexpr int64_t kWindowNs = 1'000'000;
  static constexpr uint32_t kBusyFrameCount = 256;
  static constexpr int64_t kShortSleepNs = 50'000;
  // A flood that starts after kSilenceNs without a frame waits for up to kLongSleepNs.
  static constexpr int64_t kSilenceNs = 2'000'000;
  static constexpr int64_t kLongSleepNs = 1'000'000;

  void count_frames(uint32_t count) { new_frame_count_ += count; }

  // Call when all queues are empty. Returns 0 to go on polling.
  int64_t get_sleep_ns(int64_t now_ns) {
    if (new_frame_count_ != 0) last_frame_ns_ = now_ns;
    window_frame_count_ += new_frame_count_;
    new_frame_count_ = 0;
    const bool is_window_busy = window_frame_count_ >= kBusyFrameCount;
    if (is_window_busy || now_ns - window_start_ns_ >= kWindowNs) {
      is_busy_ = is_window_busy;
      window_start_ns_ = now_ns;
      window_frame_count_ = 0;
    }
    if (is_busy_) return 0;
    return now_ns - last_frame_ns_ < kSilenceNs ? kShortSleepNs : kLongSleepNs;
  }

 private:
  uint64_t new_frame_count_ = 0;
  uint64_t window_frame_count_ = 0;
  int64_t window_start_ns_ = 0;
  int64_t last_frame_ns_ = 0;
  bool is_busy_ = false;
};

}  // namespace syntick
