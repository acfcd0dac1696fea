// A token bucket that several CPUs share. Freestanding: also compiled to BPF.
#pragma once

#include "packet/lanes.hpp"
#include "responder/shared_word.hpp"

namespace syntick {

inline constexpr uint64_t kMillisecondNs = 1'000'000;
inline constexpr uint64_t kSecondNs = 1000 * kMillisecondNs;

// Stores the time by which its rate has paid for all granted tokens. Callers with a higher `max_debt_ns` have
// priority. A refusal only reads. All zeros is a full bucket.
struct alignas(64) RateLimiter {
  SharedWord<uint64_t> repayment_ns;

  SYNTICK_INLINE uint64_t get_debt_ns(uint64_t now_ns) const {
    return get_max(repayment_ns.load(), now_ns) - now_ns;
  }

  // Returns how many of `count` tokens are granted. `rate` is per second, and pays for at least one token in
  // `max_debt_ns`.
  SYNTICK_INLINE uint32_t take_tokens(uint32_t count, uint64_t rate, uint64_t max_debt_ns, uint64_t now_ns) {
    const uint64_t previous_ns = repayment_ns.load();
    const uint64_t debt_ns = get_max(previous_ns, now_ns) - now_ns;
    const uint64_t credit = (get_max(max_debt_ns, debt_ns) - debt_ns) * rate;
    if (credit < kSecondNs || count == 0) return 0;
    const uint64_t granted_count = get_min<uint64_t>(count, credit / kSecondNs);
    if (previous_ns < now_ns) repayment_ns.compare_and_swap(previous_ns, now_ns);
    repayment_ns.add((granted_count * kSecondNs + rate - 1) / rate);
    return static_cast<uint32_t>(granted_count);
  }
};

}  // namespace syntick
