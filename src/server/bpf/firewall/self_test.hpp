// The steering program's part in the self-test.
#pragma once

#include "server/bpf/firewall/observer.hpp"
#include "server/bpf/kernel/conntrack.hpp"
#include "server/bpf/kernel/hooks.hpp"

namespace syntick::server {

// The self-test's flow finds a private listener, so this looks up the one that a client would find. Counts
// the reason if the result is false.
SYNTICK_BPF_FUNCTION int has_usable_listener(__sk_buff* packet) {
  const Context context;
  const Endpoint& endpoint = context.configuration->self_test.listener;
  bpf_sock* socket = find_socket(packet, {context.scratch->segment.flow.source, endpoint.address,
                                          kFirstSelfTestPort + kSelfTestPortCount, endpoint.port});
  if (socket == nullptr) {
    context.count_packet(Steering::kNoListener);
    return false;
  }
  const tcp_sock* listener = get_full_socket(socket);
  const bool is_usable = listener != nullptr && can_take_cookies(listener);
  release_socket(socket);
  if (!is_usable) context.count_packet(Steering::kLinuxHandshake);
  return is_usable;
}

// Requests what a client may need although the self-test does not, as if NAT forwards only its source.
SYNTICK_BPF_FUNCTION int request_prerequisites(__sk_buff* packet) {
  constexpr int kDefragmentationPriority = -400;
  FirewallState& firewall = get_singleton(firewall_state);
  const uint32_t hooks = find_hooks(packet);
  if (hooks == 0) return 0;
  bool* is_requested = firewall.is_requested[make_opaque<uint64_t>(is_ipv4_packet(packet)) & 1];
  is_requested[kObserver] = true;
  if ((hooks & kNatHook) != 0) is_requested[kNotrackTable] = true;
  const auto is_raw_table = [](const nf_hook_ops* hook) __attribute__((always_inline)) {
    const int priority = SYNTICK_READ_KERNEL(hook->priority);
    return priority > kZoneHookPriority && priority < kResyncHookPriority &&
           priority != kDefragmentationPriority;
  };
  if ((hooks & kConntrackHook) != 0 && has_hook(get_ip_hooks<kPrerouting>(packet), is_raw_table))
    is_requested[kResyncTable] = true;
  return 0;
}

// Only root can list the tables of iptables-legacy, and SYNPROXY has no chain of its own.
SYNTICK_BPF_FUNCTION int report_hooks(__sk_buff* packet) {
  constexpr int kRawPriority = -300;
  constexpr int kManglePriority = -150;
  constexpr int kSynProxyPriority = INT32_MAX - 1;  // in IPv6's INPUT, conntrack has it too
  Settings& configuration = get_singleton(settings);
  const uint64_t is_ipv4 = make_opaque<uint64_t>(packet->protocol == __builtin_bswap16(kEtherTypeIpv4)) & 1;
  const nf_hook_entries* prerouting = get_ip_hooks<kPrerouting>(packet);
  configuration.self_test.table_hooks[is_ipv4] =
      ((find_hooks(packet) & kNatHook) != 0 ? kNatTableHook : 0) |
      (has_module_hook(prerouting, kManglePriority) ? kMangleTableHook : 0) |
      (has_module_hook(prerouting, kRawPriority) ? kRawTableHook : 0) |
      (has_module_hook(get_ip_hooks<kPostrouting>(packet), kSynProxyPriority) ? kSynProxyHook : 0) |
      (configuration.is_in_container && has_translating_peer(packet) ? kHostNatHook : 0);
  return 0;
}

// True for a completion that waited in a queue until the process sent the next one, with which it shares a
// conntrack entry.
SYNTICK_BPF_FUNCTION int is_stale_self_test() {
  const Context context;
  return context.scratch->segment.sequence !=
         context.configuration->self_test.sequences[context.scratch->service_index];
}

// Instead of confirming the connection, which the process closes without a segment.
SYNTICK_INLINE Verdict finish_self_test(__sk_buff* packet) {
  if (is_stale_self_test()) return kDrop;
  delete_entry(packet, 0);
  return kDrop;
}

}  // namespace syntick::server
