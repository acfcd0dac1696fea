// Shows this host's firewall and conntrack the handshakes of a service that NAT forwards, as to a container's
// published port. Another server, in the listener's network namespace, opens the connections.
#pragma once

#include "server/bpf/completion/admission.hpp"

namespace syntick::server {

// The current packet's completion has replaced the entry of a connection that may still exist.
inline constexpr uint32_t kReplacedEntryMark = 0x8000'0000;
// It waits for that connection's probes, has become one of them, and its own client has answered.
inline constexpr uint32_t kProbingMark = 0x8000'0014;
inline constexpr uint32_t kProbeSentMark = 0x8000'0012;
inline constexpr uint32_t kProbeAnsweredMark = 0x8000'0013;
// Its client has sent something that TCP retransmits, and it has replaced the entry before the probes' end.
inline constexpr uint32_t kRetransmittingMark = 0x8000'0015;
inline constexpr uint32_t kReplacedEarlyMark = 0x8000'0016;

// By hash_client(), for a forwarded connection whose tuple a completion has claimed: the jiffies of its last
// segment since then, or 0.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_LRU_HASH, uint32_t, uint64_t, 1 << 14> probed_clients{};

// Nonzero once NAT has forwarded a reconstructed SYN of a service without Policy::kForward.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, uint32_t, 1> has_forwarding{};
SYNTICK_BPF_PERSISTENT(has_forwarding);

// True if the routes send the local flow of the scratch's `tracked` to another host.
SYNTICK_BPF_FUNCTION int has_forwarding_route(__sk_buff* packet) {
  constexpr uint8_t kIpv4Family = 2;
  constexpr uint8_t kIpv6Family = 10;
  const Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr) return false;
  const Flow& flow = scratch->tracked.local_flow;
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
  if (!context) return false;
  const Scratch& scratch = *context.scratch;
  return !scratch.is_self_test && scratch.segment.is_completion_candidate() &&
         context.select_policy() != Policy::kStock && apply_to_entry(packet, kReadEntry) &&
         !scratch.tracked.is_reply && (scratch.tracked.status & IPS_DST_NAT) != 0 &&
         has_forwarding_route(packet);
}

// True if NAT forwards the current packet. The rules may treat its source unlike the self-test's, so the
// entry of its own SYN also counts.
SYNTICK_INLINE bool detect_forwarding(__sk_buff* packet, const Context& context) {
  if (context.is_forwarded()) return true;
  uint32_t* flag = find_value(has_forwarding, 0);
  if (flag == nullptr || (!*flag && (context.scratch->stage != Stage::kSynSent || !may_be_diverted(packet))))
      [[likely]]
    return false;
  if (!has_forwarded_entry(packet)) return false;
  if (!*flag) *flag = true;
  return true;
}

// True if conntrack has seen both directions of the connection to which `segment` belongs.
SYNTICK_INLINE bool fits_entry(const TrackedFlow& tracked, const Segment& segment) {
  const uint32_t max_lag = tracked.tcp_state == TCP_CONNTRACK_SYN_RECV ? 0 : 1 << 20;
  return (tracked.status & IPS_SEEN_REPLY) != 0 && tracked.client_end - segment.sequence <= max_lag &&
         tracked.server_end - segment.acknowledgement <= max_lag;
}

// True if the current packet's connection opened on this host, before the service was forwarded.
SYNTICK_BPF_FUNCTION int fits_local_socket(__sk_buff* packet) {
  const Scratch* scratch = find_value(scratch_map, 0);
  bpf_sock* socket = scratch == nullptr ? nullptr : find_socket(packet, scratch->segment.flow);
  if (socket == nullptr) return false;
  const bool is_matching = inspect_tuple(socket, scratch->segment).state == TupleState::kMatching;
  release_socket(socket);
  return is_matching;
}

SYNTICK_INLINE int pass_to_listener(const Context& context) {
  release_completion(*context.scratch);
  context.count_packet(Steering::kUnprotected);
  return kPass;
}

// Leaves the completion to conntrack's pickup, whose entry checks no sequence numbers. Returns the verdict.
SYNTICK_INLINE int forward_without_entry(__sk_buff* packet, const Context& context) {
  if (apply_to_entry(packet, kExpireEntry)) apply_to_entry(packet, kExpireEntry);  // the lookup deletes it
  record_completion(kAttempted);
  return pass_to_listener(context);
}

// For a completion whose SYN has left the scratch's `tracked`. Returns the verdict.
SYNTICK_INLINE int track_forwarded_handshake(__sk_buff* packet, const Context& context) {
  const Stage stage = context.scratch->stage;
  // The probes may not have reached the client. Then both connections must pass, and the listener's server
  // decides.
  if ((test_handshake_mark(kReplacedEntryMark, false) && !test_handshake_mark(kProbeAnsweredMark, false)) ||
      test_handshake_mark(kReplacedEarlyMark, false) || stage == Stage::kTrackedOnInterface)
    return forward_without_entry(packet, context);
  return send_missed_segments(
      packet, static_cast<uint32_t>(stage == Stage::kTracked ? Stage::kTrackedOnInterface : Stage::kTracked));
}

// For a completion that does not fit the connection of the scratch's `tracked`. Strict rules would end that
// connection if it lost its entry. Returns kMayOpen once it is abandoned, or else kMustRefuse or the verdict.
SYNTICK_BPF_FUNCTION int probe_forwarded_connection(__sk_buff* packet) {
  constexpr uint64_t kSilentIdleMs = 3'600'000;
  const Context context;
  if (!context) return kDrop;
  if (test_handshake_mark(kReplacedEntryMark, false) &&
      get_stage_source(context.scratch->stage) == StageSource::kBacklog)
    return kMayOpen;
  Scratch& scratch = *context.scratch;
  const uint32_t key = hash_client(scratch.segment.flow);
  test_handshake_mark(kProbingMark, true);
  const uint64_t no_time = 0;
  call_helper<BPF_FUNC_map_update_elem>(&probed_clients, &key, &no_time, uint64_t{BPF_NOEXIST});
  const uint64_t* last_time = find_value(probed_clients, key);
  if (last_time == nullptr) return postpone_completion(packet);
  const uint64_t receive_time = *static_cast<const volatile uint64_t*>(last_time);
  const uint64_t idle_ms = receive_time == 0 ? kSilentIdleMs
                                             : (call_helper<BPF_FUNC_jiffies64, uint64_t>() - receive_time) *
                                                   context.configuration->jiffy_us / 1000;
  // Without the process, only retransmissions time the probes. A client that waits for a greeting sends
  // nothing after its answer to the first one.
  if (!is_bare_ack(scratch.segment)) test_handshake_mark(kRetransmittingMark, true);
  if (!is_process_running(context) && receive_time == 0 && test_handshake_mark(kProbeAnsweredMark, false) &&
      !test_handshake_mark(kRetransmittingMark, false)) {
    test_handshake_mark(kReplacedEarlyMark, true);
    return kMayOpen;
  }
  const auto send_probe = [&]() __attribute__((always_inline)) {
    test_handshake_mark(kProbeSentMark, true);
    scratch.output = {.flow = scratch.segment.flow.get_reverse(),
                      .sequence = scratch.tracked.server_end - 1,
                      .acknowledgement = scratch.tracked.client_end,
                      .flags = kAck};
    return send_reply(packet);
  };
  return probe_used_tuple(packet, context, idle_ms, send_probe, []() __attribute__((always_inline)) {
    test_handshake_mark(kReplacedEntryMark, true);
    return kMayOpen;
  });
}

// For a segment other than a SYN. Returns kMustRefuse or the verdict. The replay set has a forwarded
// completion under kAttempted, and a refused one under kOpened.
SYNTICK_INLINE int forward_segment(__sk_buff* packet, const Context& context) {
  Scratch& scratch = *context.scratch;
  const TrackedFlow& tracked = scratch.tracked;
  const Stage stage = scratch.stage;
  if (stage == Stage::kSynSent) set_syn_in_flight(false);
  if (!scratch.segment.is_completion_candidate()) return kPass;
  const bool has_entry = apply_to_entry(packet, kReadEntry);
  if (has_entry && fits_entry(tracked, scratch.segment)) [[likely]] {
    if (tracked.tcp_state == TCP_CONNTRACK_SYN_RECV) record_completion(kAttempted);
    if (uint64_t* last_time = find_value(probed_clients, hash_client(scratch.segment.flow))) [[unlikely]]
      *last_time = call_helper<BPF_FUNC_jiffies64, uint64_t>();
    return pass_to_listener(context);
  }
  // The answer follows the client's unacknowledged data, so it need not have a valid cookie.
  if (is_first_admission(stage) && is_bare_ack(scratch.segment) && test_handshake_mark(kProbeSentMark, false))
    test_handshake_mark(kProbeAnsweredMark, true);
  const bool has_only_syn = has_entry && tracked.tcp_state == TCP_CONNTRACK_SYN_SENT;
  // A replay must not replace the entry of a later connection.
  if (AdmissionChecks{packet, context, nullptr}.validate_cookie() != CookieState::kValid ||
      is_recorded_completion(kAttempted)) {
    // Conntrack would call it invalid, and this host would reset it.
    const bool is_probing =
        test_handshake_mark(kProbingMark, false) && !test_handshake_mark(kReplacedEntryMark, false);
    return has_only_syn || (has_entry && is_probing) ? kDrop : pass_to_listener(context);
  }
  if (fits_local_socket(packet)) return pass_to_listener(context);
  if (stage == Stage::kRefuse) return refuse_completion(packet);
  if (is_recorded_completion(kOpened) || find_host_obstacles(packet) != 0) return reset_client(packet);
  // Conntrack keeps a SYN's entry only after the last rule has accepted it.
  const bool is_syn_accepted = has_only_syn && tracked.client_end == scratch.segment.sequence;
  // The delayed ACK of an aborted handshake must not replace the entry of a later connection either.
  if ((stage == Stage::kResubmit || !is_syn_accepted) && test_handshake_mark(kAbortMark, false)) {
    record_completion(kOpened);
    return kDrop;
  }
  if (is_syn_accepted) return track_forwarded_handshake(packet, context);
  if (has_entry && (tracked.status & IPS_SEEN_REPLY) != 0 && tracked.tcp_state >= TCP_CONNTRACK_ESTABLISHED &&
      tracked.tcp_state <= TCP_CONNTRACK_CLOSE_WAIT) {
    if (const int verdict = probe_forwarded_connection(packet); verdict != kMayOpen) return verdict;
  }
  // The old connection may also have ended by itself.
  if (test_handshake_mark(kProbingMark, false)) test_handshake_mark(kReplacedEntryMark, true);
  const uint32_t hooks = find_hooks(packet);
  if ((hooks & kNatHook) == 0) return pass_to_listener(context);  // the rule is gone
  const int verdict =
      stage == Stage::kSynSent ? apply_syn_verdict(packet, hooks) : claim_handshake(packet, hooks);
  return verdict == kMayOpen ? pass_to_listener(context) : verdict;
}

}  // namespace syntick::server
