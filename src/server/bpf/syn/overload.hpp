// Sheds the SYNs that a saturated CPU has no time for, so that its receive queue loses no other packet.
#pragma once

#include "server/bpf/packet/floods.hpp"

namespace syntick::server {

// The flood may starve the process that renews the limit, so the limit lasts for as long as it sheds. A dead
// process's ends all the same, since only a process can raise it.
SYNTICK_INLINE void extend_shedding(const Context& context, FloodState& floods, uint64_t now_ns) {
  constexpr uint64_t kExtensionNs = 500'000'000;
  constexpr int64_t kMaxHeartbeatAgeMs = 60'000;
  if (floods.shedding_end_ns - now_ns > kExtensionNs) [[likely]]
    return;
  const int64_t now_ms = read_boot_time_ms();
  if (now_ms - context.state->heartbeat_ms < kMaxHeartbeatAgeMs)
    floods.shedding_end_ns = now_ns + 2 * kExtensionNs;
}

// Counts the SYN if it returns true. Replies are paced, so that their bursts do not overflow a small ring.
SYNTICK_INLINE bool try_shed_syn(const Context& context, FloodState& floods) {
  constexpr uint64_t kBurstNs = 1'000'000;  // covers the gaps between batches
  const uint64_t interval_ns = floods.reply_interval_ns;
  if (interval_ns == 0) [[likely]]
    return false;
  CpuSynState& state = get_singleton(cpu_syn_state);
  const uint64_t now_ns = call_helper<BPF_FUNC_ktime_get_ns, uint64_t>();
  if (now_ns >= floods.shedding_end_ns ||
      context.get_service_settings().policies[context.scratch->service_index] <= Policy::kStock) {
    return false;
  }
  if (now_ns >= state.next_reply_ns) {
    state.next_reply_ns = get_max(state.next_reply_ns, now_ns - kBurstNs) + interval_ns;
    return false;
  }
  extend_shedding(context, floods, now_ns);
  context.count_packet(TrafficKind::kSyn);
  context.count_packet(Outcome::kShed);
  return true;
}

}  // namespace syntick::server
