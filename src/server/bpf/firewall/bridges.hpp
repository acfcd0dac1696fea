// Finds the bridge port on which a frame has arrived. A reconstructed SYN must enter there to meet the rules
// of the bridge family, which precede the bridge's tc hook.
#pragma once

#include "server/bpf/kernel/hooks.hpp"
#include "server/bpf/packet/context.hpp"

struct rtnl_link_ops {
  const char* kind;
};
struct net_device___bridges {
  int ifindex;
  const struct rtnl_link_ops* rtnl_link_ops;
  nf_hook_entries* nf_hooks_ingress;  // depends on the kernel's configuration
  const struct bpf_mprog_entry* tcx_ingress;
};
struct net___bridges {
  struct {
    nf_hook_entries* hooks_bridge[5];  // depends on the kernel's configuration
  } nf;
};
struct skb_ext {
  uint8_t offset[1];  // of each extension, in units of 8 bytes; br_netfilter's is the first
};
struct sk_buff___bridges {
  skb_ext* extensions;
};
struct nf_bridge_info {
  int physinif;
};
struct net_bridge_vlan_group {
  uint16_t pvid;
};
struct net_bridge {
  struct {
  } port_list;
  hlist_head fdb_list;
  unsigned long ageing_time;
  unsigned long options;
  net_bridge_vlan_group* vlgrp;  // depends on the kernel's configuration
  uint16_t vlan_proto;           // the same
};
struct net_bridge_port {
  net_device___bridges* dev;
  struct {
  } list;
  unsigned long flags;
  uint8_t state;
};
struct net_bridge_fdb_entry {
  net_bridge_port* dst;
  struct {
    struct {
    } addr;
    uint16_t vlan_id;
  } key;
  hlist_node fdb_node;
};

namespace syntick::server {

// The hook of a chain or a table has an argument, unlike those of br_netfilter.
SYNTICK_INLINE bool has_rule_hook(const nf_hook_entries* list) {
  constexpr uint64_t kMaxHookCount = 4;
  if (list == nullptr) return false;
  const uint64_t count = SYNTICK_READ_KERNEL(list->num_hook_entries);
  for (uint64_t index = 0; index < count && index < kMaxHookCount; ++index) {
    if (read_kernel_pointer(reinterpret_cast<const void* const*>(list) + 2 + 2 * index) != nullptr)
      return true;
  }
  return false;
}

SYNTICK_INLINE bool has_bridge_family_rules(__sk_buff* packet) {
  const auto* host = reinterpret_cast<const net___bridges*>(get_namespace(packet));
  return __builtin_preserve_field_info(host->nf.hooks_bridge, /* BPF_CORE_FIELD_EXISTS */ 2) &&
         (has_rule_hook(SYNTICK_READ_KERNEL(host->nf.hooks_bridge[kPrerouting])) ||
          has_rule_hook(SYNTICK_READ_KERNEL(host->nf.hooks_bridge[kInput])));
}

// True if `packet` is on a bridge, and its port may matter: to the bridge family, an ingress chain or
// `physdev`.
SYNTICK_BPF_FUNCTION int has_bridge_rules(__sk_buff* packet) {
  constexpr uint32_t kBridgeKindPrefix = __builtin_bswap32(0x6272'6964);  // "brid"
  const Settings* configuration = find_value(settings, 0);
  if (configuration == nullptr || ((configuration->self_test.rule_kinds & (kIngressRule | kPortRule)) == 0 &&
                                   !has_bridge_family_rules(packet))) {
    return false;
  }
  const auto* device = reinterpret_cast<const net_device___bridges*>(get_device(packet));
  const rtnl_link_ops* operations = copy_from_kernel(SYNTICK_READ_KERNEL(device->rtnl_link_ops));
  const char* kind = copy_from_kernel(SYNTICK_READ_KERNEL(operations->kind));
  return copy_from_kernel(*reinterpret_cast<const uint32_t*>(kind)) == kBridgeKindPrefix;
}

// Returns the index of the port on which `packet` has arrived, or 0 unless br_netfilter has noted it.
SYNTICK_BPF_FUNCTION uint32_t read_arrival_port(__sk_buff* packet) {
  const nf_bridge_info* information = nullptr;
  if (!__builtin_preserve_field_info(information->physinif, /* BPF_CORE_FIELD_EXISTS */ 2) ||
      !has_passed_bridge_netfilter(packet))
    return 0;
  const auto* buffer = static_cast<sk_buff___bridges*>(bpf_cast_to_kern_ctx(packet));
  const skb_ext* extensions = copy_from_kernel(SYNTICK_READ_KERNEL(buffer->extensions));
  const uint64_t offset = copy_from_kernel(SYNTICK_READ_KERNEL(extensions->offset[0]));
  information = reinterpret_cast<const nf_bridge_info*>(reinterpret_cast<uint64_t>(extensions) + 8 * offset);
  return copy_from_kernel(SYNTICK_READ_KERNEL(information->physinif));
}

// Added to a port's index.
inline constexpr uint32_t kIngressChainFlag = 1U << 31;
inline constexpr uint32_t kNonLearningPortFlag = 1U << 30;  // the packet may have come through another one
inline constexpr uint32_t kClassifierFlag = 1U << 29;  // tc runs at its ingress, and may redirect to a shaper
inline constexpr uint32_t kPortIndexMask = kClassifierFlag - 1;

SYNTICK_INLINE uint32_t get_port_index(const net_bridge_port* port) {
  const net_device___bridges* device = copy_from_kernel(SYNTICK_READ_KERNEL(port->dev));
  const bool has_chain =
      __builtin_preserve_field_info(device->nf_hooks_ingress, /* BPF_CORE_FIELD_EXISTS */ 2) &&
      copy_from_kernel(SYNTICK_READ_KERNEL(device->nf_hooks_ingress)) != nullptr;
  const bool has_classifier = copy_from_kernel(SYNTICK_READ_KERNEL(device->tcx_ingress)) != nullptr;
  return copy_from_kernel(SYNTICK_READ_KERNEL(device->ifindex)) | (has_chain ? kIngressChainFlag : 0) |
         (has_classifier ? kClassifierFlag : 0);
}

// Returns the index of the entry's port if it is for `source` in the bridge's own VLAN, and tags `packet` for
// that. Otherwise 0.
SYNTICK_BPF_FUNCTION uint32_t match_bridge_entry(__sk_buff* packet, uint64_t bridge_address,
                                                 uint64_t entry_address, uint64_t source) {
  const auto* bridge = reinterpret_cast<const net_bridge*>(bridge_address);
  const auto* entry = reinterpret_cast<const net_bridge_fdb_entry*>(entry_address);
  if (!__builtin_preserve_field_info(entry->dst, /* BPF_CORE_FIELD_EXISTS */ 2)) return 0;
  uint64_t address = 0;
  call_helper<BPF_FUNC_probe_read_kernel>(&address, kMacAddressSize, &SYNTICK_READ_KERNEL(entry->key.addr));
  if (address != source) return 0;
  if (const uint16_t vlan_id = copy_from_kernel(SYNTICK_READ_KERNEL(entry->key.vlan_id));
      vlan_id != 0 && __builtin_preserve_field_info(bridge->vlgrp, /* BPF_CORE_FIELD_EXISTS */ 2)) {
    const net_bridge_vlan_group* group = copy_from_kernel(SYNTICK_READ_KERNEL(bridge->vlgrp));
    if (vlan_id != copy_from_kernel(SYNTICK_READ_KERNEL(group->pvid))) return 0;
    call_helper<BPF_FUNC_skb_vlan_push>(packet, copy_from_kernel(SYNTICK_READ_KERNEL(bridge->vlan_proto)),
                                        vlan_id);
  }
  return get_port_index(copy_from_kernel(SYNTICK_READ_KERNEL(entry->dst)));
}

inline constexpr uint32_t kBridgeBlockSize = 512;  // keeps the loops short for the verifier

// match_bridge_entry() for the entries that follow `node`, which it advances. That is 0 at the list's end.
SYNTICK_BPF_FUNCTION uint32_t search_bridge_block(__sk_buff* packet, uint64_t bridge_address, uint64_t* node,
                                                  uint64_t source) {
  const net_bridge_fdb_entry* const no_entry = nullptr;
  // The types are missing unless the bridge module is loaded.
  if (node == nullptr || !__builtin_preserve_field_info(no_entry->fdb_node, /* BPF_CORE_FIELD_EXISTS */ 2))
    return 0;
  for (uint32_t count = 0; count < kBridgeBlockSize; ++count) {
    *node = copy_from_kernel(*reinterpret_cast<const uint64_t*>(*node));  // `first` or `next`
    if (*node == 0) break;
    const uint64_t entry =
        *node - __builtin_preserve_field_info(no_entry->fdb_node, /* BPF_CORE_FIELD_BYTE_OFFSET */ 0);
    if (const uint32_t port_index = match_bridge_entry(packet, bridge_address, entry, source))
      return port_index;
  }
  return 0;
}

// For a `node` of a bridge's port list. Returns the port's index if it forwards and has no flag of
// `learning_mask`, or 0, as also for `skipped_index`, and for any other than a nonzero `required_index`.
// Inlined, it would be verified for each of the 1,024 ports.
SYNTICK_BPF_FUNCTION uint32_t match_non_learning_port(uint64_t node, uint64_t learning_mask,
                                                      uint32_t skipped_index, uint32_t required_index) {
  constexpr uint8_t kForwardingState = 3;
  const net_bridge_port* port = nullptr;
  if (!__builtin_preserve_field_info(port->list, /* BPF_CORE_FIELD_EXISTS */ 2)) return 0;
  port = reinterpret_cast<const net_bridge_port*>(
      node - __builtin_preserve_field_info(port->list, /* BPF_CORE_FIELD_BYTE_OFFSET */ 0));
  const bool is_match = (copy_from_kernel(SYNTICK_READ_KERNEL(port->flags)) & learning_mask) == 0 &&
                        copy_from_kernel(SYNTICK_READ_KERNEL(port->state)) == kForwardingState;
  const uint32_t port_index = is_match ? get_port_index(port) : 0;
  if (required_index != 0 && (port_index & kPortIndexMask) != required_index) return 0;
  return port_index == skipped_index ? 0 : port_index;
}

// Returns the index of the bridge's oldest port that match_non_learning_port() accepts, or 0.
SYNTICK_BPF_FUNCTION uint32_t find_non_learning_port(uint64_t bridge_address, uint32_t skipped_index,
                                                     uint32_t required_index) {
  constexpr uint32_t kMaxPortCount = 1024;
  constexpr uint64_t kLearningFlag = 1 << 5;
  const auto* bridge = reinterpret_cast<const net_bridge*>(bridge_address);
  const net_bridge_port* port = nullptr;
  if (!__builtin_preserve_field_info(port->list, /* BPF_CORE_FIELD_EXISTS */ 2)) return 0;
  const auto head = reinterpret_cast<uint64_t>(&SYNTICK_READ_KERNEL(bridge->port_list));
  // With an ageing time of 0, no port learns.
  const uint64_t learning_mask = make_opaque<uint64_t>(
      copy_from_kernel(SYNTICK_READ_KERNEL(bridge->ageing_time)) == 0 ? 0 : kLearningFlag);
  uint64_t node = head;
  for (uint32_t count = 0; count < kMaxPortCount; ++count) {
    node = copy_from_kernel(reinterpret_cast<const uint64_t*>(node)[1]);  // `prev`
    if (node == head) break;
    if (const uint32_t port_index =
            match_non_learning_port(node, learning_mask, skipped_index, required_index))
      return port_index;
  }
  return 0;
}

// For a packet on a bridge. Prepares it for the port on which the bridge has learned its source, or else for
// one that learns none, preferably `arrival_index`. Returns that port's index, or 0.
SYNTICK_BPF_FUNCTION uint32_t find_bridge_port(__sk_buff* packet, uint32_t arrival_index) {
  constexpr uint64_t kVlanFilteringOption = 1;
  uint64_t source = 0;
  call_helper<BPF_FUNC_skb_load_bytes>(packet, kMacAddressSize, &source, kMacAddressSize);
  // A device's private data follows it.
  const uint64_t bridge_address =
      reinterpret_cast<uint64_t>(
          copy_from_kernel(SYNTICK_READ_KERNEL(static_cast<sk_buff*>(bpf_cast_to_kern_ctx(packet))->dev))) +
      __builtin_preserve_type_info(*static_cast<net_device*>(nullptr), /* BPF_TYPE_SIZE */ 1);
  const auto* bridge = reinterpret_cast<const net_bridge*>(bridge_address);
  if (!__builtin_preserve_field_info(bridge->fdb_list, /* BPF_CORE_FIELD_EXISTS */ 2)) return 0;
  auto node = reinterpret_cast<uint64_t>(&SYNTICK_READ_KERNEL(bridge->fdb_list));
  for (uint32_t count = 0; count < kBridgeBlockSize && node != 0; ++count) {
    if (const uint32_t port_index = search_bridge_block(packet, bridge_address, &node, source))
      return port_index;
  }
  // With VLAN filtering, that port may need a tag, which only an address's entry tells.
  if (arrival_index != 0 &&
      (copy_from_kernel(SYNTICK_READ_KERNEL(bridge->options)) & kVlanFilteringOption) == 0) {
    if (const uint32_t port_index = find_non_learning_port(bridge_address, 0, arrival_index))
      return port_index;
  }
  const uint32_t port_index = find_non_learning_port(bridge_address, 0, 0);
  return find_non_learning_port(bridge_address, port_index, 0) == 0 ? port_index
                                                                    : port_index | kNonLearningPortFlag;
}

// True if a rule of the IP layer may ask for the port, which only a packet that has come through it can tell.
SYNTICK_INLINE bool has_port_rule() {
  const Settings* configuration = find_value(settings, 0);
  return configuration != nullptr && (configuration->self_test.rule_kinds & kPortRule) != 0;
}

inline constexpr uint32_t kPortWithoutRules = UINT32_MAX;

// As find_bridge_port(), but returns kPortWithoutRules if the way through the port leads past no rule. Its
// traffic shaper would only delay a SYN.
SYNTICK_BPF_FUNCTION uint32_t select_bridge_port(__sk_buff* packet, uint32_t arrival_index) {
  const uint32_t port_index = find_bridge_port(packet, arrival_index);
  // `physdev` would apply another port's bans to a client whose port is a guess.
  if (port_index == 0 || (port_index & kIngressChainFlag) != 0 ||
      ((port_index & kNonLearningPortFlag) == 0 && has_port_rule()) || has_bridge_family_rules(packet))
    return port_index;
  if (packet->vlan_present) call_helper<BPF_FUNC_skb_vlan_pop>(packet);
  return kPortWithoutRules;
}

}  // namespace syntick::server
