// Decides who answers a SYN, and answers it with a cookie.
#pragma once

#include "cookie/common_layouts.hpp"
#include "cookie/syn_ack.hpp"
#include "server/bpf/completion/nat.hpp"
#include "server/bpf/completion/upcalls.hpp"
#include "server/bpf/packet/frames.hpp"
#include "server/bpf/packet/rewritten_handshakes.hpp"
#include "server/bpf/syn/listener_samples.hpp"
#include "server/bpf/syn/overload.hpp"
#include "server/bpf/syn/probes.hpp"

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
  Scratch& scratch = get_singleton(scratch_map);
  return scratch.segment.flow.is_ipv4() ? write_syn_ack<true>(scratch) : write_syn_ack<false>(scratch);
}

// Sets the scratch's offer from its copy of the SYN. False if the options are malformed.
SYNTICK_BPF_FUNCTION int parse_offer() {
  Scratch& scratch = get_singleton(scratch_map);
  const Segment& syn = scratch.segment;
  const auto* options = reinterpret_cast<const uint32_t*>(get_tcp_header(scratch) + kTcpHeaderSize);
  const uint32_t word_count = (syn.payload_offset - syn.tcp_offset - kTcpHeaderSize) / 4;
  scratch.offer.tcp_flags = syn.flags;
  if (match_syn_layout<ScalarLanes, uint32_t>(options, word_count, scratch.offer) == 0) return true;
  if (!parse_options(scratch)) return false;
  scratch.offer = get_offer(syn);
  return true;
}

// Linux may have noted where a device must put the checksum, so the TCP header cannot move. This moves the
// Ethernet and IP headers up to it instead.
SYNTICK_BPF_FUNCTION int remove_ip_options(__sk_buff* packet) {
  const Context context;
  if (context.scratch->link_header_size == 0) return false;
  Segment& syn = context.scratch->segment;
  const uint16_t header_size = syn.flow.is_ipv4() ? kIpv4HeaderSize : kIpv6HeaderSize;
  const int size_change = header_size - syn.tcp_offset;
  syn.tcp_offset = header_size;
  return call_helper<BPF_FUNC_skb_adjust_room>(packet, size_change, BPF_ADJ_ROOM_NET, uint64_t{0}) == 0;
}

// Whatever gets no cookie goes to Linux, and so fares as on a stock host.
SYNTICK_BPF_FUNCTION Verdict answer_syn(__sk_buff* packet) {
  const Context context;
  const RouteTable& table = get_singleton(route_table);
  Scratch& scratch = *context.scratch;
  const Segment& syn = scratch.segment;
  if (!update_keys_per_tick(context)) {
    context.count_packet(Outcome::kNoKeyring);
    context.count_packet(Steering::kUnprotected);
    return kPass;
  }
  const bool has_plain_header = syn.tcp_offset == (syn.flow.is_ipv4() ? kIpv4HeaderSize : kIpv6HeaderSize);
  if (is_detaching(context) || scratch.is_fragment) {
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
  const bool is_checksum_finished = has_finished_checksums(scratch);
  if (!is_checksum_finished && !verify_checksums(packet)) {
    context.count_packet(Outcome::kBadChecksum);
    return has_plain_header ? kDrop : kPass;  // a routing header may name another destination
  }
  if (!parse_offer()) {
    context.count_packet(Outcome::kBadOptions);
    return kPass;
  }
  if (scratch.offer.mss < get_min_mss(syn.flow.is_ipv4())) {
    context.count_packet(Outcome::kMssTooSmall);
    return kPass;
  }
  const RouteEntry& route = find_route(table, syn.flow.source, syn.flow.is_ipv4());
  const ReplyPath path = select_reply_path(packet, scratch, table, route);
  if (path.interface_index == 0 ||
      !can_carry_syn_ack(route, get_listener_sample(scratch).is_bound_to_device, packet->ifindex) ||
      (!has_plain_header && !remove_ip_options(packet))) {
    context.count_packet(Steering::kLinuxHandshake);
    return kPass;
  }
  note_syn_flood();
  set_public_flow(context);
  context.count_packet(Outcome::kSynAnswered);
  const uint32_t size = write_cookie_reply();
  return is_checksum_finished ? send_finished_output(packet, context, size, path)
                              : send_output(packet, context, size, path);
}

// For a SYN whose port has no listener. Returns kLocal, or the verdict if it gets a cookie, whose completion
// a peer will take. Of a range, the peers may not listen on this port either.
SYNTICK_BPF_FUNCTION Verdict answer_for_peer(__sk_buff* packet) {
  const Context context;
  if (!has_handoff_peer()) return kLocal;
  const Service& service = context.get_service_settings().services.services[context.scratch->service_index];
  if (service.first_port != service.last_port || context.scratch->stage != Stage::kArrived ||
      context.select_policy() == Policy::kStock) {
    return kLocal;
  }
  const Verdict verdict = answer_syn(packet);
  return verdict == kPass ? kLocal : verdict;
}

// Call once for each packet from the wire, before its socket lookup. Returns true if it is to be dropped: a
// shed SYN, or a probe's completion that must open no connection.
SYNTICK_INLINE bool screen_arrival(__sk_buff* packet, const Context& context) {
  const Segment& segment = context.scratch->segment;
  if (has_probe_window(segment.window)) [[unlikely]] {
    const ProbeAction action =
        record_server_probe(packet, *context.scratch, context.scratch->link_header_size);
    get_singleton(cpu_syn_state).is_probe_syn = action == ProbeAction::kAnswer;
    if (action != ProbeAction::kNone) return action == ProbeAction::kDrop;
  }
  return segment.is_syn() && try_shed_syn(context, get_singleton(flood_state));
}

SYNTICK_INLINE bool is_probe_syn(const Scratch& scratch) {
  if (!has_probe_window(scratch.segment.window) || scratch.stage != Stage::kArrived) [[likely]]
    return false;
  const CpuSynState* state = find_value(cpu_syn_state, 0);
  return state != nullptr && state->is_probe_syn;
}

// True if the rules may keep a cookie from opening a connection that Linux's own number would open. The
// self-test judges a new ruleset. Older kernels hide its generation, but beside NAT a flush also deletes the
// table that an opening needs.
SYNTICK_BPF_FUNCTION int may_obstruct_opening(__sk_buff* packet) {
  const FirewallState& firewall = get_singleton(firewall_state);
  const uint32_t hooks = find_hooks(packet);
  if (hooks == 0) return false;
  const net* host = get_namespace(packet);
  if (__builtin_preserve_field_info(host->nft.base_seq, /* BPF_CORE_FIELD_EXISTS */ 2) &&
      SYNTICK_READ_KERNEL(host->nft.base_seq) != firewall.judged_generation)
    return true;
  return (hooks & kNatHook) != 0 && !has_prerouting_rules(packet, kZoneHookPriority) &&
         !has_prerouting_rules(packet, kNotrackHookPriority);
}

// For a SYN that may create a half-open socket. Stores the cookie for its SYN-ACKs.
SYNTICK_BPF_FUNCTION int prepare_rewrite(__sk_buff* packet) {
  constexpr uint32_t kSecondOptionOffset = kTcpHeaderSize + 4;
  const Context context;
  Scratch& scratch = *context.scratch;
  Segment& syn = scratch.segment;
  if (scratch.now_ms < get_singleton(rewrite_pause_end_ms) || may_obstruct_opening(packet) ||
      !copy_packet(packet, context, syn.payload_offset) || !parse_offer() ||
      scratch.offer.mss < get_min_mss(syn.flow.is_ipv4())) {
    return 0;
  }
  set_public_flow(context);
  const uint32_t header_size =
      write_cookie_reply() - (syn.flow.is_ipv4() ? kIpv4HeaderSize : kIpv6HeaderSize);
  RewrittenHandshake& entry = get_singleton(new_rewrite) = {};
  __builtin_memcpy(entry.header,
                   scratch.output_bytes + (syn.flow.is_ipv4() ? kIpv4HeaderSize : kIpv6HeaderSize),
                   sizeof(entry.header));
  SYNTICK_UNROLL
  for (uint32_t offset = kSecondOptionOffset; offset < sizeof(entry.header); offset += 4) {
    if (offset >= header_size) store_be32(entry.header + offset, 0x0101'0101);
  }
  // A client that reuses its port and sequence number within the slot would be taken for a replay.
  if (with_completion_numbers(
          syn, entry, []() __attribute__((always_inline)) { return is_recorded_completion(kOpened); }))
    return 0;
  const SynOffer<uint32_t>& offer = scratch.offer;
  const ServerOptions& server = scratch.epoch.keys.keys[0].server;
  const bool is_scaled =
      load_be32(entry.header + kSecondOptionOffset) == (kWindowScaleWord | server.window_scale);
  const bool has_timestamps = offer.has_timestamps != 0 && server.offers(kTimestampsOption);
  entry.syn_timestamp = __builtin_bswap32(offer.timestamp_value);
  entry.timestamp = is_scaled ? make_opaque(load_be32(entry.header + kSecondOptionOffset + 8))
                              : make_opaque(load_be32(entry.header + kSecondOptionOffset + 4));
  entry.handshake = {
      .server = server,
      .client_mss = 0,
      .syn_timestamp = static_cast<uint16_t>((entry.syn_timestamp & kSynTimestampMask) | kSynTimestampFlag),
      .client_window_scale = static_cast<uint8_t>(is_scaled ? offer.window_scale : kNoWindowScale),
      .sack_permitted = restrict_offer(offer, server).sack_permitted != 0,
      .has_timestamps = has_timestamps,
      .has_ecn = (entry.header[13] & kEce) != 0,
      .profile_index = 0,
      .live_key_index = kMaxLiveKeys};
  entry.syn_window = syn.window;
  entry.time_ms = scratch.now_ms;
  // Without timestamps, SACK is the cookie's last option, and the host may decline it.
  entry.min_header_size = kSecondOptionOffset + 4 * is_scaled + 12 * has_timestamps;
  entry.max_header_size = kSecondOptionOffset + 4 * (offer.window_scale != kNoWindowScale) +
                          (offer.has_timestamps != 0 ? 12 : 4 * (offer.sack_permitted != 0));
  return bpf::update_value(rewritten_syns, syn.flow, entry);
}

SYNTICK_INLINE Verdict steer_syn(__sk_buff* packet, const Context& context, bpf_sock* socket, Policy policy) {
  Scratch& scratch = *context.scratch;
  const bool is_probe = policy == Policy::kIssueUnderFlood && is_probe_syn(scratch);
  // Linux then answers the probes too, and their half-open connections must not start a hold.
  const bool can_issue = update_keys_per_tick(context) && !is_detaching(context);
  if (!can_issue && policy == Policy::kIssueUnderFlood) policy = Policy::kAcceptOnly;
  // A peer will take the completion, so a half-open socket would be left over.
  if (policy == Policy::kIssueUnderFlood && is_draining()) policy = Policy::kIssueAlways;
  const SynAction action = sample_listener(scratch, socket, is_probe ? Policy::kIssueAlways : policy);
  if (is_probe) get_listener_sample(scratch).answer_count = 0;
  switch (action) {
    case SynAction::kAnswer:
      if (const Verdict verdict = answer_syn(packet); verdict != kPass) return verdict;
      break;
    case SynAction::kLeaveToSocket:
      context.count_packet(Steering::kExistingSocket);
      break;
    case SynAction::kLeaveToListener:
      context.count_packet(Steering::kLinuxHandshake);
      break;
    case SynAction::kRefuse:
      note_syn_flood();
      record_refusal(context);
      return kDrop;
  }
  mark_tuple_used();
  if (can_issue && policy >= Policy::kIssueUnderFlood &&
      (socket->state == BPF_TCP_LISTEN || socket->state == BPF_TCP_TIME_WAIT))
    prepare_rewrite(packet);
  return kPass;
}

}  // namespace syntick::server
