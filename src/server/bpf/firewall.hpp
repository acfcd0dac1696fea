// Lets the host's firewall decide whether a completion may open its connection (docs/firewalls.md).
//
// Netfilter never saw the handshake's SYN, so it gets a reconstructed one. That is assigned to a sentinel
// (server/sentinel.hpp), which records its arrival instead of answering it.
#pragma once

#include "server/bpf/floods.hpp"
#include "server/bpf/syn_verdicts.hpp"
#include "server/bpf/tracking.hpp"
#include "server/bpf/upcalls.hpp"

namespace syntick::server {

// Returns a reference that release_socket() must drop, or null.
SYNTICK_INLINE bpf_sock* find_sentinel(__sk_buff* packet, uint32_t hooks) {
  constexpr uint32_t kLoopbackAddress = __builtin_bswap32(0x7f00'0001);
  // NAT detaches any other socket than a transparent one, but rules may exempt the packets of those.
  const uint32_t* port =
      find_value(sentinel_ports, (hooks & kNatHook) != 0 ? kTransparentSentinel : kPlainSentinel);
  if (port == nullptr) return nullptr;
  const uint16_t wire_port = __builtin_bswap16(*port);
  decltype(bpf_sock_tuple::ipv4) tuple{kLoopbackAddress, kLoopbackAddress, wire_port, wire_port};
  auto* socket = call_helper<BPF_FUNC_skc_lookup_tcp, bpf_sock*>(packet, &tuple, sizeof(tuple),
                                                                 int64_t{BPF_F_CURRENT_NETNS}, uint64_t{0});
  if (socket == nullptr || socket->state == BPF_TCP_ESTABLISHED || socket->state == BPF_TCP_FIN_WAIT1)
    return socket;
  release_socket(socket);
  return nullptr;
}

// False if the host has a firewall, and its sentinel is gone. A cookie could then open no connection.
SYNTICK_BPF_FUNCTION int can_check_firewall(__sk_buff* packet) {
  Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr) return false;
  // A flood costs one check per tick and address family.
  const uint64_t jiffies = call_helper<BPF_FUNC_jiffies64, uint64_t>();
  uint64_t& checked_jiffies = scratch->sentinel_jiffies[scratch->segment.flow.is_ipv4() ? 1 : 0];
  if (checked_jiffies == jiffies) return true;
  if (const uint32_t hooks = find_hooks(packet); hooks != 0) {
    bpf_sock* sentinel = find_sentinel(packet, hooks);
    if (sentinel == nullptr) return false;
    release_socket(sentinel);
  }
  checked_jiffies = jiffies;
  return true;
}

// Queues the completion again, and turns the original into its SYN. Returns the verdict.
SYNTICK_BPF_FUNCTION int submit_syn(__sk_buff* packet, uint32_t hooks, uint32_t hash) {
  const Context context;
  if (!context) return kDrop;
  apply_to_entry(packet, kExpireEntry);  // an earlier connection's would make the SYN invalid or established
  requeue_copy(packet, *context.scratch, Stage::kSynSent);
  bpf_sock* sentinel = find_sentinel(packet, hooks);
  if (sentinel == nullptr) return kDrop;  // like a dropped SYN, it is tried again
  const bool is_assigned = substitute_syn(packet, *context.scratch) &&
                           call_helper<BPF_FUNC_sk_assign>(packet, sentinel, uint64_t{0}) == 0;
  release_socket(sentinel);
  if (!is_assigned) return kDrop;
  call_helper<BPF_FUNC_set_hash>(packet, hash);
  set_syn_in_flight(true);
  context.count_packet(Steering::kSynSubmitted);
  return kPass;
}

// Returns the verdict.
SYNTICK_BPF_FUNCTION int reset_client(__sk_buff* packet) {
  const Context context;
  if (!context) return kDrop;
  Scratch& scratch = *context.scratch;
  scratch.output = {
      .flow = scratch.segment.flow.get_reverse(), .sequence = scratch.segment.acknowledgement, .flags = kRst};
  return send_reply(packet);
}

// For a completion that has not submitted a SYN itself. Returns kMayOpen or the verdict.
SYNTICK_BPF_FUNCTION int claim_handshake(__sk_buff* packet, uint32_t hooks) {
  constexpr uint64_t kClaimTimeoutMs = 48;  // a full backlog may have lost the packet that claimed it
  // The rules count a refused client again about as often as TCP would retransmit its SYN.
  constexpr uint64_t kRefusalTimeoutMs = 900;
  constexpr uint64_t kAcceptanceTimeoutMs = 30'000;
  const Context context;
  SynVerdictTable* table = find_value(syn_verdicts, 0);
  if (!context || table == nullptr) return kDrop;
  Scratch& scratch = *context.scratch;
  if (scratch.stage != Stage::kWaiting && !verify_checksums(packet)) {
    context.count_packet(Outcome::kBadChecksum);
    return kDrop;
  }
  const SynRecord record(*table, scratch.segment);
  const uint64_t age_ms = record.get_age_ms(scratch.now_ms);
  const auto wait_for_claimant = [&]() __attribute__((always_inline)) {
    return requeue_packet(packet, scratch, Stage::kWaiting);
  };
  switch (record.get_verdict()) {
    case SynVerdict::kUnknown:
      break;
    case SynVerdict::kPending:
    case SynVerdict::kProxied:
      if (age_ms < kClaimTimeoutMs) return wait_for_claimant();
      break;
    case SynVerdict::kAccepted:
      if (age_ms < kClaimTimeoutMs) return wait_for_claimant();
      [[fallthrough]];
    case SynVerdict::kAcceptedEarlier:
      // With NAT, a completion without an entry would be reset.
      if (age_ms >= kAcceptanceTimeoutMs || ((hooks & kNatHook) != 0 && !apply_to_entry(packet, kReadEntry)))
        break;
      if (!record.claim_entry(SynVerdict::kAccepted, scratch.now_ms)) return wait_for_claimant();
      return track_handshake(packet, hooks);
    case SynVerdict::kDropped:
      if (age_ms >= kRefusalTimeoutMs) break;
      if (scratch.stage != Stage::kResubmit) return kDrop;
      return defer_segment(packet, static_cast<uint32_t>(Reason::kFirewallDropped));
    case SynVerdict::kRejected:
      if (age_ms < kRefusalTimeoutMs) return reset_client(packet);
      break;
  }
  if (!record.claim_entry(SynVerdict::kPending, scratch.now_ms)) return wait_for_claimant();
  return submit_syn(packet, hooks, record.get_hash());
}

// For the stages of submit_syn(). Returns kMayOpen or the verdict.
SYNTICK_BPF_FUNCTION int apply_syn_verdict(__sk_buff* packet, uint32_t hooks) {
  const Context context;
  SynVerdictTable* table = find_value(syn_verdicts, 0);
  if (!context || table == nullptr) return kDrop;
  Scratch& scratch = *context.scratch;
  set_syn_in_flight(false);
  const SynRecord record(*table, scratch.segment);
  switch (record.get_verdict()) {
    case SynVerdict::kAccepted:
      return track_handshake(packet, hooks);
    case SynVerdict::kProxied:
      // SYNPROXY would now send a second SYN through the loopback device, and the later rules judge that.
      if (scratch.stage == Stage::kSynSent && !has_strict_loopback(packet)) {
        record.set_verdict(SynVerdict::kPending);
        set_syn_in_flight(true);
        return send_missed_segments(packet, static_cast<uint32_t>(Stage::kProxiedSynSent));
      }
      record.set_verdict(SynVerdict::kAccepted);
      return track_handshake_without_syn(packet);
    case SynVerdict::kPending:
      // A redirect detaches the sentinel, but only an accepted SYN leaves an entry.
      if (scratch.stage == Stage::kProxiedSynSent && apply_to_entry(packet, kReadEntry)) {
        record.set_verdict(SynVerdict::kAccepted);
        return track_handshake(packet, hooks);
      }
      if (!record.set_verdict(SynVerdict::kDropped)) break;
      context.count_packet(Steering::kFirewallDropped);
      // The client would retransmit a SYN, but never retransmits a bare ACK.
      return defer_segment(packet, static_cast<uint32_t>(Reason::kFirewallDropped));
    case SynVerdict::kRejected:
      context.count_packet(Steering::kFirewallRejected);
      return reset_client(packet);
    default:  // another handshake has evicted the entry
      break;
  }
  return requeue_packet(packet, scratch, Stage::kWaiting);
}

// The self-test has no SYN, which would use up the rules' limits, or be refused and logged. Returns kMayOpen
// or the verdict.
SYNTICK_BPF_FUNCTION int track_self_test(__sk_buff* packet, uint32_t hooks) {
  constexpr int64_t kFailureTimeoutMs = 3'600'000;
  const Context context;
  const ConntrackState* state = find_value(conntrack_state, 0);
  if (!context || state == nullptr || (hooks & kConntrackHook) == 0) return kMayOpen;
  const Flow& flow = context.scratch->segment.flow;
  const Endpoint& listener = context.configuration->self_test.listener;
  // Only a client's SYN reveals that the rules set a mark.
  const bool needs_edit =
      listener.address != flow.destination || listener.port != flow.destination_port ||
      (state->failed_edit_ms != 0 && context.scratch->now_ms - state->failed_edit_ms < kFailureTimeoutMs);
  if (kCanEditEntries || (hooks & kNatHook) == 0 || !needs_edit) return track_handshake_without_syn(packet);
  context.count_packet(Steering::kOpenFailed);
  return kDrop;
}

// For a completion that admission has accepted. Returns kMayOpen or the verdict.
SYNTICK_BPF_FUNCTION int check_firewall(__sk_buff* packet) {
  const Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr) return kDrop;
  mark_tuple_used();
  const uint32_t hooks = find_hooks(packet);
  if (hooks == 0) return kMayOpen;
  switch (scratch->stage) {
    case Stage::kSynSent:
    case Stage::kProxiedSynSent:
      return apply_syn_verdict(packet, hooks);
    case Stage::kTracked:
    case Stage::kTrackedOnInterface:
    case Stage::kPickedUp:
      return verify_tracking(packet);
    default:
      return scratch->is_self_test ? track_self_test(packet, hooks) : claim_handshake(packet, hooks);
  }
}

}  // namespace syntick::server
