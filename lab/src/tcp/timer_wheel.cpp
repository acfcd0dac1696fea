#include "tcp/timer_wheel.hpp"

#include <algorithm>

namespace syntick::lab {
namespace {

constexpr size_t kPrefetchDistance = 8;

}  // namespace

TimerWheel::TimerWheel(int64_t now_ms, size_t expected_count) : buckets_(kBucketCount), current_ms_(now_ms) {
  deadlines_ms_.prefault_memory(expected_count);
}

void TimerWheel::schedule(uint32_t index, int64_t deadline_ms) {
  while (index >= deadlines_ms_.size()) deadlines_ms_.emplace_back() = kNotScheduled;
  if (deadline_ms >= deadlines_ms_[index]) return;
  deadlines_ms_[index] = deadline_ms;
  add_entry(index, deadline_ms);
}

void TimerWheel::cancel(uint32_t index) {
  if (index < deadlines_ms_.size()) deadlines_ms_[index] = kNotScheduled;
}

uint32_t TimerWheel::pop_expired(int64_t now_ms) {
  while (true) {
    Bucket& bucket = buckets_[current_ms_ & (kBucketCount - 1)];
    if (bucket.empty()) {
      if (current_ms_ >= now_ms) return kNoIndex;
      bucket = Bucket();  // frees its memory
      ++current_ms_;
      continue;
    }
    if (bucket.size() > kPrefetchDistance) prefetch(bucket[bucket.size() - 1 - kPrefetchDistance].index);
    const Entry entry = bucket.back();
    bucket.pop_back();
    const int64_t deadline_ms = deadlines_ms_[entry.index];
    if (deadline_ms == kNotScheduled || static_cast<uint32_t>(deadline_ms) != entry.truncated_deadline_ms)
      continue;
    if (deadline_ms <= current_ms_) {
      cancel(entry.index);
      return entry.index;
    }
    add_entry(entry.index, deadline_ms);
  }
}

int64_t TimerWheel::get_next_deadline_ms(int64_t limit_ms) const {
  const int64_t end_ms = std::min(limit_ms, current_ms_ + kBucketCount);
  for (int64_t time_ms = current_ms_; time_ms < end_ms; ++time_ms) {
    if (!buckets_[time_ms & (kBucketCount - 1)].empty()) return time_ms;
  }
  return limit_ms;
}

void TimerWheel::add_entry(uint32_t index, int64_t deadline_ms) {
  const int64_t bucket_ms = std::clamp(deadline_ms, current_ms_, current_ms_ + kBucketCount - 1);
  buckets_[bucket_ms & (kBucketCount - 1)].push_back({index, static_cast<uint32_t>(deadline_ms)});
}

}  // namespace syntick::lab
