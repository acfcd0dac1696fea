// Finds out whether netfilter has anything to do with a packet.
#pragma once

#include "server/bpf/sockets.hpp"

struct nf_hook_entries {};
struct net {
  struct {
    nf_hook_entries* hooks_ipv4[5];
    nf_hook_entries* hooks_ipv6[5];
  } nf;
};
struct net_device {
  struct {
    struct net* net;
  } nd_net;
};
struct sk_buff {
  net_device* dev;
};

extern "C" __attribute__((section(".ksyms"))) void* bpf_cast_to_kern_ctx(void* context);

namespace syntick::server {

// False if netfilter cannot drop `packet` on its way to TCP.
SYNTICK_BPF_FUNCTION int has_input_hooks(__sk_buff* packet, int is_ipv4) {
  const net_device* device = SYNTICK_READ_KERNEL(static_cast<sk_buff*>(bpf_cast_to_kern_ctx(packet))->dev);
  const net* host = SYNTICK_READ_KERNEL(device->nd_net.net);
  // The hooks PREROUTING and INPUT.
  const bool has_ipv4 =
      SYNTICK_READ_KERNEL(host->nf.hooks_ipv4[0]) || SYNTICK_READ_KERNEL(host->nf.hooks_ipv4[1]);
  const bool has_ipv6 =
      SYNTICK_READ_KERNEL(host->nf.hooks_ipv6[0]) || SYNTICK_READ_KERNEL(host->nf.hooks_ipv6[1]);
  return is_ipv4 ? has_ipv4 : has_ipv6;
}

}  // namespace syntick::server
