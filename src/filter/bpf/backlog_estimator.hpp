// Tells whether a CPU keeps up with its receive rings, which an XDP program cannot see and whose overflows
// every driver counts differently (journal/xdp-overload.md). Freestanding: also compiled to BPF.
//
// Linux leaves a ring that stays non-empty to a kernel thread, which sleeps as soon as the ring is empty. A
// NAPI thread may be set to busy-poll instead. Its ring was never empty if all of its polls were full, so
// that the longer gap between two polls keeps coming at the same frame count, modulo the poll size.
#pragma once

#include "packet/lanes.hpp"

namespace syntick {

enum class PollerKind : uint8_t { kOther, kSoftirqThread, kNapiThread };

// The task in whose context the program runs.
struct Poller {
  PollerKind kind;
  uint64_t task_id;
  uint64_t sleep_count;
};

// Linux polls in the context of an interrupt for up to 2 ms, where a ring's state is kUnknown.
enum class RingState : uint8_t { kUnknown, kEmptied, kBacklogged };

// Covers BacklogEstimator::kSampleSize frames.
struct LoadSample {
  uint64_t end_ns;
  uint64_t duration_ns;
  RingState ring_state;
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

  SYNTICK_INLINE LoadSample finish_sample(const Poller& poller) {
    const uint64_t duration_ns = frame_ns_ - sample_end_ns_;
    const bool has_full_polls = !is_searching_ && max_gap_ns_ * kSampleSize >= 2 * duration_ns;
    is_searching_ = poller.kind == PollerKind::kNapiThread && !is_searching_ && !has_full_polls;
    sample_end_ns_ = frame_ns_;
    // The next sample ends kSampleSize frames after the longest gap.
    untimed_frame_count_ = kSampleSize - 1 - (timed_frame_count_ - max_gap_index_);
    timed_frame_count_ = 0;
    return {frame_ns_, duration_ns, observe_poller(poller, has_full_polls)};
  }

 private:
  // A NAPI thread that stays awake for longer may be busy-polling.
  static constexpr uint64_t kMaxAwakeNs = 5'000'000'000;

  SYNTICK_INLINE RingState observe_poller(const Poller& poller, bool has_full_polls) {
    if (poller.kind == PollerKind::kOther) return RingState::kUnknown;
    const bool is_same_task = poller.task_id == task_id_;
    const bool has_slept = poller.sleep_count != sleep_count_;
    task_id_ = poller.task_id;
    sleep_count_ = poller.sleep_count;
    if (!is_same_task) return RingState::kUnknown;
    if (has_slept) sleep_ns_ = frame_ns_;
    const bool may_busy_poll = poller.kind == PollerKind::kNapiThread && frame_ns_ - sleep_ns_ > kMaxAwakeNs;
    return has_slept || (may_busy_poll && !has_full_polls) ? RingState::kEmptied : RingState::kBacklogged;
  }

  uint32_t untimed_frame_count_;  // that remain in this sample
  uint32_t timed_frame_count_;
  uint32_t max_gap_index_;
  uint64_t frame_ns_;
  uint64_t max_gap_ns_;
  uint64_t sample_end_ns_;
  uint64_t task_id_;
  uint64_t sleep_count_;
  uint64_t sleep_ns_;  // when a poller was last found to have slept
  bool is_searching_;  // this sample times a whole poll, to find its end
};

}  // namespace syntick
