// Finds the rules that a client's SYN meets before the steering program, and a reconstructed one would skip.
// It reads the kernel's hook lists, so it needs no process and misses no new chain.
#pragma once

#include "server/bpf/kernel/hooks.hpp"

namespace syntick::server {

// A depth-first search of the devices below the interface. The stack has no room for it.
struct DeviceSearch {
  static constexpr uint32_t kMaxDepth = 8;  // the kernel's MAX_NEST_DEV

  uint64_t list_heads[kMaxDepth];
  uint64_t list_nodes[kMaxDepth];
  uint64_t depth;
  uint64_t syn_jiffies;  // when a SYN last caused a search
  uint32_t obstacles;
  bool has_bridge;
};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, DeviceSearch, 1> device_search{};

// The hook of a chain or a table has an argument, unlike those of br_netfilter.
SYNTICK_BPF_FUNCTION int has_bridge_chain(uint64_t namespace_address) {
  const auto* host = SYNTICK_CAST_KERNEL(net, reinterpret_cast<const void*>(namespace_address));
  const auto has_argument = [](const nf_hook_ops* hook) __attribute__((always_inline)) {
    return copy_from_kernel(SYNTICK_READ_KERNEL(hook->priv)) != nullptr;
  };
  return __builtin_preserve_field_info(host->nf.hooks_bridge, /* BPF_CORE_FIELD_EXISTS */ 2) &&
         (has_hook(SYNTICK_READ_KERNEL(host->nf.hooks_bridge[kPrerouting]), has_argument) ||
          has_hook(SYNTICK_READ_KERNEL(host->nf.hooks_bridge[kInput]), has_argument));
}

// A flowtable has an ingress hook too, but no rules.
SYNTICK_BPF_FUNCTION int has_ingress_chain(uint64_t device_address) {
  const auto* device = SYNTICK_CAST_KERNEL(net_device, reinterpret_cast<const void*>(device_address));
  return __builtin_preserve_field_info(device->nf_hooks_ingress, /* BPF_CORE_FIELD_EXISTS */ 2) &&
         has_hook(SYNTICK_READ_KERNEL(device->nf_hooks_ingress),
                  [](const nf_hook_ops* hook)
                      __attribute__((always_inline)) { return get_hook_type(hook) == HookType::kChain; });
}

// False if the only hooks are the observers and br_netfilter's own.
SYNTICK_BPF_FUNCTION int has_ip_rules(__sk_buff* packet) {
  const auto is_rule = [](const nf_hook_ops* hook) __attribute__((always_inline)) {
    return SYNTICK_READ_KERNEL(hook->priority) != INT32_MIN && get_hook_type(hook) != HookType::kProgram;
  };
  return has_hook(get_ip_hooks<kPrerouting>(packet), is_rule) ||
         has_hook(get_ip_hooks<kInput>(packet), is_rule);
}

// Notes a bridge, and pushes the list of the devices below `device_address`.
SYNTICK_BPF_FUNCTION int enter_device(uint64_t device_address) {
  // The first four letters of a kind. The lower devices of a tunnel see only its outer packets.
  constexpr uint32_t kBridge = __builtin_bswap32(0x6272'6964);
  constexpr uint32_t kVxlan = __builtin_bswap32(0x7678'6c61);
  constexpr uint32_t kMacsec = __builtin_bswap32(0x6d61'6373);
  DeviceSearch& search = get_singleton(device_search);
  const auto* device = reinterpret_cast<const net_device*>(device_address);
  const list_head& devices = SYNTICK_READ_KERNEL(device->adj_list.lower);
  if (copy_from_kernel(devices.next) == &devices) [[likely]]
    return 0;
  const rtnl_link_ops* operations = copy_from_kernel(SYNTICK_READ_KERNEL(device->rtnl_link_ops));
  const char* name = copy_from_kernel(SYNTICK_READ_KERNEL(operations->kind));
  const uint32_t kind = copy_from_kernel(*reinterpret_cast<const uint32_t*>(name));
  if (kind == kBridge) {
    search.has_bridge = true;
    const net* host =
        copy_from_kernel(SYNTICK_READ_KERNEL(reinterpret_cast<const net_device*>(device)->nd_net.net));
    if (has_bridge_chain(reinterpret_cast<uint64_t>(host))) search.obstacles |= kBridgeChain;
  }
  const uint64_t depth = make_opaque(search.depth);
  if (kind == kVxlan || kind == kMacsec || depth >= DeviceSearch::kMaxDepth) return 0;
  search.list_heads[depth] = search.list_nodes[depth] = reinterpret_cast<uint64_t>(&devices);
  search.depth = depth + 1;
  return 0;
}

// Returns false at the end of the search.
SYNTICK_BPF_FUNCTION int visit_next_device() {
  DeviceSearch& search = get_singleton(device_search);
  const uint64_t index = make_opaque(search.depth - 1);
  if (index >= DeviceSearch::kMaxDepth) return false;
  const uint64_t node = copy_from_kernel(*reinterpret_cast<const uint64_t*>(search.list_nodes[index]));
  if (node == search.list_heads[index] || node == 0) {
    search.depth = index;
    return true;
  }
  search.list_nodes[index] = node;
  const netdev_adjacent* link = nullptr;
  link = reinterpret_cast<const netdev_adjacent*>(
      node - __builtin_preserve_field_info(link->list, /* BPF_CORE_FIELD_BYTE_OFFSET */ 0));
  const auto device_address = reinterpret_cast<uint64_t>(copy_from_kernel(SYNTICK_READ_KERNEL(link->dev)));
  if (has_ingress_chain(device_address)) search.obstacles |= kLowerIngressChain;
  enter_device(device_address);
  return true;
}

// Records the obstacles for the current packet's service, and returns their mask.
SYNTICK_BPF_FUNCTION uint32_t find_host_obstacles(__sk_buff* packet) {
  constexpr uint32_t kMaxStepCount = 2048;     // twice the ports of a bridge
  constexpr uint8_t kBridgeExtensionMask = 1;  // SKB_EXT_BRIDGE_NF is the first extension
  DeviceSearch& search = get_singleton(device_search);
  search.depth = search.obstacles = search.has_bridge = 0;
  const auto* buffer = static_cast<sk_buff*>(bpf_cast_to_kern_ctx(packet));
  enter_device(reinterpret_cast<uint64_t>(copy_from_kernel(SYNTICK_READ_KERNEL(buffer->dev))));
  for (uint32_t count = 0; count < kMaxStepCount && visit_next_device();) ++count;
  const Context context;
  // Only a packet from the wire shows that it has passed br_netfilter.
  if (search.has_bridge &&
      ((SYNTICK_READ_KERNEL(buffer->active_extensions) & kBridgeExtensionMask) != 0 ||
       (context.scratch->is_self_test && context.configuration->self_test.has_bridge_netfilter)) &&
      has_ip_rules(packet)) {
    search.obstacles |= kBridgeNetfilter;
  }
  context.get_observations().add_obstacles(context.scratch->segment.flow.source, search.obstacles);
  return search.obstacles;
}

// For a SYN, which must get no cookie that its completion would be refused. A flood costs one search a tick.
SYNTICK_INLINE void sample_host_obstacles(__sk_buff* packet) {
  DeviceSearch& search = get_singleton(device_search);
  const uint64_t jiffies = call_helper<BPF_FUNC_jiffies64, uint64_t>();
  if (search.syn_jiffies == jiffies) return;
  if (find_host_obstacles(packet) == 0) search.syn_jiffies = jiffies;
}

}  // namespace syntick::server
