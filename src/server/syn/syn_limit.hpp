// Finds the rate of SYNs that a CPU can answer without losing other packets. Has no clock or socket.
#pragma once

#include <algorithm>
#include <utility>

namespace syntick::server {

// Of the CPU that received the most SYNs in the last interval.
struct LoadSample {
  double admitted_rate;  // SYNs per second
  double shed_rate;
  double idle_share;
  double loss_share;        // of the interface's packets
  double stolen_share = 0;  // of the CPU's time, by a hypervisor
};

// Losses below this rate have another cause than SYNs, and shedding would only lock the players out.
inline constexpr double kMinSynLimit = 30'000;

class SynLimit {
 public:
  // Returns the SYNs per second that each CPU may answer in the next interval, or 0 for no limit.
  double update_limit(const LoadSample& load) {
    // A CPU with more idle time lost its packets in a pause, which shedding does not shorten.
    constexpr double kMaxSaturatedIdleShare = 0.15;
    // A shed SYN still costs a third to half of an answered one, so this keeps 40 to 50% of the capacity.
    constexpr double kMinAdmittedShare = 0.25;
    const double syn_rate = load.admitted_rate + load.shed_rate;
    update_pause_loss(load.loss_share);
    // Rises with the shed share, so that the losses of pauses cannot drive the limit to its minimum.
    const double max_loss_share =
        std::max(pause_loss_share_, load.stolen_share) + 0.015 + 0.015 * load.shed_rate / (syn_rate + 1);
    const bool is_saturated = load.idle_share < kMaxSaturatedIdleShare;
    const bool is_overloaded = is_saturated && load.loss_share > max_loss_share && syn_rate > kMinSynLimit;
    const bool was_overloaded = std::exchange(is_overloaded_, is_overloaded);
    if (!is_overloaded) {
      growth_ = is_saturated ? std::min(growth_ + 0.005, kMaxGrowth) : kMaxGrowth;
      limit_ = limit_ > 2 * syn_rate ? 0 : limit_ * (1 + growth_);
    } else if (was_overloaded || load.shed_rate != 0) {  // one pause starts no shedding
      growth_ = 0;
      loss_share_before_cut_ = load.loss_share;
      const double old_limit = limit_ == 0 ? load.admitted_rate : std::min(limit_, 1.2 * load.admitted_rate);
      limit_ = std::max({old_limit * (1 - std::min(1.5 * load.loss_share, 0.3)), kMinSynLimit,
                         kMinAdmittedShare * syn_rate});
    }
    return limit_;
  }

 private:
  static constexpr double kMaxGrowth = 0.2;

  // A busy application hides the idle time, so a small loss that a lower limit has not reduced is also taken
  // for that of pauses, and tolerated for a few seconds.
  void update_pause_loss(double loss_share) {
    constexpr double kMaxPauseLossShare = 0.1;
    const double old_loss_share = std::exchange(loss_share_before_cut_, 0);
    pause_loss_share_ *= 0.95;
    if (old_loss_share == 0 || loss_share < 0.75 * old_loss_share || loss_share > kMaxPauseLossShare) return;
    pause_loss_share_ = loss_share;
    growth_ = kMaxGrowth;
  }

  double loss_share_before_cut_ = 0;  // 0 unless the last interval lowered the limit
  double pause_loss_share_ = 0;
  double limit_ = 0;
  double growth_ = 0;  // per interval
  bool is_overloaded_ = false;
};

}  // namespace syntick::server
