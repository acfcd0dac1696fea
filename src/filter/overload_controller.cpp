#include "filter/overload_controller.hpp"

#include <algorithm>
#include <utility>

#include "base/clock.hpp"

namespace syntick {
namespace {

constexpr double kOverloadLoss = 0.02;
// While SYNs are shed, the share settles where the mean loss is kTargetLoss.
constexpr double kTargetLoss = 0.003;
constexpr double kGain = 5;
// Shedding goes on only if a shed SYN costs this much less than an answered one, and the sessions survive.
constexpr double kMinSaving = 0.35;
constexpr double kMaxSurvivableLoss = 0.25;
constexpr uint32_t kUselessStreakLength = 3;
// In windows.
constexpr double kMinProbeInterval = 50;
constexpr double kProbeIntervalPerLoss = 1500;
constexpr int64_t kMaxSuspensionNs = 80 * kNanosecondsPerSecond;

}  // namespace

void OverloadController::add_sample(const LoadSample& sample) {
  now_ns_ += sample.duration_ns;
  window_.duration_ns += sample.duration_ns;
  window_.frame_count += sample.frame_count;
  if (sample.overflow_count != 0) {
    counter_period_ns_ = std::min(counter_period_ns_, now_ns_ - std::exchange(last_overflow_ns_, now_ns_));
  } else if (window_.duration_ns < counter_period_ns_ * 3 / 2) {
    return;
  }
  const LoadSample window = std::exchange(window_, {});
  if (window.frame_count == 0) return;
  const auto frame_count = static_cast<double>(window.frame_count);
  const auto overflow_count = static_cast<double>(sample.overflow_count);
  update_share(frame_count / convert_to_seconds(window.duration_ns),
               overflow_count / (frame_count + overflow_count));
}

void OverloadController::update_share(double frame_rate, double loss) {
  if (reply_share_ == 1) {
    if (!should_start_shedding(frame_rate, loss)) return;
    streak_length_ = window_count_ = 0;
  } else {
    streak_length_ = is_shedding_useless(frame_rate, loss) ? streak_length_ + 1 : 0;
    if (streak_length_ == kUselessStreakLength) return suspend_shedding();
  }
  // A pause may have understated the capacity. Measuring it again costs less at a lower load.
  const double unshed_loss = std::max(get_unshed_loss(frame_rate, loss), 0.0);
  if (++window_count_ > kMinProbeInterval + kProbeIntervalPerLoss * unshed_loss) return stop_shedding();
  // No more than the load can require: the remaining loss has another cause.
  const double min_share = std::clamp(1 - unshed_loss / kMinSaving, kMinReplyShare, 1.0);
  const double factor = std::max(1 + kGain * (kTargetLoss - loss), (1 - loss) * (1 - loss));
  reply_share_ = std::clamp(reply_share_ * factor, min_share, 1.0);
}

// The loss at the same load if every SYN were answered.
double OverloadController::get_unshed_loss(double frame_rate, double loss) const {
  return 1 - unshed_rate_ * (1 - loss) / frame_rate;
}

bool OverloadController::should_start_shedding(double frame_rate, double loss) {
  streak_length_ = loss < kOverloadLoss ? 0 : streak_length_ + 1;
  unshed_rate_ = streak_length_ <= 1 ? frame_rate : std::max(unshed_rate_, frame_rate);
  if (streak_length_ == 0) {
    sustained_rate_ = frame_rate;
    sustained_until_ns_ = now_ns_ + kNanosecondsPerSecond;
  }
  // Loss at a rate that was just sustained comes from a pause of the CPU, which shedding does not shorten.
  const bool is_pause = now_ns_ < sustained_until_ns_ && frame_rate / (1 - loss) < 1.1 * sustained_rate_;
  return streak_length_ >= 2 && !is_pause && now_ns_ >= suspended_until_ns_;
}

bool OverloadController::is_shedding_useless(double frame_rate, double loss) const {
  if (reply_share_ == kMinReplyShare && loss > kMaxSurvivableLoss) return true;
  // Once most of the loss is gone, the offered rate limits `frame_rate`, and it says nothing about costs.
  return loss >= std::max(kOverloadLoss, get_unshed_loss(frame_rate, loss) / 2) && reply_share_ <= 0.75 &&
         1 - unshed_rate_ / frame_rate < kMinSaving * (1 - reply_share_);
}

void OverloadController::stop_shedding() {
  reply_share_ = 1;
  streak_length_ = 0;
}

void OverloadController::suspend_shedding() {
  stop_shedding();
  suspended_until_ns_ = now_ns_ + suspension_ns_;
  suspension_ns_ = std::min(2 * suspension_ns_, kMaxSuspensionNs);
}

}  // namespace syntick
