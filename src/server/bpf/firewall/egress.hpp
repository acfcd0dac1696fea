// The program that sees the host's replies, and keeps those to reconstructed segments from the client.
#pragma once

#include "bpf/map_layout.hpp"
#include "packet/ethernet.hpp"
#include "server/abi/firewall.hpp"
#include "server/bpf/firewall/syn_ack_rewrite.hpp"
#include "server/bpf/firewall/verdicts.hpp"
#include "server/bpf/kernel/aborts.hpp"
#include "server/bpf/kernel/conntrack.hpp"
#include "server/bpf/kernel/hooks.hpp"
#include "server/bpf/kernel/sockets.hpp"
#include "server/bpf/packet/handshake_flags.hpp"

namespace syntick::server {

SYNTICK_BPF_PERSISTENT(syn_verdicts);
// Tells the egress programs of one service interface from another's.
SYNTICK_BPF_SECTION(SYNTICK_OWNER_SECTION) const volatile uint32_t kServiceInterfaceIndex = 0;
// Nonzero while one of this CPU's reconstructed SYNs may be in netfilter.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, uint32_t, 1> syn_in_flight{};

SYNTICK_INLINE void set_syn_in_flight(bool is_in_flight) {
  if (uint32_t* flag = find_value(syn_in_flight, 0)) *flag = is_in_flight;
}

SYNTICK_BPF_FUNCTION uint64_t hash_handshake(const bpf::Words<Flow>* flow, uint32_t sequence) {
  const Context context;
  return !context || flow == nullptr ? 0 : hash_syn(context.state->hash_key, bpf::get_value(flow), sequence);
}

SYNTICK_INLINE SynRecord read_syn_record(SynVerdictTable& table, const Scratch& scratch) {
  const Segment& completion = scratch.segment;
  return {table, hash_handshake(bpf::get_words(completion.flow), completion.sequence), scratch.now_ms};
}

// Lets a later completion open the current packet's connection, if its SYN was accepted.
SYNTICK_BPF_FUNCTION int release_handshake() {
  const Scratch* scratch = find_value(scratch_map, 0);
  SynVerdictTable* table = find_value(syn_verdicts, 0);
  if (scratch == nullptr || table == nullptr) return 0;
  const SynRecord record = read_syn_record(*table, *scratch);
  return record.get_verdict() == SynVerdict::kAccepted && record.set_verdict(SynVerdict::kAcceptedEarlier);
}

// Of a TCP segment without IP options, or of the one that an ICMP error quotes.
struct HandshakeHeaders {
  Flow flow;
  uint32_t sequence;
  uint32_t acknowledgement;
  uint8_t flags;
  bool is_quoted;
};

SYNTICK_INLINE bool load_handshake_headers(__sk_buff* packet, HandshakeHeaders& headers) {
  constexpr uint8_t kProtocolIcmp = 1;
  constexpr uint8_t kProtocolIcmpv6 = 58;
  constexpr uint32_t kIcmpHeaderSize = 8;
  const auto load_bytes = [packet](uint32_t offset, auto& bytes) __attribute__((always_inline)) {
    return call_helper<BPF_FUNC_skb_load_bytes_relative>(packet, offset, +bytes, sizeof(bytes),
                                                         BPF_HDR_START_NET) == 0;
  };
  const bool is_ipv4 = packet->protocol == __builtin_bswap16(kEtherTypeIpv4);
  const uint32_t ip_size = is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize;
  alignas(8) uint8_t ip[kIpv6HeaderSize];
  alignas(8) uint8_t tcp[kTcpHeaderSize];
  if (!load_bytes(0, ip)) return false;
  const uint8_t protocol = is_ipv4 ? make_opaque(ip[9]) : make_opaque(ip[6]);
  const bool is_icmp = protocol == (is_ipv4 ? kProtocolIcmp : kProtocolIcmpv6);
  if (!is_icmp && protocol != kProtocolTcp) return false;
  const uint32_t offset = is_icmp ? ip_size + kIcmpHeaderSize : 0;
  if (!load_bytes(offset, ip) || !load_bytes(offset + ip_size, tcp)) return false;
  headers = {{Address::load_ipv6(ip + 8), Address::load_ipv6(ip + 24), load_be16(tcp), load_be16(tcp + 2)},
             make_opaque(load_be32(tcp + 4)),
             make_opaque(load_be32(tcp + 8)),
             tcp[13],
             is_icmp};
  if (is_ipv4) {
    headers.flow.source = Address::load_ipv4(ip + 12);
    headers.flow.destination = Address::load_ipv4(ip + 16);
  }
  return true;
}

// For an outgoing packet. Returns true if it is netfilter's answer to a reconstructed SYN.
SYNTICK_BPF_FUNCTION int record_answered_syn(__sk_buff* packet) {
  SynVerdictTable* table = find_value(syn_verdicts, 0);
  HandshakeHeaders headers;
  if (table == nullptr || !load_handshake_headers(packet, headers) ||
      (!headers.is_quoted && (headers.flags & (kSyn | kRst)) == 0)) {
    return false;
  }
  const Flow flow = headers.is_quoted ? headers.flow : headers.flow.get_reverse();
  const uint64_t hash = hash_handshake(bpf::get_words(flow),
                                       headers.is_quoted ? headers.sequence + 1 : headers.acknowledgement);
  const SynRecord record(*table, hash);
  if (record.get_verdict() != SynVerdict::kPending) return false;
  return (!headers.is_quoted && (headers.flags & kRst) == 0) || record.set_verdict(SynVerdict::kRejected);
}

// True if this host's NAT has led the client's `flow` to `socket`.
SYNTICK_INLINE bool is_translated_socket(const bpf_sock* socket, const Flow& flow) {
  if (make_opaque(socket->src_port) != flow.destination_port) return true;
  if (flow.is_ipv4()) return make_opaque(socket->src_ip4) != flow.destination.words[3];
  uint32_t difference = 0;
  SYNTICK_UNROLL
  for (uint32_t index = 0; index < 4; ++index)
    difference |= make_opaque(socket->src_ip6[index]) ^ flow.destination.words[index];
  return difference != 0;
}

// True if that NAT has also changed the client's address. The opening ACK would have the new one, which Linux
// takes for a forgery if it is local.
SYNTICK_INLINE bool has_translated_peer(const bpf_sock* socket, const Flow& flow) {
  if (flow.is_ipv4()) return make_opaque(socket->dst_ip4) != flow.source.words[3];
  uint32_t difference = 0;
  SYNTICK_UNROLL
  for (uint32_t index = 0; index < 4; ++index)
    difference |= make_opaque(socket->dst_ip6[index]) ^ flow.source.words[index];
  return difference != 0;
}

// For an outgoing packet of a half-open socket.
SYNTICK_BPF_FUNCTION int record_syn_ack(__sk_buff* packet) {
  HandshakeHeaders headers;
  if (!load_handshake_headers(packet, headers) || headers.is_quoted || (headers.flags & kSyn) == 0) return 0;
  bpf_sock* socket = packet->sk;
  ConntrackState* state = find_value(conntrack_state, 0);
  if (socket == nullptr || state == nullptr) return 0;
  const Flow flow = headers.flow.get_reverse();
  if (has_translated_peer(socket, flow)) {
    erase_rewritten_handshake(flow);
    return 0;
  }
  if (!state->has_translated_flows && is_translated_socket(socket, flow) &&
      find_value(rewritten_syns, flow) != nullptr) {
    state->has_translated_flows = true;
  }
  return rewrite_syn_ack(packet, bpf::get_words(flow));
}

// For an outgoing packet. All that a closed TCP socket sends is its RST.
SYNTICK_INLINE void record_socket_state(__sk_buff* packet) {
  constexpr uint32_t kIpv4Family = 2;
  bpf_sock* socket = packet->sk;
  if (socket == nullptr) return;
  if (socket->state == BPF_TCP_NEW_SYN_RECV) {
    record_syn_ack(packet);
    return;
  }
  Flow flow{};
  flow.source.words[3] =
      socket->family == kIpv4Family ? make_opaque(socket->dst_ip4) : make_opaque(socket->dst_ip6[3]);
  flow.source_port = __builtin_bswap16(socket->dst_port);
  if (socket->state != BPF_TCP_CLOSE) [[likely]]
    return;
  if (const tcp_sock* connection = get_full_socket(socket)) store_abort(flow, connection);
}

// For an outgoing packet. True for Linux's RST in answer to a completion that is opening its connection.
SYNTICK_BPF_FUNCTION int is_reset_of_opening(__sk_buff* packet) {
  HandshakeHeaders headers;
  if (!load_handshake_headers(packet, headers) || headers.is_quoted || headers.flags != kRst ||
      (find_hooks(packet) & kNatHook) == 0)
    return false;
  const Flow flow = headers.flow.get_reverse();
  return (update_flow_flags(bpf::get_words(flow), headers.sequence, 0, 0) & kHidesReset) != 0;
}

// For an outgoing packet.
SYNTICK_BPF_FUNCTION int follows_stray_completion(__sk_buff* packet) {
  HandshakeHeaders headers;
  return load_handshake_headers(packet, headers) && !headers.is_quoted &&
         (headers.flags == kRst || (headers.flags & kSyn) != 0) &&
         take_stray_completion(headers.flow.get_reverse(), headers.sequence, headers.flags == kRst);
}

// Runs wherever replies leave the host. The client is past its handshake, so it gets no answer to the SYN.
SYNTICK_BPF_SECTION("tc") Verdict syntick_egress(__sk_buff* packet) {
  if (packet->tc_index == kForwardedSynIndex) return kDrop;
  record_socket_state(packet);
  // The steering program's own RSTs have arrived on an interface.
  const bool may_be_reset =
      packet->len <= kEthernetHeaderSize + kIpv6HeaderSize + kTcpHeaderSize && packet->ingress_ifindex == 0;
  if (may_be_reset && is_reset_of_opening(packet)) return kDrop;
  const bpf_sock* socket = packet->sk;
  const bool is_syn_ack = socket != nullptr && socket->state == BPF_TCP_NEW_SYN_RECV;
  if ((may_be_reset || is_syn_ack) && follows_stray_completion(packet)) {
    packet->tc_index = kStrayResetIndex;
    return call_helper<BPF_FUNC_redirect, Verdict>(kServiceInterfaceIndex, uint64_t{BPF_F_INGRESS});
  }
  const uint32_t* is_in_flight = find_value(syn_in_flight, 0);
  return is_in_flight != nullptr && *is_in_flight && record_answered_syn(packet) ? kDrop : kPass;
}

}  // namespace syntick::server
