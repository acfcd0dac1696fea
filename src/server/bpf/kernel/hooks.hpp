// Finds out which parts of netfilter an incoming packet will meet.
#pragma once

#include "packet/ethernet.hpp"
#include "server/abi/firewall.hpp"
#include "server/bpf/kernel/sockets.hpp"

namespace syntick::server {

enum HookMask : uint32_t { kAnyHook = 1, kConntrackHook = 2, kNatHook = 4 };

// The verifier reads memory only as a structure, and this one is a single pointer.
SYNTICK_INLINE const void* read_kernel_pointer(const void* address) {
  return SYNTICK_READ_KERNEL(SYNTICK_CAST_KERNEL(hlist_head, address)->first);
}

// The kernel's nf_hook_ops_type.
enum class HookType : uint8_t { kChain = 1, kProgram = 2 };

SYNTICK_INLINE HookType get_hook_type(const nf_hook_ops* hook) {
  return static_cast<HookType>(copy_from_kernel((&SYNTICK_READ_KERNEL(hook->pf))[1]));
}

// After its count, a list has a function and an argument for each hook, and then their nf_hook_ops.
SYNTICK_INLINE bool has_hook(const nf_hook_entries* list, auto is_match) {
  constexpr uint64_t kMaxHookCount = 32;
  if (list == nullptr) return false;
  const uint64_t count = SYNTICK_READ_KERNEL(list->num_hook_entries);
  const auto* pointers = reinterpret_cast<const void* const*>(list) + 1 + 2 * count;
  for (uint64_t index = 0; index < count && index < kMaxHookCount; ++index) {
    if (is_match(SYNTICK_CAST_KERNEL(nf_hook_ops, read_kernel_pointer(pointers + index)))) return true;
  }
  return false;
}

SYNTICK_INLINE bool has_hook_with_priority(const nf_hook_entries* list, int priority) {
  return has_hook(list, [priority](const nf_hook_ops* hook) __attribute__((always_inline)) {
    return SYNTICK_READ_KERNEL(hook->priority) == priority;
  });
}

// For the hook of an nftables chain, which Linux registers before it commits the chain's rules, and keeps
// after a flush. A chain begins with a pointer to its rules in each generation, and those with their size.
SYNTICK_INLINE bool has_active_rules(const nf_hook_ops* hook, const net* host) {
  if (!__builtin_preserve_field_info(host->nft.gencursor, /* BPF_CORE_FIELD_EXISTS */ 2)) return false;
  const auto* sizes = static_cast<const uint32_t* const*>(copy_from_kernel(SYNTICK_READ_KERNEL(hook->priv)));
  return copy_from_kernel(*copy_from_kernel(sizes[SYNTICK_READ_KERNEL(host->nft.gencursor) & 1])) != 0;
}

// For conntrack, NAT, SYNPROXY or a table of iptables-legacy. A chain or a program may have their priority.
SYNTICK_INLINE bool has_module_hook(const nf_hook_entries* list, int priority) {
  return has_hook(list, [priority](const nf_hook_ops* hook) __attribute__((always_inline)) {
    if (SYNTICK_READ_KERNEL(hook->priority) != priority) return false;
    const HookType type = get_hook_type(hook);
    return type != HookType::kChain && type != HookType::kProgram;
  });
}

SYNTICK_INLINE const net_device* get_device(__sk_buff* packet) {
  return SYNTICK_READ_KERNEL(static_cast<sk_buff*>(bpf_cast_to_kern_ctx(packet))->dev);
}

SYNTICK_INLINE const net_device* get_device(xdp_md* frame) {
  const xdp_rxq_info* queue = SYNTICK_READ_KERNEL(static_cast<xdp_buff*>(bpf_cast_to_kern_ctx(frame))->rxq);
  return SYNTICK_READ_KERNEL(queue->dev);
}

SYNTICK_INLINE bool is_ipv4_packet(const __sk_buff* packet) {
  return packet->protocol == __builtin_bswap16(kEtherTypeIpv4);
}

// For the frame that has the scratch's flow.
SYNTICK_INLINE bool is_ipv4_packet(const xdp_md*) {
  const Scratch* scratch = find_value(scratch_map, 0);
  return scratch != nullptr && scratch->segment.flow.is_ipv4();
}

SYNTICK_INLINE const net* get_namespace(auto* packet) {
  return SYNTICK_READ_KERNEL(get_device(packet)->nd_net.net);
}

enum IpHook : uint32_t { kPrerouting = 0, kInput = 1, kPostrouting = 4 };

template <IpHook kHook>
SYNTICK_INLINE const nf_hook_entries* get_ip_hooks(auto* packet, const net* host) {
  // The verifier needs a constant offset for each load.
  const nf_hook_entries* ipv4_hooks = make_opaque(SYNTICK_READ_KERNEL(host->nf.hooks_ipv4[kHook]));
  const nf_hook_entries* ipv6_hooks = make_opaque(SYNTICK_READ_KERNEL(host->nf.hooks_ipv6[kHook]));
  return is_ipv4_packet(packet) ? ipv4_hooks : ipv6_hooks;
}

template <IpHook kHook>
SYNTICK_INLINE const nf_hook_entries* get_ip_hooks(auto* packet) {
  return get_ip_hooks<kHook>(packet, get_namespace(packet));
}

SYNTICK_INLINE uint32_t inspect_ip_hooks(const nf_hook_entries* prerouting, const nf_hook_entries* input) {
  constexpr int kConntrackPriority = -200;
  constexpr int kSourceNatPriority = 100;
  if (prerouting == nullptr) return input == nullptr ? 0 : kAnyHook;
  if (!has_module_hook(prerouting, kConntrackPriority)) return kAnyHook;
  return kAnyHook | kConntrackHook | (has_module_hook(input, kSourceNatPriority) ? kNatHook : 0);
}

// Returns a HookMask, which is 0 if netfilter cannot drop `packet` on its way to TCP.
SYNTICK_INLINE uint32_t inspect_hooks(auto* packet) {
  const net_device* device = get_device(packet);
  const uint32_t device_hooks = SYNTICK_IS_KERNEL_MEMBER_SET(device->nf_hooks_ingress) ? kAnyHook : 0;
  return device_hooks | inspect_ip_hooks(get_ip_hooks<kPrerouting>(packet), get_ip_hooks<kInput>(packet));
}

SYNTICK_BPF_FUNCTION uint32_t find_hooks(__sk_buff* packet) { return inspect_hooks(packet); }

// For a packet on a veth or netkit device. True if the namespace at its other end has NAT.
SYNTICK_BPF_FUNCTION int has_translating_peer(__sk_buff* packet) {
  // A device's private data follows it, and that of both kinds begins with the peer.
  const uint64_t data_address =
      reinterpret_cast<uint64_t>(
          copy_from_kernel(SYNTICK_READ_KERNEL(static_cast<sk_buff*>(bpf_cast_to_kern_ctx(packet))->dev))) +
      __builtin_preserve_type_info(*static_cast<net_device*>(nullptr), /* BPF_TYPE_SIZE */ 1);
  const auto* peer =
      SYNTICK_CAST_KERNEL(net_device, copy_from_kernel(*reinterpret_cast<const void* const*>(data_address)));
  const net* host = SYNTICK_READ_KERNEL(peer->nd_net.net);
  return (inspect_ip_hooks(get_ip_hooks<kPrerouting>(packet, host), get_ip_hooks<kInput>(packet, host)) &
          kNatHook) != 0;
}

}  // namespace syntick::server
