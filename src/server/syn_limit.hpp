// Finds the rate of SYNs that a CPU can answer without losing other packets. Has no clock or socket.
#pragma once

#include <algorithm>

namespace syntick::server {

// Of the CPU that received the most SYNs in the last interval.
struct LoadSample {
  double admitted_rate;  // SYNs per second
  double shed_rate;
  double idle_share;
  double loss_share;  // of the interface's packets
};

// Losses below this rate have another cause than SYNs, and shedding would only lock the players out.
inline constexpr double kMinSynLimit = 30'000;

// Limits are in SYNs per second for each CPU, and 0 is no limit.
inline double compute_syn_limit(double limit, const LoadSample& load) {
  // A CPU with more idle time lost its packets in a pause, which shedding does not shorten.
  constexpr double kMaxSaturatedIdleShare = 0.15;
  // A shed SYN still costs a third of an answered one, so this keeps about half of the capacity.
  constexpr double kMinAdmittedShare = 0.25;
  const double syn_rate = load.admitted_rate + load.shed_rate;
  // Rises with the shed share, so that the losses of pauses cannot drive the limit to its minimum.
  const double max_loss_share = 0.01 + 0.015 * load.shed_rate / (syn_rate + 1);
  const bool is_saturated = load.idle_share < kMaxSaturatedIdleShare;
  if (is_saturated && load.loss_share > max_loss_share && syn_rate > kMinSynLimit) {
    const double reduced_rate =
        (limit == 0 ? load.admitted_rate : std::min(limit, 1.2 * load.admitted_rate)) *
        (1 - std::clamp(1.5 * load.loss_share, 0.02, 0.5));
    return std::max({reduced_rate, kMinSynLimit, kMinAdmittedShare * syn_rate});
  }
  return limit > 4 * syn_rate ? 0 : limit * (is_saturated ? 1.02 : 1.2);
}

}  // namespace syntick::server
