// Reads and adjusts netfilter's connection-tracking entries.
#pragma once

#include <linux/netfilter/nf_conntrack_common.h>

#include "server/bpf/sockets.hpp"

struct nf_conn {
  unsigned long status;
};
struct bpf_ct_opts {
  int32_t netns_id;
  int32_t error;
  uint8_t l4proto;
  uint8_t dir;
  uint8_t reserved[2];
};

extern "C" {
__attribute__((section(".ksyms"))) nf_conn* bpf_skb_ct_lookup(__sk_buff* packet, bpf_sock_tuple* tuple,
                                                              uint32_t tuple_size, bpf_ct_opts* options,
                                                              uint32_t options_size);
__attribute__((section(".ksyms"))) int bpf_ct_change_timeout(nf_conn* entry, uint32_t timeout_ms);
__attribute__((section(".ksyms"))) int bpf_ct_change_status(nf_conn* entry, uint32_t status);
__attribute__((section(".ksyms"))) void bpf_ct_release(nf_conn* entry);
}

namespace syntick::server {

// Returns `use_entry(entry)` for the current packet's entry, or false if it has none.
SYNTICK_INLINE bool with_tracked_flow(__sk_buff* packet, auto use_entry) {
  const Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr) return false;
  bpf_ct_opts options{BPF_F_CURRENT_NETNS, 0, kProtocolTcp, 0, {}};
  nf_conn* entry = with_tuple(
      scratch->segment.flow, [&](bpf_sock_tuple* tuple, uint32_t tuple_size) __attribute__((always_inline)) {
        return bpf_skb_ct_lookup(packet, tuple, tuple_size, &options, sizeof(options));
      });
  if (entry == nullptr) return false;
  const bool result = use_entry(entry);
  bpf_ct_release(entry);
  return result;
}

// An entry from an earlier handshake or connection on the tuple would mark a completion invalid. Without it,
// the firewall judges the completion as a new connection.
SYNTICK_BPF_FUNCTION int expire_tracked_flow(__sk_buff* packet) {
  return with_tracked_flow(packet, [](nf_conn* entry) __attribute__((always_inline)) {
    return bpf_ct_change_timeout(entry, 0) == 0;
  });
}

// Netfilter saw no SYN-ACK, so until the server's first segment it would take each of the client's for a new
// connection, and charge it to the firewall's limits on those.
SYNTICK_BPF_FUNCTION int mark_flow_replied(__sk_buff* packet) {
  return with_tracked_flow(packet, [](nf_conn* entry) __attribute__((always_inline)) {
    return bpf_ct_change_status(entry, SYNTICK_READ_KERNEL(entry->status) | IPS_SEEN_REPLY) == 0;
  });
}

// True if netfilter sends the flow elsewhere, so that it has no socket under the service's address.
SYNTICK_BPF_FUNCTION int is_translated_flow(__sk_buff* packet) {
  return with_tracked_flow(packet, [](nf_conn* entry) __attribute__((always_inline)) {
    return (SYNTICK_READ_KERNEL(entry->status) & IPS_NAT_MASK) != 0;
  });
}

}  // namespace syntick::server
