#pragma once

#include <algorithm>
#include <cstdint>

namespace syntick {

// Allows `rate` events per second on average and `burst_size` at once. Starts full.
class TokenBucket {
 public:
  TokenBucket(uint32_t rate, uint32_t burst_size)
      : rate_(rate), capacity_(kTokenCost * burst_size), credit_(capacity_) {}

  bool take_token(int64_t now_ms) {
    constexpr int64_t kMaxElapsedMs = 1'000'000;  // keeps the product in range
    credit_ =
        std::min(capacity_, credit_ + rate_ * std::clamp<int64_t>(now_ms - refill_ms_, 0, kMaxElapsedMs));
    refill_ms_ = now_ms;
    if (credit_ < kTokenCost) return false;
    credit_ -= kTokenCost;
    return true;
  }

 private:
  static constexpr int64_t kTokenCost = 1000;  // so that one millisecond adds `rate`

  int64_t rate_;
  int64_t capacity_;
  int64_t credit_;
  int64_t refill_ms_ = 0;
};

}  // namespace syntick
