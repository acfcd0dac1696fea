#include "filter/loss_detector.hpp"

#include <algorithm>

namespace syntick {
namespace {

constexpr size_t kWindowSampleCount = 6;
constexpr size_t kLastingSampleCount = 5;
constexpr uint64_t kMinLostCount = 2;
constexpr uint64_t kFloodFrameCount = 250'000;  // per window, so 200,000 per second

uint64_t subtract_saturating(uint64_t minuend, uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

FrameLoss measure_loss(const FrameCounts& first, const FrameCounts& last) {
  const uint64_t returned_count = subtract_saturating(last.returned_before, first.returned_after);
  // The driver's counts include the host's own frames.
  uint64_t untransmitted_count = std::min(last.transmit_failures - first.transmit_failures, returned_count);
  if (first.transmitted && last.transmitted) {
    untransmitted_count = std::max(
        untransmitted_count, subtract_saturating(returned_count, *last.transmitted - *first.transmitted));
  }
  const uint64_t unhandled_count = last.unhandled - first.unhandled;
  return {returned_count + unhandled_count, untransmitted_count, unhandled_count};
}

uint64_t count_lost_frames(const FrameLoss& loss) { return loss.untransmitted_count + loss.unhandled_count; }

// At a flood's rate, a full transmit ring is overload. It must not let an attacker end readiness, and with it
// the protection, unless the filter loses most frames.
bool is_mostly_returned(const FrameLoss& loss) {
  const bool is_overload =
      loss.received_count >= kFloodFrameCount && loss.untransmitted_count * 2 < loss.received_count;
  return (is_overload ? loss.unhandled_count : count_lost_frames(loss)) * 10 < loss.received_count;
}

bool is_significant(const FrameLoss& loss) {
  return count_lost_frames(loss) >= kMinLostCount && !is_mostly_returned(loss);
}

}  // namespace

bool LossDetector::is_loss_confirmed() const {
  // Frames that are still in a transmit ring look lost, but not in two samples.
  if (std::ranges::all_of(samples_, &FrameCounts::is_link_known))
    return is_significant(measure_loss(samples_.front(), samples_[samples_.size() - 2]));
  // A loss in every interval of a second is one, whatever the driver does.
  if (samples_.size() < kLastingSampleCount) return false;
  for (size_t index = samples_.size() - kLastingSampleCount; index + 1 < samples_.size(); ++index) {
    if (!is_significant(measure_loss(samples_[index], samples_[index + 1]))) return false;
  }
  return true;
}

void LossDetector::confirm_link(int64_t monotonic_ms) {
  for (FrameCounts& sample : samples_) sample.is_link_known |= sample.monotonic_ms <= monotonic_ms;
}

void LossDetector::add_sample(int64_t monotonic_ms, const FrameCounts& counts) {
  // Drivers reset their counters when they rebuild their rings.
  if (!samples_.empty() && (counts.transmitted < samples_.back().transmitted ||
                            counts.transmit_failures < samples_.back().transmit_failures))
    samples_.clear();
  samples_.emplace_back(counts).monotonic_ms = monotonic_ms;
  if (samples_.size() > kWindowSampleCount) samples_.pop_front();
  if (samples_.size() < 2) return;

  const FrameLoss loss = measure_loss(samples_.front(), samples_.back());
  if (is_significant(loss) && is_loss_confirmed()) {
    loss_ = loss;
    loss_time_ms_ = monotonic_ms;
  } else if (is_mostly_returned(loss) || monotonic_ms - loss_time_ms_ >= kLossHoldTimeMs) {
    loss_.reset();
  }
}

}  // namespace syntick
