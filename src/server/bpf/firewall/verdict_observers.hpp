// Finds what observes the firewall's verdict on a reconstructed SYN (firewall/submission.hpp). The tc and the
// XDP program share this.
#pragma once

#include "server/bpf/kernel/hooks.hpp"

namespace syntick::server {

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, uint32_t, kSentinelKindCount> sentinel_ports{};

// Returns a reference that release_socket() must drop, or null.
SYNTICK_INLINE bpf_sock* find_sentinel(auto* packet, uint32_t hooks) {
  constexpr uint32_t kLoopbackAddress = __builtin_bswap32(0x7f00'0001);
  // NAT detaches any other socket than a transparent one, but rules may exempt the packets of those.
  const uint32_t* port =
      find_value(sentinel_ports, (hooks & kNatHook) != 0 ? kTransparentSentinel : kPlainSentinel);
  if (port == nullptr) return nullptr;
  const uint16_t wire_port = __builtin_bswap16(*port);
  decltype(bpf_sock_tuple::ipv4) tuple{kLoopbackAddress, kLoopbackAddress, wire_port, wire_port};
  auto* socket = call_helper<BPF_FUNC_skc_lookup_tcp, bpf_sock*>(packet, &tuple, sizeof(tuple),
                                                                 int64_t{BPF_F_CURRENT_NETNS}, uint64_t{0});
  if (socket == nullptr || socket->state == BPF_TCP_ESTABLISHED || socket->state == BPF_TCP_FIN_WAIT1)
    return socket;
  release_socket(socket);
  return nullptr;
}

// True while the process's netfilter program, lookup program and listener all exist.
SYNTICK_INLINE bool detect_input_observer(auto* packet) {
  const Settings* configuration = find_value(settings, 0);
  const nf_hook_entries* hooks = get_ip_hooks<kInput>(packet);
  if (configuration == nullptr || hooks == nullptr) return false;
  const SelfTestSettings& process = configuration->self_test;
  if (!has_hook_with_priority(hooks, get_input_priority(process.source_port))) return false;
  const uint64_t is_ipv4 = make_opaque<uint64_t>(is_ipv4_packet(packet)) & 1;
  const Address address = get_self_test_address(is_ipv4);
  bpf_sock* listener = find_socket(packet, {address, address, process.source_port, 0});
  if (listener == nullptr) return false;
  const bool is_own = listener->src_port == process.listener_ports[is_ipv4];
  release_socket(listener);
  return is_own;
}

// True if a `socket` match could take a sentinel for the application's listener, and skip a ban.
SYNTICK_INLINE bool has_socket_rule() {
  const Settings* configuration = find_value(settings, 0);
  return configuration != nullptr && (configuration->self_test.rule_kinds & kSocketRule) != 0;
}

// False if the host has a firewall whose verdict cannot be observed. A cookie could then open no connection.
// `get_hooks()` returns the HookMask of `packet`, and `has_observer()` is its detect_input_observer().
SYNTICK_INLINE bool can_observe_verdicts(auto* packet, auto get_hooks, auto has_observer) {
  Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr) return false;
  // A flood costs one check per tick and address family.
  const uint64_t jiffies = call_helper<BPF_FUNC_jiffies64, uint64_t>();
  uint64_t& checked_jiffies = scratch->sentinel_jiffies[scratch->segment.flow.is_ipv4() ? 1 : 0];
  if (checked_jiffies == jiffies) return true;
  if (const uint32_t hooks = get_hooks(); hooks != 0) {
    bpf_sock* sentinel = find_sentinel(packet, hooks);
    if (sentinel == nullptr) return false;
    release_socket(sentinel);
    if (has_socket_rule() && !has_observer()) return false;
  }
  checked_jiffies = jiffies;
  return true;
}

}  // namespace syntick::server
