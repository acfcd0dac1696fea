#pragma once

#include <algorithm>

#include "model/plan.hpp"

namespace syntick::lab {

// Paces one worker's share of a flood entry, open loop.
class Pacer {
 public:
  // Packets that are later than this are skipped.
  static constexpr double kMaxLatenessS = 0.1;

  Pacer(const FloodPlan& flood, double share)
      : flood_(flood), share_(share), unit_(flood.sent_twice ? 2 : 1) {}

  uint64_t count_scheduled_packets(double time_s) const {
    return round_down(flood_.count_due_packets(time_s) * share_);
  }

  // The number of packets to send now. Late packets wait unless the total is at most `max_catch_up_count`.
  uint64_t take_due_packets(double time_s, uint32_t max_catch_up_count = UINT32_MAX) {
    handled_count_ = std::max(handled_count_, count_scheduled_packets(time_s - kMaxLatenessS));
    const double max_rate = kCatchUpFactor * flood_.rate_pps * share_;
    const double max_burst_size = std::max(max_rate * kMaxBurstS, kSmallBurstSize);
    const double elapsed_s = time_s - last_time_s_;
    const double timely_count = flood_.rate_pps * share_ * std::min(elapsed_s, kMaxTimelyGapS);
    const double allowance =
        std::min({max_rate * elapsed_s, max_burst_size, std::max<double>(timely_count, max_catch_up_count)});
    const uint64_t count = std::min(count_backlog(time_s), round_down(allowance) + unit_);
    handled_count_ += count;
    last_time_s_ = time_s;
    return count;
  }

  bool is_finished(double time_s) const {
    return time_s >= flood_.interval.end_s && count_backlog(time_s) == 0;
  }

 private:
  // A worker that was descheduled must not turn its backlog into a burst far above the entry's rate.
  static constexpr double kCatchUpFactor = 1.5;
  static constexpr double kMaxBurstS = 0.002;
  static constexpr double kMaxTimelyGapS = 200e-6;
  // Fits any socket buffer, and lets a slow flood keep its rate on a core that it shares.
  static constexpr double kSmallBurstSize = 512;

  uint64_t round_down(double count) const { return static_cast<uint64_t>(count) & (0 - unit_); }

  // Rounding can lower the scheduled count by one at the edge of a pulse.
  uint64_t count_backlog(double time_s) const {
    return std::max(count_scheduled_packets(time_s), handled_count_) - handled_count_;
  }

  const FloodPlan& flood_;
  double share_;
  uint64_t unit_;               // both copies of a packet are due together
  uint64_t handled_count_ = 0;  // sent or skipped
  double last_time_s_ = 0;
};

}  // namespace syntick::lab
