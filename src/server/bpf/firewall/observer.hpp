// Finds out whether the verdict on a reconstructed SYN can be observed (server/bpf/netfilter.bpf.cpp). The tc
// and the XDP program share this.
#pragma once

#include "server/bpf/firewall/verdicts.hpp"
#include "server/bpf/kernel/hooks.hpp"
#include "server/bpf/packet/leased_keys.hpp"

namespace syntick::server {

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, FirewallState, 1, BPF_F_MMAPABLE> firewall_state{};
SYNTICK_BPF_PERSISTENT(firewall_state);

enum class ObserverState : uint8_t {
  kUnavailable,  // until the next process has started
  kPending,      // the process attaches it on request
  kReady,
};

SYNTICK_BPF_FUNCTION int has_observer_socket(uint32_t key) {
  auto* socket = reinterpret_cast<bpf_sock*>(find_value(observer_socks, key));
  if (socket == nullptr) return false;
  const bool is_listening = socket->state == BPF_TCP_LISTEN;
  release_socket(socket);
  return is_listening;
}

// Without the process, nothing would notice that a new rule makes the host unsupported.
SYNTICK_INLINE bool has_checked_ruleset(auto* packet, const FirewallState& firewall) {
  const auto* host = get_namespace(packet);
  return __builtin_preserve_field_info(host->nft.base_seq, /* BPF_CORE_FIELD_EXISTS */ 2) &&
         SYNTICK_READ_KERNEL(host->nft.base_seq) == firewall.generation;
}

SYNTICK_INLINE ObserverState inspect_observer(auto* packet) {
  const SharedState& state = get_singleton(admission_state);
  const Scratch& scratch = get_singleton(scratch_map);
  const FirewallState& firewall = get_singleton(firewall_state);
  if (!has_observer_socket(kSynListener)) return ObserverState::kUnavailable;
  const int64_t now_ms = read_boot_time_ms();
  const bool has_process =
      scratch.is_self_test || (has_heartbeat(state, now_ms) && has_observer_socket(kProcessSocket));
  const int priority = firewall.observer_priorities[make_opaque<uint64_t>(is_ipv4_packet(packet)) & 1];
  if (priority == 0 || !has_hook_with_priority(get_ip_hooks<kInput>(packet), priority))
    return has_process ? ObserverState::kPending : ObserverState::kUnavailable;
  return has_process || has_checked_ruleset(packet, firewall) ? ObserverState::kReady
                                                              : ObserverState::kUnavailable;
}

// False if a cookie's completion would have to wait for the next process. `get_hooks()` returns the HookMask
// of the current packet, and `get_observer()` its inspect_observer().
SYNTICK_INLINE bool can_observe_verdicts(auto get_hooks, auto get_observer) {
  Scratch& scratch = get_singleton(scratch_map);
  // A flood costs one check per tick and address family.
  const uint64_t jiffies = call_helper<BPF_FUNC_jiffies64, uint64_t>();
  uint64_t& checked_jiffies = scratch.observer_jiffies[scratch.segment.flow.is_ipv4() ? 1 : 0];
  if (checked_jiffies == jiffies) return true;
  if (get_hooks() != 0 && get_observer() == ObserverState::kUnavailable) return false;
  checked_jiffies = jiffies;
  return true;
}

}  // namespace syntick::server
