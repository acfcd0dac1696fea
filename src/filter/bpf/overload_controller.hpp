// Chooses the share of SYNs that a CPU sheds, so that its receive rings keep becoming empty: a full ring
// drops sessions' packets along with SYNs (journal/xdp-overload.md). Freestanding: also compiled to BPF.
#pragma once

#include "bpf/shared_word.hpp"
#include "filter/bpf/backlog_estimator.hpp"
#include "responder/shedder.hpp"

namespace syntick {

// All zeros is the initial state.
class OverloadController {
 public:
  SYNTICK_INLINE void add_sample(const LoadSample& sample) {
    sample_end_ns_ = sample.end_ns;
    shorten_suspension(sample);
    const bool is_slow = sample.duration_ns > kMaxSampleNs;
    slow_duration_ns_ = is_slow ? slow_duration_ns_ + sample.duration_ns : 0;
    if (suspension_ns_ != 0 || slow_duration_ns_ > kMaxIdleNs) return stop_shedding();
    if (!is_shedding_) return detect_overload(sample, is_slow);
    if (is_slow) return;
    adjust_share(sample.ring_state);
    extend_window(sample);
    if (window_.sample_count == kWindowSampleCount) evaluate_window();
  }

  SYNTICK_INLINE uint32_t get_shed_share(uint64_t now_ns) const {
    return slow_duration_ns_ + now_ns - sample_end_ns_ > kMaxPauseNs ? 0 : shed_share_;
  }

  // Optional, and callable from any thread. `offered_rate` is the frames per second that arrive for this CPU,
  // and `loss_share` the part of them that the driver reports as dropped.
  SYNTICK_INLINE void report_load(uint64_t offered_rate, uint32_t loss_share) {
    offered_rate_.store(offered_rate);
    loss_share_.store(loss_share);
  }

 private:
  static constexpr uint64_t kSampleSize = BacklogEstimator::kSampleSize;
  // A sample below 128,000 frames per second spans a pause, idle time or other work, none of which shedding
  // shortens.
  static constexpr uint64_t kMaxSampleNs = 2'000'000;
  // After the first of these times in slow samples nothing is shed. Until the second, a poller that returns
  // from another CPU resumes at the same share.
  static constexpr uint64_t kMaxPauseNs = 100'000'000;
  static constexpr uint64_t kMaxIdleNs = 500'000'000;
  // Longer than a ring of 4,096 frames takes to drain after a pause, at 95% of 3 M frames per second.
  static constexpr uint64_t kMinBacklogNs = 32'000'000;
  static constexpr uint32_t kMinBacklogSampleCount = 96;
  static constexpr uint32_t kShareStep = kFullShare / 256;
  static constexpr uint32_t kAveragedSampleCount = 32;
  static constexpr uint32_t kWindowSampleCount = 256;
  static constexpr uint64_t kMinSuspensionNs = 80'000'000;
  static constexpr uint64_t kMaxSuspensionNs = 40'000'000'000;
  static constexpr uint64_t kIdleSuspensionSpeedup = 32;

  struct Window {
    uint64_t duration_ns;
    uint32_t sample_count;
    uint32_t penalty;  // for the samples without a backlog, which `sample_count` leaves out
    uint32_t share_sum;
  };

  // A suspension applies only to the load that caused it.
  SYNTICK_INLINE void shorten_suspension(const LoadSample& sample) {
    const uint64_t speedup = sample.ring_state == RingState::kBacklogged ? 1 : kIdleSuspensionSpeedup;
    suspension_ns_ -= get_min(suspension_ns_, speedup * sample.duration_ns);
    const uint32_t loss_share = loss_share_.load();
    if (get_max(loss_share, suspended_loss_share_) - get_min(loss_share, suspended_loss_share_) >
        kFullShare / 16)
      suspension_ns_ = 0;
  }

  SYNTICK_INLINE void extend_window(const LoadSample& sample) {
    window_.duration_ns += sample.duration_ns;
    window_.sample_count += 1;
    window_.share_sum += shed_share_;
  }

  SYNTICK_INLINE void detect_overload(const LoadSample& sample, bool is_slow) {
    if (is_slow || sample.ring_state != RingState::kBacklogged) {
      // A poller that takes turns with a process is preempted before it can sleep, even if its ring is empty.
      const bool has_loss = loss_share_.load() > kFullShare / 16;
      if (sample.ring_state == RingState::kEmptied) {
        window_.penalty += 4;
      } else if (!has_loss) {
        window_.penalty += 1;
      }
      if (window_.penalty > 16 + window_.sample_count / 4) window_ = {};
      return;
    }
    extend_window(sample);
    if (window_.duration_ns < kMinBacklogNs || window_.sample_count < kMinBacklogSampleCount) return;
    unshed_sample_ns_ = window_.duration_ns / window_.sample_count;
    window_ = {};
    is_shedding_ = true;
  }

  // The share rises until a ring becomes empty, and then returns to its recent mean, which is the share at
  // which the CPU just keeps up.
  SYNTICK_INLINE void adjust_share(RingState ring_state) {
    if (ring_state == RingState::kBacklogged) {
      extra_share_ = get_min(extra_share_ + kShareStep, kFullShare);
      shed_share_ = get_min(mean_share_ + extra_share_, kFullShare);
      mean_share_ += (shed_share_ - mean_share_) / kAveragedSampleCount;
    } else {
      extra_share_ = 0;
      mean_share_ -=
          get_min(mean_share_, ring_state == RingState::kEmptied ? 2 * kShareStep : kShareStep / 8);
      shed_share_ = mean_share_;
    }
  }

  // The share of the offered frames for which the CPU has no time, if each sample takes `sample_ns`.
  SYNTICK_INLINE uint64_t estimate_loss_share(uint64_t sample_ns) const {
    return kFullShare - divide_share(kSampleSize * 1'000'000'000, offered_rate_.load() * sample_ns);
  }

  SYNTICK_INLINE void evaluate_window() {
    const uint64_t sample_ns = window_.duration_ns / kWindowSampleCount;
    const uint32_t share = window_.share_sum / kWindowSampleCount;
    window_ = {};
    const uint64_t loss_share = get_min<uint64_t>(estimate_loss_share(sample_ns), loss_share_.load());
    const uint64_t saved_share = kFullShare - divide_share(sample_ns, unshed_sample_ns_);
    if (share > kFullShare * 7 / 8 && 3 * loss_share > estimate_loss_share(unshed_sample_ns_)) {
      suspend_shedding(kMaxSuspensionNs);  // shedding nearly every SYN leaves a third of the loss
    } else if (32 * saved_share > share) {
      last_suspension_ns_ = 0;
    } else if (share > kFullShare / 4 && shed_share_ >= share) {
      // No time was saved, and a falling share does not explain that. Noise can, hence the short first step.
      suspend_shedding(get_min(get_max(8 * last_suspension_ns_, kMinSuspensionNs), kMaxSuspensionNs));
    }
    // Selecting SYNs costs time, so shedding can sustain an overload that would otherwise have ended.
    if (saved_share == 0 || share < 2 * kShareStep) stop_shedding();
  }

  SYNTICK_INLINE void suspend_shedding(uint64_t duration_ns) {
    suspension_ns_ = last_suspension_ns_ = duration_ns;
    suspended_loss_share_ = loss_share_.load();
  }

  SYNTICK_INLINE void stop_shedding() {
    window_ = {};
    is_shedding_ = false;
    shed_share_ = mean_share_ = extra_share_ = 0;
  }

  SharedWord<uint64_t> offered_rate_;
  SharedWord<uint32_t> loss_share_;
  uint32_t suspended_loss_share_;  // `loss_share_` at the start of the suspension
  uint64_t sample_end_ns_;
  uint64_t slow_duration_ns_;  // of the consecutive samples above kMaxSampleNs
  uint64_t suspension_ns_;     // that remain
  uint64_t last_suspension_ns_;
  uint64_t unshed_sample_ns_;  // the mean before the shedding started
  Window window_;
  uint32_t shed_share_;
  uint32_t mean_share_;
  uint32_t extra_share_;
  bool is_shedding_;
};

}  // namespace syntick
