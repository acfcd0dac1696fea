// Shows this host's firewall and conntrack the handshakes of a service that NAT forwards, as to a container's
// published port. Another server, in the listener's network namespace, opens the connections.
#pragma once

#include "server/bpf/completion/admission.hpp"
#include "server/bpf/completion/nat.hpp"

namespace syntick::server {

// Nonzero once NAT has forwarded a reconstructed SYN of a service without Policy::kForward.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, uint32_t, 1> has_forwarding{};
SYNTICK_BPF_PERSISTENT(has_forwarding);

// True if the routes send the local flow of the scratch's `tracked` to another host.
SYNTICK_BPF_FUNCTION int has_forwarding_route(__sk_buff* packet) {
  constexpr uint8_t kIpv4Family = 2;
  constexpr uint8_t kIpv6Family = 10;
  const Flow& flow = get_singleton(scratch_map).tracked.local_flow;
  bpf_fib_lookup lookup;
  __builtin_memset(&lookup, 0, sizeof(lookup));
  lookup.ifindex = packet->ifindex;
  lookup.tot_len = kTcpHeaderSize;  // fits any MTU
  if (flow.is_ipv4()) {
    lookup.family = kIpv4Family;
    lookup.ipv4_src = flow.source.words[3];
    lookup.ipv4_dst = flow.destination.words[3];
  } else {
    lookup.family = kIpv6Family;
    __builtin_memcpy(lookup.ipv6_src, flow.source.words, sizeof(Address));
    __builtin_memcpy(lookup.ipv6_dst, flow.destination.words, sizeof(Address));
  }
  const long result = call_helper<BPF_FUNC_fib_lookup>(packet, &lookup, sizeof(lookup), uint64_t{0});
  return result == BPF_FIB_LKUP_RET_SUCCESS || result == BPF_FIB_LKUP_RET_NO_NEIGH;
}

SYNTICK_BPF_FUNCTION int has_forwarded_entry(__sk_buff* packet) {
  const Context context;
  const Scratch& scratch = *context.scratch;
  if (!scratch.segment.is_completion_candidate() || context.select_policy() == Policy::kStock ||
      !apply_to_entry(packet, kReadEntry) || scratch.tracked.is_reply ||
      (scratch.tracked.status & IPS_DST_NAT) == 0 || !has_forwarding_route(packet)) {
    return false;
  }
  // A redirected port gets cookies on the assumption that NAT treats every client like the self-test.
  if (scratch.tracked.tcp_state <= TCP_CONNTRACK_SYN_RECV && find_redirect(scratch) != nullptr)
    context.get_observations().add_obstacles(scratch.segment.flow.source, kForwardedClient);
  return true;
}

// True if NAT forwards the current packet. The rules may treat its source unlike the self-test's, so the
// entry of its own SYN also counts.
SYNTICK_INLINE bool detect_forwarding(__sk_buff* packet, const Context& context) {
  if (context.is_forwarded()) return true;
  uint32_t& flag = get_singleton(has_forwarding);
  if (!flag && (context.scratch->stage != Stage::kSynSent || (find_hooks(packet) & kNatHook) == 0)) [[likely]]
    return false;
  if (!has_forwarded_entry(packet)) return false;
  if (!flag) flag = true;
  return true;
}

// For a probe's completion, which opens no connection but must reach the listener's server. Where NAT has
// treated clients unlike the self-test, only PREROUTING tells where that is.
SYNTICK_BPF_FUNCTION Verdict forward_probe(__sk_buff* packet) {
  const Context context;
  if (context.is_forwarded()) return kPass;
  if (context.scratch->segment.is_syn() || context.get_observations().translated_port == 0 ||
      find_redirect(*context.scratch) != nullptr || (find_hooks(packet) & kNatHook) == 0) {
    return kDrop;
  }
  packet->tc_index = kProbeIndex;
  return kPass;
}

// True if conntrack has seen both directions of the connection to which `segment` belongs.
SYNTICK_INLINE bool fits_entry(const TrackedFlow& tracked, const Segment& segment) {
  const uint32_t max_lag = tracked.tcp_state == TCP_CONNTRACK_SYN_RECV ? 0 : 1 << 20;
  return (tracked.status & IPS_SEEN_REPLY) != 0 && tracked.client_end - segment.sequence <= max_lag &&
         tracked.server_end - segment.acknowledgement <= max_lag;
}

// True if the current packet's connection opened on this host, before the service was forwarded.
SYNTICK_BPF_FUNCTION int fits_local_socket(__sk_buff* packet) {
  const Scratch& scratch = get_singleton(scratch_map);
  bpf_sock* socket = find_socket(packet, scratch.segment.flow);
  if (socket == nullptr) return false;
  const bool is_matching = inspect_tuple(socket, scratch.segment).state == TupleState::kMatching;
  release_socket(socket);
  return is_matching;
}

// For a segment without a cookie that fits no entry. True if conntrack would not pick it up, and it may have
// overtaken its completion. A lost session's segment passes once its client has repeated it.
SYNTICK_BPF_FUNCTION int may_precede_completion(__sk_buff* packet, int has_entry) {
  const Scratch& scratch = get_singleton(scratch_map);
  if (is_bare_ack(scratch.segment)) return false;
  const bool is_invalid =
      has_entry ? scratch.tracked.tcp_state >= TCP_CONNTRACK_LAST_ACK : (scratch.segment.flags & kFin) != 0;
  if (!is_invalid || fits_local_socket(packet)) return false;
  update_retransmission_record();
  return !scratch.deferral.retransmission.is_stream_head;
}

SYNTICK_INLINE Verdict pass_to_listener(const Context& context) {
  release_completion(*context.scratch);
  context.count_packet(Steering::kUnprotected);
  return kPass;
}

// Leaves the completion to conntrack's pickup, whose entry checks no sequence numbers.
SYNTICK_INLINE Verdict forward_without_entry(__sk_buff* packet, const Context& context) {
  if (apply_to_entry(packet, kExpireEntry)) apply_to_entry(packet, kExpireEntry);  // the lookup deletes it
  record_completion(kAttempted);
  packet->tc_index = kHostCheckedIndex;
  return pass_to_listener(context);
}

// For a completion whose SYN has left the scratch's `tracked`.
SYNTICK_INLINE Verdict track_forwarded_handshake(__sk_buff* packet, const Context& context) {
  const Stage stage = context.scratch->stage;
  if (stage == Stage::kTrackedOnInterface) return forward_without_entry(packet, context);
  return send_missed_segments(packet, *context.scratch,
                              stage == Stage::kTracked ? Stage::kTrackedOnInterface : Stage::kTracked);
}

// Conntrack does not tell how much of the server's stream is acknowledged.
SYNTICK_INLINE OldConnection describe_connection(const TrackedFlow& tracked) {
  constexpr uint32_t kMaxWindow = 1 << 22;
  return {tracked.client_end, tracked.server_end - kMaxWindow, tracked.server_end + kMaxWindow};
}

// For a segment other than a SYN. The replay set has a forwarded
// completion under kAttempted, and a refused one under kOpened.
SYNTICK_INLINE Verdict forward_segment(__sk_buff* packet, const Context& context) {
  Scratch& scratch = *context.scratch;
  const TrackedFlow& tracked = scratch.tracked;
  const Stage stage = scratch.stage;
  if (stage == Stage::kSynSent) set_syn_in_flight(false);
  if (!scratch.segment.is_completion_candidate()) {
    const Verdict verdict = find_peer_session(packet, false);
    return verdict == kLocal ? kPass : verdict;
  }
  const bool has_entry = apply_to_entry(packet, kReadEntry);
  if (has_entry && fits_entry(tracked, scratch.segment)) [[likely]] {
    if (tracked.tcp_state == TCP_CONNTRACK_SYN_RECV) {
      scratch.fits_half_open_entry = true;
      if (const Verdict verdict = claim_translated_handshake(packet); verdict != kLocal) return verdict;
      record_completion(kAttempted);
    } else if (tracked.tcp_state == TCP_CONNTRACK_CLOSE && (tracked.status & IPS_ASSURED) == 0) {
      // release_half_open_socket() may have closed the entry of a handshake that a peer has opened.
      if (const Verdict verdict = find_peer_session(packet, false); verdict != kLocal) return verdict;
      if (!may_reset_segment()) return kDrop;
    }
    return pass_to_listener(context);
  }
  if (const Verdict verdict = find_peer_session(packet, false); verdict != kLocal) return verdict;
  // A later segment that acknowledges the SYN-ACK opens the connection too.
  if (has_entry && tracked.tcp_state == TCP_CONNTRACK_SYN_RECV &&
      tracked.server_end == scratch.segment.acknowledgement) {
    claim_linux_handshake();
  }
  // Strict rules would end this connection if it lost its entry.
  const bool is_open = has_entry && (tracked.status & IPS_SEEN_REPLY) != 0 &&
                       tracked.tcp_state >= TCP_CONNTRACK_ESTABLISHED &&
                       tracked.tcp_state <= TCP_CONNTRACK_CLOSE_WAIT;
  if (is_open) {
    scratch.old_connection = describe_connection(tracked);
    scratch.old_route = {};
    if (const Verdict verdict = handle_challenge_answer(packet); verdict != kNoAnswer) return verdict;
  }
  const bool has_only_syn = has_entry && tracked.tcp_state == TCP_CONNTRACK_SYN_SENT;
  // A replay must not replace the entry of a later connection.
  if (AdmissionChecks{packet, context, nullptr}.validate_cookie() != CookieState::kValid ||
      is_recorded_completion(kAttempted)) {
    if (!is_open && !may_reset_segment() && !fits_local_socket(packet)) return kDrop;
    // Conntrack would call it invalid, and this host would reset it.
    const bool is_early =
        has_only_syn || (is_open ? is_challenged() : may_precede_completion(packet, has_entry));
    return is_early ? kDrop : pass_to_listener(context);
  }
  if (fits_local_socket(packet)) return pass_to_listener(context);
  if (stage == Stage::kRefuse) return refuse_completion(packet);
  if (is_recorded_completion(kOpened) || find_host_obstacles(packet) != 0) return reset_client(packet);
  // Conntrack keeps a SYN's entry only after the last rule has accepted it.
  const bool is_syn_accepted = has_only_syn && tracked.client_end == scratch.segment.sequence;
  // The delayed ACK of an aborted handshake must not replace the entry of a later connection either.
  if ((stage == Stage::kResubmit || !is_syn_accepted) && has_handshake_flag(kAborted)) {
    record_completion(kOpened);
    return kDrop;
  }
  if (refuses_new_clients() && !is_syn_accepted && !is_open && is_first_admission(stage)) return kMustRefuse;
  if (const Verdict verdict = claim_completion(packet, Capacity::kAvailable); verdict != kLocal)
    return verdict;
  if (is_syn_accepted) return track_forwarded_handshake(packet, context);
  if (const Verdict verdict = is_open ? challenge_client(packet) : kMayOpen; verdict != kMayOpen)
    return verdict;
  const uint32_t hooks = find_hooks(packet);
  if ((hooks & kNatHook) == 0) return pass_to_listener(context);  // the rule is gone
  const Verdict verdict = take_firewall_step(packet, hooks, Destination::kOtherHost);
  return verdict == kMayOpen ? pass_to_listener(context) : verdict;
}

}  // namespace syntick::server
