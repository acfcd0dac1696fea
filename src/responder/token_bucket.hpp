// A token bucket that several CPUs may share. Freestanding: also compiled to BPF.
#pragma once

#include "bpf/shared_word.hpp"
#include "packet/lanes.hpp"

namespace syntick {

inline constexpr uint64_t kMillisecondNs = 1'000'000;
inline constexpr uint64_t kSecondNs = 1000 * kMillisecondNs;

struct RateLimit {
  uint32_t rate;        // tokens per second, on average
  uint32_t burst_size;  // about this many at once
};

// Stores the time by which its rate has paid for all granted tokens. A refusal only reads. All zeros is a
// full bucket.
struct TokenBucket {
  SharedWord<uint64_t> repayment_ns{};

  SYNTICK_INLINE uint64_t get_debt_ns(uint64_t now_ns) const {
    return get_max(repayment_ns.load(), now_ns) - now_ns;
  }

  // Grants all or none. May overdraw, so that a `count` above the burst size is delayed instead of refused
  // forever.
  SYNTICK_INLINE bool take_tokens(RateLimit limit, int64_t now_ms, uint32_t count = 1) {
    const uint64_t now_ns = static_cast<uint64_t>(now_ms) * kMillisecondNs;
    if (limit.rate == 0 || limit.burst_size == 0 ||
        get_debt_ns(now_ns) > (limit.burst_size - 1) * kSecondNs / limit.rate)
      return false;
    add_debt(count * kSecondNs / limit.rate, now_ns);
    return true;
  }

  // Returns how many of `count` tokens are granted. `rate` is per second, and pays for at least one token in
  // `max_debt_ns`. Callers with a higher `max_debt_ns` have priority.
  SYNTICK_INLINE uint32_t take_available_tokens(uint32_t count, uint64_t rate, uint64_t max_debt_ns,
                                                uint64_t now_ns) {
    const uint64_t debt_ns = get_debt_ns(now_ns);
    const uint64_t credit = (get_max(max_debt_ns, debt_ns) - debt_ns) * rate;
    if (credit < kSecondNs || count == 0) return 0;
    const uint64_t granted_count = get_min<uint64_t>(count, credit / kSecondNs);
    add_debt((granted_count * kSecondNs + rate - 1) / rate, now_ns);
    return static_cast<uint32_t>(granted_count);
  }

  SYNTICK_INLINE void add_debt(uint64_t duration_ns, uint64_t now_ns) {
    if (const uint64_t previous_ns = repayment_ns.load(); previous_ns < now_ns)
      repayment_ns.compare_and_swap(previous_ns, now_ns);
    repayment_ns.add(duration_ns);
  }
};

}  // namespace syntick
