// Tells whether a CPU keeps up with its receive rings, which an XDP program cannot see and whose overflows
// every driver counts differently (journal/xdp-overload.md). Freestanding: also compiled to BPF.
//
// Linux leaves a ring that stays non-empty to a kernel thread, which sleeps as soon as the ring is empty. A
// NAPI thread may be set to busy-poll instead. Its ring was never empty if all of its polls were full, so
// that the longer gap between two polls keeps coming at the same frame count, modulo the poll size.
#pragma once

#include "responder/shedder.hpp"

namespace syntick {

enum class PollerKind : uint8_t { kOther, kSoftirqThread, kNapiThread };

// The task in whose context the program runs.
struct Poller {
  PollerKind kind;
  uint64_t task_id;
  uint64_t sleep_count;
};

// All zeros is the initial state.
class BacklogEstimator {
 public:
  static constexpr uint32_t kPollSize = 64;  // NAPI_POLL_WEIGHT
  static constexpr uint32_t kSampleSize = 4 * kPollSize;

  // Call for each frame. If it returns true, call time_frame().
  SYNTICK_INLINE bool count_frame() { return untimed_frame_count_-- == 0; }

  // If it returns true, call finish_sample().
  SYNTICK_INLINE bool time_frame(uint64_t now_ns) {
    const uint64_t gap_ns = timed_frame_count_ == 0 ? 0 : now_ns - frame_ns_;
    if (timed_frame_count_ == 0 || gap_ns >= max_gap_ns_) {
      max_gap_ns_ = gap_ns;
      max_gap_index_ = timed_frame_count_;
    }
    frame_ns_ = now_ns;
    untimed_frame_count_ = 0;
    return timed_frame_count_++ == (is_searching_ ? kPollSize : 1);
  }

  SYNTICK_INLINE void finish_sample(const Poller& poller) {
    const uint64_t duration_ns = frame_ns_ - sample_end_ns_;
    const bool has_full_polls = !is_searching_ && max_gap_ns_ * kSampleSize >= 2 * duration_ns;
    is_searching_ = poller.kind == PollerKind::kNapiThread && !is_searching_ && !has_full_polls;
    if (poller.kind != PollerKind::kOther) {
      const bool is_same_task = poller.task_id == task_id_;
      const bool has_slept = is_same_task && poller.sleep_count != sleep_count_;
      task_id_ = poller.task_id;
      sleep_count_ = poller.sleep_count;
      if (has_slept) sleep_ns_ = frame_ns_;
      const bool may_busy_poll =
          poller.kind == PollerKind::kNapiThread && frame_ns_ - sleep_ns_ > kMaxAwakeNs;
      const bool is_busy = is_same_task && !has_slept && (!may_busy_poll || has_full_polls);
      // The longer the rings have been non-empty, the faster the delay grows.
      if (is_busy && duration_ns < kMaxSampleNs)
        delay_ns_ += duration_ns * busy_sample_count_ / kGrowthDivisor;
      busy_sample_count_ = is_busy ? get_min(busy_sample_count_ + 1, kMaxBusySampleCount) : 0;
    }
    delay_ns_ = get_min(get_delay_ns(frame_ns_), Shedder::kMaxStandingDelayNs);
    sample_end_ns_ = frame_ns_;
    // The next sample ends kSampleSize frames after the longest gap.
    untimed_frame_count_ = kSampleSize - 1 - (timed_frame_count_ - max_gap_index_);
    timed_frame_count_ = 0;
  }

  SYNTICK_INLINE QueueState get_queue_state(uint64_t now_ns) const {
    return {
        .delay_ns = static_cast<int64_t>(get_delay_ns(now_ns)), .is_drained = false, .excludes_bursts = true};
  }

 private:
  // Below 128,000 frames per second, something else than the replies keeps the CPU busy.
  static constexpr uint64_t kMaxSampleNs = 2'000'000;
  // A NAPI thread that stays awake for longer may be busy-polling.
  static constexpr uint64_t kMaxAwakeNs = 5'000'000'000;
  // At 2 M frames per second, shedding starts once the rings have been non-empty for about 30 ms. It settles
  // where they become empty every few samples, and ends within 2 s.
  static constexpr uint32_t kGrowthDivisor = 1024;
  static constexpr uint32_t kDecayDivisor = 512;
  // Limits the overshoot while a large ring drains.
  static constexpr uint32_t kMaxBusySampleCount = 96;

  SYNTICK_INLINE uint64_t get_delay_ns(uint64_t now_ns) const {
    return delay_ns_ - get_min(delay_ns_, (now_ns - sample_end_ns_) / kDecayDivisor);
  }

  uint32_t untimed_frame_count_;  // that remain in this sample
  uint32_t timed_frame_count_;
  uint32_t max_gap_index_;
  uint32_t busy_sample_count_;  // since a ring was last empty
  uint64_t frame_ns_;
  uint64_t max_gap_ns_;
  uint64_t sample_end_ns_;
  uint64_t task_id_;
  uint64_t sleep_count_;
  uint64_t sleep_ns_;  // when a poller was last found to have slept
  uint64_t delay_ns_;  // of a queue that would stand in for the rings; as of `sample_end_ns_`
  bool is_searching_;  // this sample times a whole poll, to find its end
};

}  // namespace syntick
