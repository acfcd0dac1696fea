// One timer for each ConnectionTable index, with a resolution of 1 ms and constant-time operations.
#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "tcp/connection_table.hpp"

namespace syntick::lab {

class TimerWheel {
 public:
  explicit TimerWheel(int64_t now_ms);

  // Makes the timer expire at `deadline_ms` or earlier: an earlier deadline is kept, because most deadlines
  // move later with every segment. The handler checks its real deadline and schedules the timer again.
  // INT64_MAX (kNoDeadline) is ignored.
  void schedule(uint32_t index, int64_t deadline_ms);
  void cancel(uint32_t index);
  // Removes one expired timer and returns its index, or kNoIndex if none has expired.
  uint32_t pop_expired(int64_t now_ms);
  // A time up to `limit_ms` before which no timer expires.
  int64_t get_next_deadline_ms(int64_t limit_ms) const;

 private:
  // A timer beyond the wheel's span is put in its last bucket, and moves on when that bucket is reached.
  static constexpr int64_t kBucketCount = 1 << 15;

  struct Timer {
    int64_t deadline_ms = INT64_MAX;  // INT64_MAX: not scheduled
    uint32_t next = kNoIndex;
    uint32_t previous = kNoIndex;  // a timer's index, or kBucketFlag and a bucket's
  };

  void link_timer(uint32_t index, int64_t deadline_ms);

  std::deque<Timer> timers_;
  std::vector<uint32_t> buckets_;
  int64_t current_ms_;  // the buckets of all earlier times are empty
};

}  // namespace syntick::lab
