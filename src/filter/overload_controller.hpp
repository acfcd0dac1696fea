// Chooses the share of SYNs that flooded queues answer, so that the card drops no frames for lack of CPU
// time: it would drop sessions' packets along with SYNs (journal/xdp-overload.md). Has no clock or device.
#pragma once

#include <cstdint>

namespace syntick {

// One interval of a flood.
struct LoadSample {
  int64_t duration_ns = 0;
  uint64_t frame_count = 0;     // that the flooded queues processed
  uint64_t overflow_count = 0;  // that the card dropped, as far as its driver has reported yet
};

// One for each flood.
class OverloadController {
 public:
  static constexpr int64_t kSampleIntervalNs = 20'000'000;
  static constexpr double kMinReplyShare = 1.0 / 16;

  void add_sample(const LoadSample& sample);
  double get_reply_share() const { return reply_share_; }

 private:
  void update_share(double frame_rate, double loss);
  bool should_start_shedding(double frame_rate, double loss);
  bool is_shedding_useless(double frame_rate, double loss) const;
  double get_unshed_loss(double frame_rate, double loss) const;
  void stop_shedding();
  void suspend_shedding();

  int64_t now_ns_ = 0;
  LoadSample window_;
  // Some drivers update their counters only every 2 s.
  int64_t counter_period_ns_ = 2'000'000'000;
  int64_t last_overflow_ns_ = -counter_period_ns_;

  double reply_share_ = 1;
  uint32_t streak_length_ = 0;  // consecutive windows in favour of starting, or of suspending
  uint32_t window_count_ = 0;   // since the shedding started
  double unshed_rate_ = 0;      // the capacity while every SYN is answered
  double sustained_rate_ = 0;   // of a recent window that was not overloaded
  int64_t sustained_until_ns_ = 0;
  int64_t suspended_until_ns_ = 0;
  int64_t suspension_ns_ = 5'000'000'000;
};

}  // namespace syntick
