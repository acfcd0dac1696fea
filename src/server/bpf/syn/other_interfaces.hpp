// Tells whether a packet can reach TCP without passing the steering program.
#pragma once

#include "server/bpf/kernel/bit_fields.hpp"
#include "server/bpf/kernel/sockets.hpp"

struct list_head___interfaces {
  list_head___interfaces* next;
};
struct net___interfaces {
  list_head___interfaces dev_base_head;
};
struct rtnl_link_ops___interfaces {
  const char* kind;
};
struct net_device___interfaces {
  list_head___interfaces dev_list;
  struct {
    net___interfaces* net;
  } nd_net;
  int ifindex;
  uint32_t flags;
  char name[16];
  rtnl_link_ops___interfaces* rtnl_link_ops;
  uint64_t priv_flags : 32;
};
struct sk_buff___interfaces {
  net_device___interfaces* dev;
};

namespace syntick::server {

// `text` is in the kernel's memory. `prefix` has at most 8 characters.
template <size_t kSize>
SYNTICK_INLINE bool has_prefix(const char* text, const char (&prefix)[kSize]) {
  uint64_t actual = 0;
  uint64_t expected = 0;
  call_helper<BPF_FUNC_probe_read_kernel>(&actual, kSize - 1, text);
  __builtin_memcpy(&expected, prefix, kSize - 1);
  return actual == expected;
}

// False if the device receives nothing, or hands its packets to another one.
SYNTICK_BPF_FUNCTION int can_deliver_packets(uint64_t device_address) {
  constexpr uint32_t kUpFlag = 0x1;
  constexpr uint32_t kLoopbackFlag = 0x8;
  constexpr uint32_t kBondMemberFlag = 0x800;
  constexpr uint32_t kBridgePortPrivateFlag = 1 << 9;
  const auto* device = reinterpret_cast<const net_device___interfaces*>(device_address);
  const uint32_t flags = copy_from_kernel(SYNTICK_READ_KERNEL(device->flags));
  if ((flags & (kUpFlag | kLoopbackFlag | kBondMemberFlag)) != kUpFlag ||
      (SYNTICK_READ_BIT_FIELD(device, priv_flags) & kBridgePortPrivateFlag) != 0 ||
      has_prefix(SYNTICK_READ_KERNEL(device->name), "syntick")) {  // see server/loader/injector.hpp
    return false;
  }
  const auto* operations = copy_from_kernel(SYNTICK_READ_KERNEL(device->rtnl_link_ops));
  return operations == nullptr ||
         !has_prefix(copy_from_kernel(SYNTICK_READ_KERNEL(operations->kind)), "dummy");
}

// True if the network namespace has such a device besides the service interface, or too many to examine.
SYNTICK_BPF_FUNCTION int has_other_interface(__sk_buff* packet) {
  constexpr uint32_t kMaxDeviceCount = 64;
  const Settings* configuration = find_value(settings, 0);
  if (configuration == nullptr) return true;
  const auto* buffer = static_cast<const sk_buff___interfaces*>(bpf_cast_to_kern_ctx(packet));
  const net_device___interfaces* device = copy_from_kernel(SYNTICK_READ_KERNEL(buffer->dev));
  const net___interfaces* host = copy_from_kernel(SYNTICK_READ_KERNEL(device->nd_net.net));
  const list_head___interfaces* head = &SYNTICK_READ_KERNEL(host->dev_base_head);
  const uint32_t node_offset = __builtin_preserve_field_info(device->dev_list, /* BYTE_OFFSET */ 0);
  const list_head___interfaces* node = head;
  for (uint32_t count = 0; count < kMaxDeviceCount; ++count) {
    node = copy_from_kernel(SYNTICK_READ_KERNEL(node->next));
    if (node == head) return false;
    const uint64_t address = reinterpret_cast<uint64_t>(node) - node_offset;
    device = reinterpret_cast<const net_device___interfaces*>(address);
    const uint32_t index = copy_from_kernel(SYNTICK_READ_KERNEL(device->ifindex));
    if (index != configuration->interface_index && can_deliver_packets(address)) break;
  }
  return true;
}

}  // namespace syntick::server
