#pragma once

#include <algorithm>
#include <cstdint>

namespace syntick {

// Grants `rate` tokens per second on average and about `burst_size` at once. Starts full.
class TokenBucket {
 public:
  TokenBucket(uint32_t rate, uint32_t burst_size)
      : rate_(rate), capacity_(kCreditPerToken * burst_size), credit_(capacity_) {}

  // May leave a debt, so that a `count` above the burst size is delayed instead of refused forever.
  bool take_tokens(int64_t now_ms, uint32_t count = 1) {
    constexpr int64_t kMaxElapsedMs = 1'000'000;  // keeps the product in range
    credit_ =
        std::min(capacity_, credit_ + rate_ * std::clamp<int64_t>(now_ms - refill_ms_, 0, kMaxElapsedMs));
    refill_ms_ = now_ms;
    if (credit_ < kCreditPerToken) return false;
    credit_ -= kCreditPerToken * count;
    return true;
  }

 private:
  static constexpr int64_t kCreditPerToken = 1000;  // so that one millisecond adds `rate`

  int64_t rate_;
  int64_t capacity_;
  int64_t credit_;
  int64_t refill_ms_ = 0;
};

}  // namespace syntick
