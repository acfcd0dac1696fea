#include "tcp/timer_wheel.hpp"

#include <algorithm>

namespace syntick::lab {
namespace {

constexpr uint32_t kBucketFlag = 1U << 31;

}  // namespace

TimerWheel::TimerWheel(int64_t now_ms) : buckets_(kBucketCount, kNoIndex), current_ms_(now_ms) {}

void TimerWheel::schedule(uint32_t index, int64_t deadline_ms) {
  if (index >= timers_.size()) timers_.resize(size_t{index} + 1);
  if (deadline_ms >= timers_[index].deadline_ms) return;
  cancel(index);
  link_timer(index, deadline_ms);
}

void TimerWheel::cancel(uint32_t index) {
  if (index >= timers_.size() || timers_[index].deadline_ms == INT64_MAX) return;
  Timer& timer = timers_[index];
  const bool is_first = (timer.previous & kBucketFlag) != 0;
  (is_first ? buckets_[timer.previous & ~kBucketFlag] : timers_[timer.previous].next) = timer.next;
  if (timer.next != kNoIndex) timers_[timer.next].previous = timer.previous;
  timer = {};
}

uint32_t TimerWheel::pop_expired(int64_t now_ms) {
  while (true) {
    const uint32_t index = buckets_[current_ms_ & (kBucketCount - 1)];
    if (index == kNoIndex) {
      if (current_ms_ >= now_ms) return kNoIndex;
      ++current_ms_;
      continue;
    }
    const int64_t deadline_ms = timers_[index].deadline_ms;
    cancel(index);
    if (deadline_ms <= current_ms_) return index;
    link_timer(index, deadline_ms);
  }
}

int64_t TimerWheel::get_next_deadline_ms(int64_t limit_ms) const {
  const int64_t end_ms = std::min(limit_ms, current_ms_ + kBucketCount);
  for (int64_t time_ms = current_ms_; time_ms < end_ms; ++time_ms) {
    if (buckets_[time_ms & (kBucketCount - 1)] != kNoIndex) return time_ms;
  }
  return limit_ms;
}

void TimerWheel::link_timer(uint32_t index, int64_t deadline_ms) {
  const int64_t bucket_ms = std::clamp(deadline_ms, current_ms_, current_ms_ + kBucketCount - 1);
  const auto bucket = static_cast<uint32_t>(bucket_ms & (kBucketCount - 1));
  const uint32_t next = buckets_[bucket];
  timers_[index] = {deadline_ms, next, kBucketFlag | bucket};
  if (next != kNoIndex) timers_[next].previous = index;
  buckets_[bucket] = index;
}

}  // namespace syntick::lab
