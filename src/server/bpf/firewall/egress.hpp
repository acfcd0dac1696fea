// The program that sees the host's replies, and keeps those to reconstructed segments from the client.
#pragma once

#include "bpf/map_layout.hpp"
#include "directory/bpf/decisions.hpp"
#include "packet/ethernet.hpp"
#include "server/abi/firewall.hpp"
#include "server/bpf/firewall/syn_ack_rewrite.hpp"
#include "server/bpf/firewall/verdicts.hpp"
#include "server/bpf/kernel/aborts.hpp"
#include "server/bpf/kernel/conntrack.hpp"
#include "server/bpf/kernel/hooks.hpp"
#include "server/bpf/kernel/sockets.hpp"
#include "server/bpf/packet/handshake_flags.hpp"
#include "server/bpf/packet/headers.hpp"
#include "server/bpf/packet/marked_routes.hpp"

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
  return flow == nullptr ? 0 : hash_syn(context.state->hash_key, bpf::get_value(flow), sequence);
}

SYNTICK_INLINE SynRecord read_syn_record(SynVerdictTable& table, const Scratch& scratch) {
  const Segment& completion = scratch.segment;
  return {table, hash_handshake(bpf::get_words(completion.flow), completion.sequence), scratch.now_ms};
}

// Lets a later completion open the current packet's connection, if its SYN was accepted.
SYNTICK_BPF_FUNCTION int release_handshake() {
  const Scratch& scratch = get_singleton(scratch_map);
  const SynRecord record = read_syn_record(get_singleton(syn_verdicts), scratch);
  return record.get_verdict() == SynVerdict::kAccepted && record.set_verdict(SynVerdict::kAcceptedEarlier);
}

// For an outgoing packet. Returns true if it is netfilter's answer to a reconstructed SYN.
SYNTICK_BPF_FUNCTION int record_answered_syn(__sk_buff* packet) {
  constexpr uint8_t kProtocolIcmp = 1;
  constexpr uint8_t kProtocolIcmpv6 = 58;
  constexpr uint32_t kIcmpHeaderSize = 8;
  SynVerdictTable& table = get_singleton(syn_verdicts);
  Headers headers;
  if (!load_packet_headers(packet, headers)) return false;
  const bool is_ipv4 = headers.flow.is_ipv4();
  const bool is_error = headers.protocol == (is_ipv4 ? kProtocolIcmp : kProtocolIcmpv6);
  if (is_error) {  // it quotes the SYN
    if (!load_packet_headers(packet, headers,
                             (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize) + kIcmpHeaderSize))
      return false;
    headers.acknowledgement = headers.sequence + 1;
  } else {
    if (!headers.is_tcp() || (headers.flags & (kSyn | kRst)) == 0) return false;
    headers.flow = headers.flow.get_reverse();
  }
  const SynRecord record(table, hash_handshake(bpf::get_words(headers.flow), headers.acknowledgement));
  if (record.get_verdict() != SynVerdict::kPending) return false;
  return (!is_error && (headers.flags & kRst) == 0) || record.set_verdict(SynVerdict::kRejected);
}

// The flow from the client, as `socket` has it: after this host's NAT.
SYNTICK_INLINE Flow get_socket_flow(const volatile bpf_sock* socket, bool is_ipv4) {
  // The verifier needs each load at a constant offset, so no load depends on the family.
  const Address client{{socket->dst_ip6[0], socket->dst_ip6[1], socket->dst_ip6[2], socket->dst_ip6[3]}};
  const Address server{{socket->src_ip6[0], socket->src_ip6[1], socket->src_ip6[2], socket->src_ip6[3]}};
  const Address ipv4_client{{0, 0, Address::kIpv4Marker, socket->dst_ip4}};
  const Address ipv4_server{{0, 0, Address::kIpv4Marker, socket->src_ip4}};
  return {is_ipv4 ? ipv4_client : client, is_ipv4 ? ipv4_server : server, __builtin_bswap16(socket->dst_port),
          static_cast<uint16_t>(socket->src_port)};
}

SYNTICK_INLINE Verdict submit_stray_completion(__sk_buff* packet) {
  packet->tc_index = kStrayResetIndex;
  return call_helper<BPF_FUNC_redirect, Verdict>(kServiceInterfaceIndex, uint64_t{BPF_F_INGRESS});
}

// For a SYN-ACK that acknowledges `sequence`. A filter that screens, and has not seen the SYN, would drop the
// completion of a handshake that keeps Linux's number.
SYNTICK_BPF_FUNCTION int announce_linux_number(const bpf::Words<Flow>* client_flow, uint32_t sequence) {
  const Settings* configuration = find_value(settings, 0);
  if (configuration == nullptr || client_flow == nullptr || directory::find_enabled_state() == nullptr)
    return 0;
  const Flow& flow = bpf::get_value(client_flow);
  const RewrittenHandshake* entry = find_value(rewritten_syns, flow);
  // A SYN-ACK that acknowledges Fast Open data leaves its entry.
  if ((entry == nullptr || entry->get_sequence() != sequence) &&
      configuration->service_versions.get_current().services.contains(flow.destination,
                                                                      flow.destination_port))
    directory::announce_handshake({flow, sequence});
  return 0;
}

// For an outgoing packet of a half-open socket.
SYNTICK_BPF_FUNCTION Verdict handle_syn_ack(__sk_buff* packet) {
  Headers headers;
  if (!load_packet_headers(packet, headers) || !headers.is_tcp() || (headers.flags & kSyn) == 0) return kPass;
  bpf_sock* socket = packet->sk;
  ConntrackState& state = get_singleton(conntrack_state);
  if (socket == nullptr) return kPass;
  const Flow& flow = headers.flow = headers.flow.get_reverse();
  const Flow local_flow = get_socket_flow(socket, flow.is_ipv4());
  // The opening ACK would have the translated source, which Linux takes for a forgery if it is local.
  if (local_flow.source != flow.source) erase_rewritten_handshake(flow);
  if (!state.has_translated_flows &&
      (local_flow.destination != flow.destination || local_flow.destination_port != flow.destination_port) &&
      find_value(rewritten_syns, flow) != nullptr) {
    state.has_translated_flows = true;
  }
  rewrite_syn_ack(packet, bpf::get_words(flow));
  announce_linux_number(bpf::get_words(flow), headers.acknowledgement);
  if (take_stray_completion(flow, 0, false)) return submit_stray_completion(packet);
  // Linux would take kDrop for an error, and discard the socket. A redirect to no device is silent.
  return may_cross_repeated_syn(packet, bpf::get_words(flow))
             ? call_helper<BPF_FUNC_redirect, Verdict>(0, uint64_t{0})
             : kPass;
}

// For a short packet that this host has generated.
SYNTICK_BPF_FUNCTION Verdict handle_reset(__sk_buff* packet) {
  Headers headers;
  if (!load_packet_headers(packet, headers) || !headers.is_tcp() || headers.flags != kRst) return kPass;
  const Flow flow = headers.flow.get_reverse();
  // It may answer a completion that is opening its connection.
  if ((find_hooks(packet) & kNatHook) != 0 &&
      (update_flow_flags(bpf::get_words(flow), headers.sequence, 0, 0) & kHidesReset) != 0)
    return kDrop;
  return take_stray_completion(flow, headers.sequence, true) ? submit_stray_completion(packet) : kPass;
}

// For an outgoing packet of a connection. All that a closed TCP socket sends is its RST.
SYNTICK_INLINE void record_connection_state(__sk_buff* packet, bpf_sock* socket) {
  if (socket->state != BPF_TCP_CLOSE && packet->mark == 0) [[likely]]
    return;
  const Flow flow = get_socket_flow(socket, is_ipv4_packet(packet));
  if (socket->state != BPF_TCP_CLOSE) return store_marked_route(flow, {packet->ifindex, packet->mark});
  if (const tcp_sock* connection = get_full_socket(socket)) store_abort(flow, connection);
}

// Runs wherever replies leave the host. The client is past its handshake, so it gets no answer to the SYN.
SYNTICK_BPF_SECTION("tc") Verdict syntick_egress(__sk_buff* packet) {
  if (packet->tc_index == kForwardedSynIndex) return kDrop;
  if (bpf_sock* socket = packet->sk) {
    if (socket->state != BPF_TCP_NEW_SYN_RECV) {
      record_connection_state(packet, socket);
    } else if (const Verdict verdict = handle_syn_ack(packet); verdict != kPass) {
      return verdict;
    }
  }
  // The steering program's own RSTs have arrived on an interface.
  if (packet->len <= kEthernetHeaderSize + kIpv6HeaderSize + kTcpHeaderSize && packet->ingress_ifindex == 0) {
    if (const Verdict verdict = handle_reset(packet); verdict != kPass) return verdict;
  }
  return get_singleton(syn_in_flight) != 0 && record_answered_syn(packet) ? kDrop : kPass;
}

}  // namespace syntick::server
