// Decides who answers a SYN, and answers it with a cookie.
#pragma once

#include "cookie/common_layouts.hpp"
#include "cookie/syn_ack.hpp"
#include "server/bpf/frames.hpp"
#include "server/bpf/leased_keys.hpp"
#include "server/bpf/sockets.hpp"

namespace syntick::server {

template <bool kIsIpv4>
SYNTICK_INLINE uint32_t write_syn_ack(Scratch& scratch) {
  const SlotKey& key = scratch.epoch.keys.keys[0];
  const Segment& syn = scratch.segment;
  const uint64_t hash = hash_identity(key.hash_key, get_identity<kIsIpv4>(scratch.public_flow, syn.sequence));
  auto& reply = *reinterpret_cast<SynAck<uint32_t, kIsIpv4>*>(scratch.output_bytes);
  build_syn_ack<ScalarLanes, uint32_t>(key.server, get_identity<kIsIpv4>(syn.flow, syn.sequence),
                                       scratch.offer, hash, hash >> 32, reply);
  return reply.size;
}

// Sets the scratch's output bytes for its offer, and returns their size.
SYNTICK_BPF_FUNCTION uint32_t write_cookie_reply() {
  Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr) return 0;
  return scratch->segment.flow.is_ipv4() ? write_syn_ack<true>(*scratch) : write_syn_ack<false>(*scratch);
}

// Sets the scratch's offer from its copy of the SYN. False if the options are malformed.
SYNTICK_BPF_FUNCTION int parse_offer() {
  Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr) return false;
  const Segment& syn = scratch->segment;
  const auto* options = reinterpret_cast<const uint32_t*>(get_tcp_header(*scratch) + kTcpHeaderSize);
  const uint32_t word_count = (syn.payload_offset - syn.tcp_offset - kTcpHeaderSize) / 4;
  scratch->offer.tcp_flags = syn.flags;
  if (match_syn_layout<ScalarLanes, uint32_t>(options, word_count, scratch->offer) == 0) return true;
  if (!parse_options(*scratch)) return false;
  scratch->offer = get_offer(syn);
  return true;
}

// Returns the verdict. Whatever gets no cookie goes to Linux, and so fares as on a stock host.
SYNTICK_BPF_FUNCTION int answer_syn(__sk_buff* packet) {
  const Context context;
  if (!context) return kPass;
  Scratch& scratch = *context.scratch;
  const Segment& syn = scratch.segment;
  if (!update_keys(context)) {
    context.count_packet(Outcome::kNoKeyring);
    context.count_packet(Steering::kUnprotected);
    return kPass;
  }
  // Linux may have noted where a device must put the checksum, so the TCP header cannot move.
  const bool has_plain_header = syn.tcp_offset == (syn.flow.is_ipv4() ? kIpv4HeaderSize : kIpv6HeaderSize);
  const bool is_draining = scratch.now_ms < context.state->drain_deadline_ms ||
                           scratch.now_ms >= context.state->leases[scratch.lease_version & 1].issue_end_ms;
  if (is_draining || !has_plain_header || scratch.is_fragment) {
    context.count_packet(Steering::kLinuxHandshake);
    return kPass;
  }
  if (!is_unicast_source(syn.flow.source) ||
      context.get_service_settings().services.contains_address(syn.flow.source)) {
    context.count_packet(Outcome::kBadSource);
    return kPass;
  }
  if (!copy_packet(packet, context, syn.payload_offset)) {
    context.count_packet(Outcome::kTruncated);
    return kDrop;
  }
  if (!verify_checksums(packet)) {
    context.count_packet(Outcome::kBadChecksum);
    return kDrop;
  }
  if (!parse_offer()) {
    context.count_packet(Outcome::kBadOptions);
    return kPass;
  }
  if (scratch.offer.mss < get_min_mss(syn.flow.is_ipv4())) {
    context.count_packet(Outcome::kMssTooSmall);
    return kPass;
  }
  const uint32_t interface_index = find_reply_interface(scratch);
  if (interface_index == 0) {
    context.count_packet(Steering::kLinuxHandshake);
    return kPass;
  }
  set_public_flow(context);
  context.count_packet(Outcome::kSynAnswered);
  return send_output(packet, context, write_cookie_reply(), interface_index);
}

// Linux turns to its own cookies when a listener has as many half-open connections as its backlog. Ours begin
// just before that, and before a large backlog has let a flood draw many repeated SYN-ACKs.
SYNTICK_INLINE bool is_flooded(const tcp_sock* listener) {
  constexpr uint32_t kMaxHalfOpenCount = 16384;  // 50,000 connections/s over a path of 300 ms
  const uint32_t backlog = get_backlog(listener);
  const uint32_t count = get_half_open_count(listener);
  return (count != 0 && count >= backlog - backlog / 8) || count >= kMaxHalfOpenCount;
}

SYNTICK_INLINE int steer_syn(__sk_buff* packet, const Context& context, bpf_sock* socket, Policy policy) {
  if (socket->state != BPF_TCP_LISTEN) {
    // Linux repeats its own SYN-ACK, or has the client reset a connection that it has forgotten.
    const bool is_closed = socket->state == BPF_TCP_TIME_WAIT;
    if (is_closed && policy == Policy::kIssueAlways) return answer_syn(packet);
    context.count_packet(Steering::kExistingSocket);
    return kPass;
  }
  const tcp_sock* listener = get_full_socket(socket);
  if (policy < Policy::kIssueUnderFlood || listener == nullptr ||
      (policy == Policy::kIssueUnderFlood && !is_flooded(listener)) || !can_take_cookies(listener)) {
    context.count_packet(Steering::kLinuxHandshake);
    return kPass;
  }
  if (is_accept_queue_full(listener)) {
    context.count_packet(Outcome::kShed);
    context.count_packet(Steering::kSynAcceptQueueFull);
    return kDrop;
  }
  return answer_syn(packet);
}

}  // namespace syntick::server
