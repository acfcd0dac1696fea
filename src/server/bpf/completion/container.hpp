// Keeps a container's server from admitting a client whose SYN the rules of its host have not seen. Only the
// host's server (forwarding.hpp) shows them the handshake of a filter's cookie.
#pragma once

#include "server/bpf/kernel/conntrack.hpp"
#include "server/bpf/packet/routes.hpp"

namespace syntick::server {

// For a completion with a valid cookie, whose public flow is set. True if the host's NAT has forwarded it as
// the first packet of its connection.
SYNTICK_BPF_FUNCTION int has_skipped_host_rules(__sk_buff* packet) {
  constexpr uint32_t kOptionsSizeWithoutZone = 12;
  const Context context;
  const RouteTable& table = get_singleton(route_table);
  const Scratch& scratch = *context.scratch;
  const Flow& flow = scratch.segment.flow;
  if (!context.configuration->is_in_container || scratch.is_self_test || scratch.public_flow == flow ||
      packet->tc_index == kHostCheckedIndex || !has_translating_peer(packet)) {
    return false;
  }
  bpf_ct_opts options{context.configuration->host_namespace_id, 0, kProtocolTcp, 0, 0, 0};
  nf_conn* entry = with_tuple(
      flow.get_reverse(), [&](bpf_sock_tuple* tuple, uint32_t size) __attribute__((always_inline)) {
        return bpf_skb_ct_lookup(packet, tuple, size, &options, kOptionsSizeWithoutZone);
      });
  // A neighbour's packets need not cross the host's IP layer. Another client's entry is in a zone.
  if (entry == nullptr) return find_route(table, flow.source, flow.is_ipv4()).next_hop.gateway.family != 0;
  const bool has_seen_reply = (SYNTICK_READ_KERNEL(entry->status) & IPS_SEEN_REPLY) != 0;
  bpf_ct_release(entry);
  return !has_seen_reply;
}

}  // namespace syntick::server
