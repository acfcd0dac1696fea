#include "responder/shedder.hpp"

#include <algorithm>
#include <cmath>

#include "base/clock.hpp"

namespace syntick {
namespace {

// The share of SYNs that is shed rises from 0 at `start` to 1 at `end`.
struct Ramp {
  double start;
  double end;

  double get_shed_share(double value) const { return std::clamp((value - start) / (end - start), 0.0, 1.0); }
};

// A burst or a scheduling delay leaves a queue that drains by itself, and shedding it would cost players a
// 1 s retransmission. Only a queue that stays long means overload, and is then held short.
constexpr Ramp kBurstDelayNs{50e6, 100e6};
constexpr Ramp kStandingDelayNs{2e6, 6e6};
constexpr int64_t kStandingDurationNs = 100 * kNanosecondsPerMillisecond;
// A small buffer fills before either delay is reached. Linux overstates the ratio by up to 0.25.
constexpr Ramp kFillRatio{0.55, 0.8};

constexpr int64_t kBacklogDelayNs = kNanosecondsPerMillisecond;

}  // namespace

void Shedder::update_load(int64_t monotonic_ns, const QueueState& queue) {
  const bool is_short = queue.is_drained || queue.delay_ns < kBacklogDelayNs;
  if (is_short) last_short_queue_ns_ = monotonic_ns;
  if (queue.overflow_count != 0) {
    // The kernel drops blindly, so the completion of any cookie issued now could be lost.
    reply_share_ = 0;
  } else if (queue.is_drained) {
    reply_share_ = 1;
  } else {
    const bool is_standing = monotonic_ns - last_short_queue_ns_ > kStandingDurationNs;
    const Ramp& delay_ramp = is_standing ? kStandingDelayNs : kBurstDelayNs;
    const double delay_ns = queue.is_small ? 0 : static_cast<double>(queue.delay_ns);
    reply_share_ =
        1 - std::max(delay_ramp.get_shed_share(delay_ns), kFillRatio.get_shed_share(queue.fill_ratio));
  }
  is_backlogged_ = !is_short || is_overloaded();
}

uint32_t Shedder::get_reply_budget(uint32_t packet_count) const {
  return static_cast<uint32_t>(std::ceil(reply_share_ * packet_count));
}

}  // namespace syntick
