// Sheds the SYNs that a saturated CPU has no time for, so that its receive queue loses no other packet.
#pragma once

#include "server/bpf/floods.hpp"

namespace syntick::server {

// Counts the SYN if it returns true. Replies are paced, so that their bursts do not overflow a small ring.
SYNTICK_INLINE bool try_shed_syn(const Context& context, const FloodState& floods) {
  constexpr uint64_t kBurstNs = 1'000'000;  // covers the gaps between batches
  const uint64_t interval_ns = floods.reply_interval_ns;
  if (interval_ns == 0) [[likely]]
    return false;
  CpuSynState* state = find_value(cpu_syn_state, 0);
  const uint64_t now_ns = call_helper<BPF_FUNC_ktime_get_ns, uint64_t>();
  if (state == nullptr || now_ns >= floods.shedding_end_ns ||
      context.get_service_settings().policies[context.scratch->service_index] <= Policy::kStock) {
    return false;
  }
  if (now_ns >= state->next_reply_ns) {
    state->next_reply_ns = get_max(state->next_reply_ns, now_ns - kBurstNs) + interval_ns;
    return false;
  }
  context.count_packet(TrafficKind::kSyn);
  context.count_packet(Outcome::kShed);
  return true;
}

}  // namespace syntick::server
