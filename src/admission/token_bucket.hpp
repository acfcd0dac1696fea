// Freestanding: also compiled to BPF.
#pragma once

#include "packet/bytes.hpp"

namespace syntick {

struct RateLimit {
  uint32_t rate;        // tokens per second, on average
  uint32_t burst_size;  // about this many at once
};

// Full when it is all zeros.
class TokenBucket {
 public:
  // May overdraw, so that a `count` above the burst size is delayed instead of refused forever.
  SYNTICK_INLINE bool take_tokens(RateLimit limit, int64_t now_ms, uint32_t count = 1) {
    constexpr int64_t kMaxElapsedMs = 1'000'000;  // keeps the product in range
    const int64_t elapsed_ms = now_ms - refill_ms_;
    if (elapsed_ms > 0) deficit_ -= limit.rate * (elapsed_ms < kMaxElapsedMs ? elapsed_ms : kMaxElapsedMs);
    if (deficit_ < 0) deficit_ = 0;
    refill_ms_ = now_ms;
    if (deficit_ + kCreditPerToken > kCreditPerToken * limit.burst_size) return false;
    deficit_ += kCreditPerToken * count;
    return true;
  }

 private:
  static constexpr int64_t kCreditPerToken = 1000;  // so that one millisecond adds `rate`

  int64_t deficit_ = 0;
  int64_t refill_ms_ = 0;
};

}  // namespace syntick
