// Decides whether a filter leaves SYNs to the servers. Freestanding: also compiled to BPF.
#pragma once

#include "responder/token_bucket.hpp"

namespace syntick {

// One for all queues of a node, so it does not matter how a flood is spread over them.
struct Standby {
  // A flood starts when the SYNs beyond `rate` amount to this long at `rate`.
  static constexpr uint64_t kBurstNs = 40 * kMillisecondNs;
  // At a low rate, real clients' bursts are longer than that.
  static constexpr uint64_t kMinBurstSize = 64;
  // After a flood was seen, SYNs go uncounted for this long, which keeps the queues off a shared cache line.
  static constexpr uint64_t kRecheckIntervalNs = 100 * kMillisecondNs;

  SharedWord<uint64_t> rate;     // in SYNs per second; 0: the filter always answers
  SharedWord<uint64_t> hold_ns;  // above kRecheckIntervalNs
  SharedWord<uint64_t> answer_until_ns;
  alignas(64) TokenBucket arrivals;

  // A shorter hold also applies to the one in progress.
  SYNTICK_INLINE void set_hold(uint64_t new_hold_ns) {
    const uint64_t reduction_ns = get_max(hold_ns.load(), new_hold_ns) - new_hold_ns;
    const uint64_t until_ns = answer_until_ns.load();
    hold_ns.store(new_hold_ns);
    if (reduction_ns != 0) answer_until_ns.store(get_max(until_ns, reduction_ns) - reduction_ns);
  }

  // The SYNs that arrived at a lower rate would count as a flood at a higher one.
  SYNTICK_INLINE void set_rate(uint64_t new_rate) {
    if (new_rate > rate.load()) arrivals.repayment_ns.store(0);
    rate.store(new_rate);
  }

  SYNTICK_INLINE bool is_standing_by(uint64_t now_ns) const {
    return rate.load() != 0 && now_ns >= answer_until_ns.load();
  }

  // Counts `syn_count` SYNs, and returns true if they go to the servers. `queue_delay_ns` is how long they
  // have waited: what queues up while a worker is descheduled is no burst.
  SYNTICK_INLINE bool should_pass_syns(uint32_t syn_count, uint64_t now_ns, uint64_t queue_delay_ns = 0) {
    const uint64_t limit = rate.load();
    if (limit == 0) return false;
    const uint64_t until_ns = answer_until_ns.load();
    const uint64_t hold_until_ns = now_ns + hold_ns.load();
    if (until_ns + kRecheckIntervalNs > hold_until_ns) return false;
    const uint64_t burst_ns = get_max(kBurstNs, kMinBurstSize * ((kSecondNs + limit - 1) / limit));
    const uint64_t delay_ns = get_min(get_min(queue_delay_ns, kSecondNs / 2), now_ns);
    if (arrivals.take_available_tokens(syn_count, limit, burst_ns + delay_ns, now_ns - delay_ns) == syn_count)
      return now_ns >= until_ns;
    answer_until_ns.store(hold_until_ns);
    return false;
  }
};

}  // namespace syntick
