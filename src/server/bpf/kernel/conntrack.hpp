// Reads and adjusts netfilter's connection-tracking entries.
#pragma once

#include <linux/netfilter/nf_conntrack_common.h>
#include <linux/netfilter/nf_conntrack_tcp.h>

#include "bpf/map_layout.hpp"
#include "server/abi/firewall.hpp"
#include "server/bpf/kernel/hooks.hpp"
#include "server/bpf/packet/handshake_flags.hpp"

enum nf_nat_manip_type { NF_NAT_MANIP_SRC, NF_NAT_MANIP_DST };
struct bpf_ct_opts {
  int32_t netns_id;
  int32_t error;
  uint8_t l4proto;
  uint8_t dir;
  uint16_t ct_zone_id;
  uint32_t reserved;
};

extern "C" {
__attribute__((section(".ksyms"))) nf_conn* bpf_skb_ct_lookup(__sk_buff* packet, bpf_sock_tuple* tuple,
                                                              uint32_t tuple_size, bpf_ct_opts* options,
                                                              uint32_t options_size);
__attribute__((section(".ksyms"))) nf_conn* bpf_skb_ct_alloc(__sk_buff* packet, bpf_sock_tuple* tuple,
                                                             uint32_t tuple_size, bpf_ct_opts* options,
                                                             uint32_t options_size);
__attribute__((section(".ksyms"))) void bpf_ct_set_timeout(nf_conn* entry, uint32_t timeout_ms);
__attribute__((section(".ksyms"))) int bpf_ct_set_status(const nf_conn* entry, uint32_t status);
__attribute__((section(".ksyms"))) int bpf_ct_set_nat_info(nf_conn* entry, nf_inet_addr* address, int port,
                                                           nf_nat_manip_type manipulation);
__attribute__((section(".ksyms"))) nf_conn* bpf_ct_insert_entry(nf_conn* entry);
__attribute__((section(".ksyms"))) int bpf_ct_change_timeout(nf_conn* entry, uint32_t timeout_ms);
__attribute__((section(".ksyms"))) int bpf_ct_change_status(nf_conn* entry, uint32_t status);
__attribute__((section(".ksyms"))) void bpf_ct_release(nf_conn* entry);
}

namespace syntick::server {

// What the program has learned about the host's use of conntrack.
struct ConntrackState {
  bool has_translated_flows;  // destination NAT has rewritten a reconstructed SYN
  // Unused. An upgrade inherits the map only with the same members.
  bool has_reversed_entries;
  bool has_failed_open;
  uint16_t last_zone;
  uint16_t zones[8];
  int64_t failed_search_ms[2];
};

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, ConntrackState, 1> conntrack_state{};
SYNTICK_BPF_PERSISTENT(conntrack_state);

// See can_edit_conntrack_entries() in server/loader/netfilter_modules.hpp.
SYNTICK_BPF_SECTION(".rodata.conntrack") const volatile bool kCanEditEntries = true;

// Calls bpf_skb_ct_lookup() or bpf_skb_ct_alloc().
template <auto kFunction>
SYNTICK_INLINE nf_conn* acquire_entry(__sk_buff* packet, const Flow& flow, uint16_t zone,
                                      bpf_ct_opts& options) {
  constexpr uint32_t kSizeWithoutZone = 12;  // the only one before Linux 6.11
  options = {BPF_F_CURRENT_NETNS, 0, kProtocolTcp, 0, zone, 0};
  return with_tuple(flow, [&](bpf_sock_tuple* tuple, uint32_t tuple_size) __attribute__((always_inline)) {
    return kFunction(packet, tuple, tuple_size, &options, zone == 0 ? kSizeWithoutZone : sizeof(options));
  });
}

SYNTICK_INLINE Address load_address(const volatile nf_inet_addr& source, bool is_ipv4) {
  const Address address{{source.all[0], source.all[1], source.all[2], source.all[3]}};
  return is_ipv4 ? Address{{0, 0, Address::kIpv4Marker, address.words[0]}} : address;
}

SYNTICK_INLINE void set_translation(nf_conn* entry, const Address& address, uint16_t port,
                                    nf_nat_manip_type manipulation) {
  nf_inet_addr target;
  __builtin_memcpy(target.all, address.words, sizeof(target));
  if (address.is_ipv4()) target.all[0] = address.words[3];
  bpf_ct_set_nat_info(entry, &target, port, manipulation);
}

enum EntryAction : uint32_t {
  kReadEntry,         // into the scratch's `tracked`
  kExpireEntry,       // the next lookup deletes it
  kShortenEntry,      // to kReversedEntryTimeoutMs
  kMarkEntryReplied,  // its packets are no longer NEW
  kFindEstablishedEntry,
};

inline constexpr uint32_t kReversedEntryTimeoutMs = 10'000;  // until its next packet

// Returns false if the current packet has no entry in `zone`.
SYNTICK_BPF_FUNCTION int apply_in_zone(__sk_buff* packet, uint32_t zone, uint32_t action) {
  Scratch& scratch = get_singleton(scratch_map);
  bpf_ct_opts options;
  const Flow& flow = zone == kOpeningZone ? scratch.opening_flow : scratch.segment.flow;
  nf_conn* entry = acquire_entry<bpf_skb_ct_lookup>(packet, flow, zone, options);
  if (entry == nullptr) return false;
  TrackedFlow& tracked = scratch.tracked;
  bool is_found = true;
  if (action == kFindEstablishedEntry) {
    is_found = SYNTICK_READ_KERNEL(entry->proto.tcp.state) == TCP_CONNTRACK_ESTABLISHED;
  } else if (action == kExpireEntry || action == kShortenEntry) {
    bpf_ct_change_timeout(entry, action == kExpireEntry ? 0 : kReversedEntryTimeoutMs);
  } else if (action == kMarkEntryReplied) {
    bpf_ct_change_status(entry, SYNTICK_READ_KERNEL(entry->status) | IPS_SEEN_REPLY);
  } else {
    const uint32_t original_end = SYNTICK_READ_KERNEL(entry->proto.tcp.seen[0].td_end);
    const uint32_t reply_end = SYNTICK_READ_KERNEL(entry->proto.tcp.seen[1].td_end);
    tracked = {.local_flow = scratch.segment.flow,
               .status = static_cast<uint32_t>(SYNTICK_READ_KERNEL(entry->status)),
               .mark = SYNTICK_READ_KERNEL(entry->mark),
               .client_end = options.dir == 0 ? original_end : reply_end,
               .server_end = options.dir == 0 ? reply_end : original_end,
               .tcp_state = SYNTICK_READ_KERNEL(entry->proto.tcp.state),
               .is_reply = options.dir != 0};
    // NAT also rewrites the source port, if two flows would otherwise share a socket.
    const auto set_local_flow = [&](const nf_conntrack_tuple_hash& replies) __attribute__((always_inline)) {
      const bool is_ipv4 = tracked.local_flow.is_ipv4();
      tracked.local_flow = {load_address(SYNTICK_READ_KERNEL(replies.tuple.dst.u3), is_ipv4),
                            load_address(SYNTICK_READ_KERNEL(replies.tuple.src.u3), is_ipv4),
                            __builtin_bswap16(SYNTICK_READ_KERNEL(replies.tuple.dst.u.all)),
                            __builtin_bswap16(SYNTICK_READ_KERNEL(replies.tuple.src.u.all))};
    };
    set_local_flow(const_cast<const nf_conntrack_tuple_hash&>(
        options.dir == 0 ? SYNTICK_READ_KERNEL(entry->tuplehash[1])
                         : SYNTICK_READ_KERNEL(entry->tuplehash[0])));
  }
  bpf_ct_release(entry);
  return is_found;
}

SYNTICK_INLINE void delete_entry(__sk_buff* packet, uint16_t zone) {
  if (apply_in_zone(packet, zone, kExpireEntry)) apply_in_zone(packet, zone, kExpireEntry);
}

SYNTICK_INLINE bool apply_to_entry(__sk_buff* packet, uint32_t action) {
  return apply_in_zone(packet, 0, action);
}

// True for a session that SYNPROXY opened before its rule was removed. Its acknowledgements fit no socket.
SYNTICK_BPF_FUNCTION int is_shifted_flow(__sk_buff* packet) {
  const Scratch& scratch = get_singleton(scratch_map);
  return (find_hooks(packet) & kConntrackHook) != 0 && apply_to_entry(packet, kReadEntry) &&
         (scratch.tracked.status & IPS_SEQ_ADJUST) != 0;
}

// Returns whether the host tracks connections, and the current packet has had no entry until now. Conntrack
// picks the connection up from the next ACK, and calls it established.
SYNTICK_BPF_FUNCTION int insert_missing_entry(__sk_buff* packet) {
  constexpr uint32_t kTimeoutMs = 100;  // until its first packet
  const Scratch& scratch = get_singleton(scratch_map);
  if ((find_hooks(packet) & kConntrackHook) == 0 || apply_to_entry(packet, kReadEntry)) return false;
  bpf_ct_opts options;
  nf_conn* entry = acquire_entry<bpf_skb_ct_alloc>(packet, scratch.segment.flow, 0, options);
  if (entry == nullptr) return false;
  bpf_ct_set_timeout(entry, kTimeoutMs);
  bpf_ct_set_status(entry, IPS_SEEN_REPLY);
  entry = bpf_ct_insert_entry(entry);
  if (entry == nullptr) return false;
  bpf_ct_release(entry);
  return true;
}

// Inserts the entry of the scratch's `opening_flow` into kOpeningZone, with the server as its originator, and
// the destination and the mark of its `tracked`.
SYNTICK_BPF_FUNCTION int insert_reversed_entry(__sk_buff* packet) {
  const Scratch& scratch = get_singleton(scratch_map);
  const TrackedFlow& tracked = scratch.tracked;
  const Flow& flow = scratch.segment.flow;
  delete_entry(packet, kOpeningZone);
  bpf_ct_opts options;
  nf_conn* entry =
      acquire_entry<bpf_skb_ct_alloc>(packet, tracked.local_flow.get_reverse(), kOpeningZone, options);
  if (entry == nullptr) return false;
  bpf_ct_set_timeout(entry, kReversedEntryTimeoutMs);
  bpf_ct_set_status(entry, IPS_SEEN_REPLY);
  if (kCanEditEntries && (tracked.status & IPS_DST_NAT) != 0)
    set_translation(entry, flow.destination, flow.destination_port, NF_NAT_MANIP_SRC);
  entry = bpf_ct_insert_entry(entry);
  if (entry == nullptr) return false;
  if (kCanEditEntries) SYNTICK_READ_KERNEL(entry->mark) = tracked.mark;
  bpf_ct_release(entry);
  return true;
}

SYNTICK_INLINE bool has_connection(__sk_buff* packet, const TrackedFlow& tracked) {
  bpf_sock* socket = find_socket(packet, tracked.local_flow);
  if (socket == nullptr) return false;
  const bool is_listener = socket->state == BPF_TCP_LISTEN;
  release_socket(socket);
  return !is_listener;
}

// True if netfilter sends the flow to a socket that the program has not looked up. False for the entry of a
// reconstructed handshake, whose early segments Linux would reset.
SYNTICK_BPF_FUNCTION int is_translated_flow(__sk_buff* packet) {
  const Scratch& scratch = get_singleton(scratch_map);
  if (!apply_to_entry(packet, kReadEntry)) return false;
  const TrackedFlow& tracked = scratch.tracked;
  if ((tracked.status & IPS_NAT_MASK) == 0) return false;
  if (tracked.is_reply) return true;
  if (has_handshake_flag(kAwaitsOpening)) return has_connection(packet, tracked);
  // Conntrack may have picked a connection up again, after it lost the first entry.
  return (tracked.status & IPS_SEEN_REPLY) != 0 || tracked.tcp_state == TCP_CONNTRACK_ESTABLISHED;
}

// The current packet's flow after this host's destination NAT.
SYNTICK_INLINE const Flow& find_local_flow(__sk_buff* packet, const Scratch& scratch) {
  const ConntrackState* state = find_value(conntrack_state, 0);
  if (state == nullptr || !state->has_translated_flows) [[likely]]
    return scratch.segment.flow;
  return apply_to_entry(packet, kReadEntry) ? scratch.tracked.local_flow : scratch.segment.flow;
}

}  // namespace syntick::server
