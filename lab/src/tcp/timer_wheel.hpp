// One timer for each ConnectionTable index, with a resolution of 1 ms and constant-time operations.
#pragma once

#include <cstdint>
#include <vector>

#include "tcp/connection_table.hpp"

namespace syntick::lab {

class TimerWheel {
 public:
  // Indexes below `expected_count` cause no page fault.
  explicit TimerWheel(int64_t now_ms, size_t expected_count = 0);

  // Makes the timer expire at `deadline_ms` or earlier: an earlier deadline is kept, because most deadlines
  // move later with every segment. The handler checks its real deadline and schedules the timer again.
  // INT64_MAX (kNoDeadline) is ignored.
  void schedule(uint32_t index, int64_t deadline_ms);
  void cancel(uint32_t index);
  // Removes one expired timer and returns its index, or kNoIndex if none has expired.
  uint32_t pop_expired(int64_t now_ms);
  // A time up to `limit_ms` before which no timer expires.
  int64_t get_next_deadline_ms(int64_t limit_ms) const;
  SYNTICK_INLINE void prefetch(uint32_t index) const {
    if (index < deadlines_ms_.size()) __builtin_prefetch(&deadlines_ms_[index]);
  }

 private:
  // A timer beyond the wheel's span is put in its last bucket, and moves on when that bucket is reached.
  static constexpr int64_t kBucketCount = 1 << 15;
  static constexpr int64_t kNotScheduled = INT64_MAX;

  // Unlinking a timer from a list would cost two cache misses, so a cancelled or moved timer leaves its entry
  // behind. An entry whose deadline is no longer the timer's is skipped.
  struct Entry {
    uint32_t index;
    uint32_t truncated_deadline_ms;
  };
  using Bucket = std::vector<Entry>;

  void add_entry(uint32_t index, int64_t deadline_ms);

  ChunkedArray<int64_t> deadlines_ms_;
  std::vector<Bucket> buckets_;
  int64_t current_ms_;  // the buckets of all earlier times are empty
};

}  // namespace syntick::lab
