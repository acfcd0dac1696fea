// The tc ingress programs of `syntick server` (docs/server.md). `syntick_steer` runs on the service
// interfaces, and `syntick_inject` on the TAP device through which the process submits segments.
#include <linux/if_packet.h>

#include "sample/bpf.hpp"
#include "server/bpf/completion/admission.hpp"
#include "server/bpf/completion/forwarding.hpp"
#include "server/bpf/completion/nat.hpp"
#include "server/bpf/completion/recent_segments.hpp"
#include "server/bpf/firewall/self_test.hpp"
#include "server/bpf/packet/relay.hpp"
#include "server/bpf/packet/scratch_lock.hpp"
#include "server/bpf/released_layouts.hpp"
#include "server/bpf/syn/refusal.hpp"
#include "server/bpf/syn/reply.hpp"

namespace syntick::server {

SYNTICK_BPF_LICENSE;

namespace {

SYNTICK_INLINE bool is_untagged_unicast_ip(const __sk_buff* packet) {
  constexpr uint32_t kVlanIdMask = 0x0fff;
  return (packet->pkt_type == PACKET_HOST || packet->pkt_type == PACKET_OTHERHOST) &&
         (!packet->vlan_present || (packet->vlan_tci & kVlanIdMask) == 0) &&
         (packet->protocol == __builtin_bswap16(kEtherTypeIpv4) ||
          packet->protocol == __builtin_bswap16(kEtherTypeIpv6));
}

SYNTICK_INLINE Verdict steer_segment(__sk_buff* packet, const Context& context, bpf_sock* socket,
                                     Policy policy) {
  Scratch& scratch = *context.scratch;
  const Tuple tuple = inspect_tuple(socket, scratch.segment);
  if (tuple.state == TupleState::kMatching) [[likely]] {
    if (get_stage_source(scratch.stage) == StageSource::kProcess) {
      release_completion(scratch);
      return kDrop;
    }
    // Another interface has opened the connection, and this packet's SYN has replaced its conntrack entry.
    if (scratch.stage == Stage::kSynSent && (find_hooks(packet) & kConntrackHook) != 0 &&
        apply_to_entry(packet, kReadEntry) && scratch.tracked.tcp_state == TCP_CONNTRACK_SYN_SENT &&
        AdmissionChecks{packet, context, nullptr}.validate_cookie() == CookieState::kValid) {
      return send_missed_segments(packet, scratch, Stage::kTracked);
    }
    const Segment& segment = scratch.segment;
    const bool is_completion = socket->state == BPF_TCP_NEW_SYN_RECV && segment.is_completion_candidate();
    if (is_completion || socket->state == BPF_TCP_ESTABLISHED) record_recent_segment(segment);
    if (is_completion && is_new_handshake(scratch)) count_linux_connection(context);
    if (is_completion || socket->state == BPF_TCP_SYN_RECV) claim_linux_handshake();
    confirm_late_connection(socket);
    context.count_packet(Steering::kExistingSocket);
    return kPass;
  }
  // Linux would reset the completion of a SYN-ACK that was rewritten before the host changed.
  if (policy == Policy::kStock && find_rewritten_handshake(scratch.segment) == nullptr) {
    if (const Verdict verdict = hand_off_completion(packet); verdict != kLocal) return verdict;
    release_completion(scratch);
    context.count_packet(Steering::kUnprotected);
    return kPass;
  }
  if (const Verdict verdict = find_peer_session(packet, socket->state == BPF_TCP_NEW_SYN_RECV);
      verdict != kLocal)
    return verdict;
  if (socket->state == BPF_TCP_NEW_SYN_RECV) {
    if (const Verdict verdict = defer_accept(packet, get_socket_address(socket)); verdict != kMayOpen)
      return verdict;
  }
  if (tuple.state != TupleState::kUnused && has_found_redirected_socket(packet))
    return steer_without_listener(packet, context);
  if (scratch.stage == Stage::kTupleFreed && tuple.state != TupleState::kUnused) report_stale_socket(packet);
  if (is_first_admission(scratch.stage)) context.count_packet(Outcome::kSegment);
  return admit_segment(packet, context, socket, tuple);
}

// In a flood, an RST needs no mark unless its tuple has had a valid completion. Forged ones would cost a hash
// and a cache miss each, and evict the others.
SYNTICK_INLINE void record_reset(__sk_buff* packet, const Segment& reset) {
  const FloodState& floods = get_singleton(flood_state);
  if (call_helper<BPF_FUNC_jiffies64, uint64_t>() >= floods.segment_flood_end ||
      may_have_socket(floods, reset.flow)) {
    if (!copy_and_verify(packet)) return;
    update_handshake_flags(kAborted);
    abort_rewritten_handshake();
  }
}

}  // namespace

// Sets the scratch's segment, except for its options.
SYNTICK_BPF_FUNCTION ParseStatus parse_linear_headers(__sk_buff* packet, uint32_t link_header_size) {
  Scratch& scratch = get_singleton(scratch_map);
  const uint8_t* data = bpf::get_packet_pointer(packet->data) + (link_header_size & 15);
  const uint8_t* end = bpf::get_packet_pointer(packet->data_end);
  IpHeader header;
  ParseStatus status = parse_ip_header(data, end, header);
  if (status != ParseStatus::kOk) return status;
  if (header.protocol != kProtocolTcp || header.fragment_offset != 0) return ParseStatus::kNotTcp;
  scratch.is_fragment = header.is_fragment;
  return parse_tcp_header(data + header.header_size, end, header, scratch.segment);
}

// Linearizing copies data, so it is done only if the headers are not already contiguous.
SYNTICK_INLINE bool parse_headers(__sk_buff* packet, uint32_t link_header_size) {
  constexpr uint32_t kMaxSize = kEthernetHeaderSize + kMaxIpHeaderSize + kTcpHeaderSize;
  const ParseStatus status = parse_linear_headers(packet, link_header_size);
  if (status != ParseStatus::kTruncated) return status == ParseStatus::kOk;
  call_helper<BPF_FUNC_skb_pull_data>(packet, packet->len < kMaxSize ? packet->len : kMaxSize);
  return parse_linear_headers(packet, link_header_size) == ParseStatus::kOk;
}

SYNTICK_INLINE Verdict steer_by_socket(__sk_buff* packet, const Context& context) {
  Scratch& scratch = *context.scratch;
  const Segment& segment = scratch.segment;
  if (segment.is_syn()) {
    context.count_packet(TrafficKind::kSyn);
    if (refuses_new_clients() && !scratch.is_self_test) [[unlikely]]
      return refuse_syn(packet);
    if (scratch.stage == Stage::kArrived && try_skip_lookup(scratch, get_singleton(flood_state))) {
      if (const Verdict verdict = answer_syn(packet); verdict != kPass) return verdict;
      mark_tuple_used();
      return kPass;
    }
  }
  if (segment.is_syn()) sample_host_obstacles(packet);
  if ((segment.flags & kRst) != 0) [[unlikely]]
    record_reset(packet, segment);
  if (detect_forwarding(packet, context)) [[unlikely]]
    return segment.is_syn() ? kPass : forward_segment(packet, context);
  bpf_sock* socket = find_socket(packet, predict_local_flow(packet, scratch));
  if (socket == nullptr) {
    const Verdict verdict = segment.is_syn() ? answer_for_peer(packet) : find_peer_session(packet, false);
    return verdict == kLocal ? steer_without_listener(packet, context) : verdict;
  }
  const Policy policy =
      segment.is_syn() && !can_check_firewall(packet) ? Policy::kAcceptOnly : context.select_policy();
  const Verdict verdict = segment.is_syn() ? steer_syn(packet, context, socket, policy)
                                           : steer_segment(packet, context, socket, policy);
  release_socket(socket);
  return verdict;
}

// Runs one step of the state machine (stage.hpp) for the scratch's segment, which is a service's.
SYNTICK_INLINE Verdict run_stage(__sk_buff* packet, const Context& context) {
  Scratch& scratch = *context.scratch;
  const Flow& flow = scratch.segment.flow;
  if (get_stage_source(scratch.stage) == StageSource::kBacklog && !remove_pending_packet(scratch))
    return redirect_to_backlog(packet, scratch.stage);
  if (scratch.stage == Stage::kReversed || (scratch.is_self_test && scratch.stage != Stage::kResubmit))
    shorten_opening_entry(packet);
  switch (scratch.stage) {
    [[likely]] case Stage::kArrived:
      if (screen_arrival(packet, context)) return forward_probe(packet);
      if (is_flow_pending(scratch, flow)) [[unlikely]] {
        context.count_packet(Steering::kRequeued);
        return requeue_packet(packet, scratch, Stage::kRequeued);
      }
      if (!follows_recent_segment(scratch.segment)) break;
      context.count_packet(Steering::kExistingSocket);
      return kPass;
    case Stage::kResubmit:
      if (!scratch.is_self_test) break;
      report_hooks(packet);
      request_prerequisites(packet);
      find_host_obstacles(packet);
      if (!has_usable_listener(packet)) return kDrop;
      break;
    case Stage::kRequeued:
    case Stage::kTupleFreed:
    case Stage::kChallenge:
    case Stage::kRefuse:
    case Stage::kWaiting:
    case Stage::kSynSent:
    case Stage::kTracked:
    case Stage::kTrackedOnInterface:
    case Stage::kPickedUp:
    case Stage::kReversed:
      break;
    case Stage::kConfirm:
    case Stage::kConfirmAndDeliver:
    case Stage::kConfirmLinuxCookie:
      return scratch.is_self_test ? finish_self_test(packet) : check_opening(packet);
    case Stage::kDeliver:
      return may_reset_segment() ? kPass : kDrop;
    case Stage::kBacklogFull:
      update_keys(context);
      load_options(packet, context);
      return postpone_completion(packet);
  }
  return steer_by_socket(packet, context);
}

// For a frame of the scratch's service with another destination than the interface's MAC address. Returns
// whether it is for this host all the same, and then marks it so.
SYNTICK_BPF_FUNCTION int claim_frame(__sk_buff* packet) {
  const Context context;
  MacAddress destination{};
  call_helper<BPF_FUNC_skb_load_bytes>(packet, 0, &destination, kMacAddressSize);
  // A bridge or bond also receives for its members' addresses, but a redirect compares only its own.
  return (has_stage(packet) ||
          (destination != MacAddress{} &&
           destination == context.get_service_settings().mac_addresses[context.scratch->service_index])) &&
         call_helper<BPF_FUNC_skb_change_type>(packet, PACKET_HOST) == 0;
}

// Malformed packets and all other traffic go to Linux.
SYNTICK_INLINE Verdict steer_ip_packet(__sk_buff* packet) {
  Context context;
  context.scratch->link_header_size = find_link_header_size(packet->ifindex);
  if (!parse_headers(packet, context.scratch->link_header_size)) return kPass;
  if (packet->tc_index == kStrayResetIndex) [[unlikely]]
    return rebuild_completion(packet);
  Scratch& scratch = *context.scratch;
  const Flow& flow = scratch.segment.flow;
  const bool is_self_test = is_self_test_flow(flow);
  const SelfTestSettings& self_test = context.configuration->self_test;
  if (is_self_test ? flow.source_port != self_test.source_port : self_test.ignores_clients) return kPass;
  // From the host, which has no egress program on a device without a subnet.
  if (packet->tc_index == kForwardedSynIndex) return kDrop;
  const ServiceMatch match =
      context.get_service_settings().services.find_service(flow.destination, flow.destination_port);
  scratch.service_index = match.index;
  if (match.has_address && !has_stage(packet)) bpf::sample_tc_packet(packet, scratch.link_header_size);
  if (!match.is_service) {
    if (match.has_address && scratch.segment.is_syn() && packet->pkt_type == PACKET_HOST)
      context.count_packet(TrafficKind::kOtherPort);
    // Its service may have been removed since its SYN-ACK was rewritten.
    if (find_rewritten_handshake(scratch.segment) == nullptr) return kPass;
    scratch.service_index = kMaxServices - 1;
  }
  if (packet->pkt_type != PACKET_HOST && !claim_frame(packet)) return kPass;
  scratch.stage = Stage::kArrived;
  if (has_stage(packet)) {
    scratch.stage = static_cast<Stage>(packet->tc_index - kStageBase);
    packet->tc_index = 0;
  }
  // Only the process may use its flow, which neither the policy nor the firewall's SYN rules apply to.
  if (is_self_test && scratch.stage == Stage::kArrived) return kDrop;
  scratch.is_self_test = is_self_test;
  if (is_self_test) [[unlikely]]
    context.cpu_counts = &bpf::get_element(counts, context.get_counts_index());
  scratch.is_rewritten = scratch.awaits_peers = scratch.fits_half_open_entry = false;
  scratch.measured_rtt_ms = scratch.socket_mark = 0;
  const Verdict verdict = run_stage(packet, context);
  if (scratch.stage != Stage::kArrived || scratch.has_flow_lock) unlock_flow();
  scratch.is_self_test = false;
  if (verdict == kMustRefuse) [[unlikely]]
    return verify_checksums(packet) ? refuse_completion(packet) : kDrop;
  if (scratch.awaits_peers || directory::is_marked_for_peer(packet)) [[unlikely]]
    update_repeat(packet);
  if (verdict == kPass && directory::is_marked_for_peer(packet)) [[unlikely]] {
    release_completion(scratch);
    return directory::is_query(packet) ? kPass : release_half_open_socket(packet);
  }
  if (get_singleton(has_port_clash) != 0 && verdict == kPass && packet->pkt_type == PACKET_HOST) [[unlikely]]
    assign_translated_socket(packet);
  return verdict;
}

SYNTICK_INLINE Verdict steer_packet(__sk_buff* packet) {
  if (const uint32_t stage = packet->tc_index - kStageBase - kSecondPassFlag; stage < kMaxStageCount)
      [[unlikely]] {
    if (clone_to_backlog(packet, stage)) return kDrop;
    packet->tc_index = kStageBase + static_cast<uint32_t>(Stage::kBacklogFull);
  }
  if (!is_untagged_unicast_ip(packet) || directory::is_marked_for_peer(packet)) return kPass;
  return Verdict{
      with_scratch_lock([packet]() __attribute__((always_inline)) { return steer_ip_packet(packet); },
                        [packet]() __attribute__((always_inline)) { return wait_for_scratch(packet); })};
}

SYNTICK_BPF_SECTION("tc") Verdict syntick_steer(__sk_buff* packet) { return steer_packet(packet); }

// Moves the frame to the service interface, so that reverse-path filters, netfilter rules and listeners that
// are bound to a device see it there.
SYNTICK_BPF_SECTION("tc") Verdict syntick_inject(__sk_buff* packet) {
  InjectionTrailer trailer{};
  if (call_helper<BPF_FUNC_skb_load_bytes>(packet, packet->len - sizeof(trailer), &trailer,
                                           sizeof(trailer)) != 0)
    return kDrop;
  packet->tc_index = kStageBase + trailer.stage;
  // Only the redirect to an Ethernet device reads the frame's destination address again.
  call_helper<BPF_FUNC_skb_change_type>(packet, PACKET_HOST);
  return call_helper<BPF_FUNC_redirect, Verdict>(trailer.interface_index, uint64_t{BPF_F_INGRESS});
}

}  // namespace syntick::server
