// Lets the host's firewall decide whether a completion may open its connection (docs/firewalls.md).
//
// Netfilter never saw the handshake's SYN, so it gets a reconstructed one. The process's programs take that
// from the application's listener (server/bpf/observers/handshakes.hpp). Without them it is assigned to a
// sentinel (server/loader/sentinel.hpp), which `socket` matches then see instead of that listener. If the
// rules may have such a match, the SYN goes to the listener itself, whose answer is dropped.
#pragma once

#include "server/bpf/completion/flow_locks.hpp"
#include "server/bpf/completion/upcalls.hpp"
#include "server/bpf/firewall/egress.hpp"
#include "server/bpf/firewall/lower_devices.hpp"
#include "server/bpf/firewall/self_test.hpp"
#include "server/bpf/firewall/tracking.hpp"
#include "server/bpf/firewall/verdict_observers.hpp"
#include "server/bpf/packet/floods.hpp"

struct net___generation {
  struct {
    uint32_t base_seq;  // older kernels keep it out of reach
  } nft;
};

namespace syntick::server {

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, uint32_t, 1> nft_generation{};

// The handshake's SYN has not reached its sentinel.
inline constexpr uint32_t kSentinelMissedMark = 0x8000'0011;

// Where a reconstructed SYN goes after the rules.
enum SynTarget : uint32_t { kObserver, kListener };

SYNTICK_BPF_FUNCTION int has_input_observer(__sk_buff* packet) { return detect_input_observer(packet); }

// True unless the process has read the nftables ruleset, or is about to.
SYNTICK_BPF_FUNCTION int may_have_new_rules(__sk_buff* packet) {
  const Context context;
  if (bpf_sock* sentinel = context && is_process_running(context) ? find_sentinel(packet, 0) : nullptr) {
    const bool has_owner = sentinel->state == BPF_TCP_ESTABLISHED;  // a heartbeat outlasts its process
    release_socket(sentinel);
    if (has_owner) return false;
  }
  const auto* host = reinterpret_cast<const net___generation*>(get_namespace(packet));
  const uint32_t* generation = find_value(nft_generation, 0);
  return generation == nullptr ||
         !__builtin_preserve_field_info(host->nft.base_seq, /* BPF_CORE_FIELD_EXISTS */ 2) ||
         SYNTICK_READ_KERNEL(host->nft.base_seq) != *generation;
}

// True if NAT may forward the current packet's client, although it has not forwarded the self-test's.
SYNTICK_INLINE bool may_be_diverted(__sk_buff* packet) { return (find_hooks(packet) & kNatHook) != 0; }

SYNTICK_BPF_FUNCTION int can_check_firewall(__sk_buff* packet) {
  return can_observe_verdicts(
      packet, [packet]() __attribute__((always_inline)) { return find_hooks(packet); },
      [packet]() __attribute__((always_inline)) { return has_input_observer(packet); });
}

SYNTICK_BPF_FUNCTION int assign_to_sentinel(__sk_buff* packet, uint32_t hooks) {
  bpf_sock* sentinel = find_sentinel(packet, hooks);
  if (sentinel == nullptr) return false;
  const long error = call_helper<BPF_FUNC_sk_assign>(packet, sentinel, uint64_t{0});
  release_socket(sentinel);
  return error == 0;
}

// Keeps a SYN from the application's listener, and has its verdict recorded under `hash`. Returns the
// verdict.
SYNTICK_BPF_FUNCTION int observe_syn(__sk_buff* packet, uint32_t hooks, uint32_t hash) {
  // Like a dropped SYN, it is tried again.
  if (!has_input_observer(packet) && !assign_to_sentinel(packet, hooks)) return kDrop;
  call_helper<BPF_FUNC_set_hash>(packet, hash);
  set_syn_in_flight(true);
  return kPass;
}

// Returns the SynTarget for the current packet's handshake.
SYNTICK_BPF_FUNCTION uint32_t select_syn_target(__sk_buff* packet) {
  const Context context;
  if (!context || context.scratch->is_self_test) return kObserver;
  if (context.is_forwarded()) return kListener;
  if (has_input_observer(packet) || test_handshake_mark(kListenerAnsweredMark, false)) return kObserver;
  return has_socket_rule() || may_have_new_rules(packet) || test_handshake_mark(kSentinelMissedMark, false)
             ? kListener
             : kObserver;
}

// Gives a reconstructed SYN to the IP layer. Returns the verdict.
SYNTICK_BPF_FUNCTION int deliver_syn(__sk_buff* packet, uint32_t target, uint32_t hash) {
  const Context context;
  if (!context) return kDrop;
  packet->tc_index = context.is_forwarded() || may_be_diverted(packet) ? kForwardedSynIndex : 0;
  if (target == kObserver) return observe_syn(packet, find_hooks(packet), hash);
  set_syn_in_flight(true);
  return kPass;
}

// Queues the completion again, and turns the original into its SYN. Returns the verdict.
SYNTICK_BPF_FUNCTION int submit_syn(__sk_buff* packet, uint64_t hash) {
  const Context context;
  if (!context) return kDrop;
  if (!requeue_copy(packet, *context.scratch, Stage::kSynSent)) return postpone_completion(packet);
  context.count_packet(Steering::kSynSubmitted);
  return substitute_syn(packet, context) ? deliver_syn(packet, select_syn_target(packet), hash) : kDrop;
}

// Sets `mark`, and lets the current packet's handshake submit another SYN at once. False, without the latter,
// if it had that mark.
SYNTICK_BPF_FUNCTION int restart_handshake(uint32_t mark) {
  const Scratch* scratch = find_value(scratch_map, 0);
  SynVerdictTable* table = find_value(syn_verdicts, 0);
  if (scratch == nullptr || table == nullptr || test_handshake_mark(mark, true)) return false;
  return read_syn_record(*table, scratch->segment).set_verdict(SynVerdict::kUnknown);
}

// For a reconstructed SYN that has left a half-open socket, and so has passed the rules. If it was meant for
// an observer, a rule may have diverted it, so it is repeated once. Returns false after that.
SYNTICK_BPF_FUNCTION int record_half_open_socket(__sk_buff* packet) {
  const Scratch* scratch = find_value(scratch_map, 0);
  SynVerdictTable* table = find_value(syn_verdicts, 0);
  if (scratch == nullptr || table == nullptr) return false;
  if (select_syn_target(packet) == kObserver) return restart_handshake(kListenerAnsweredMark);
  test_handshake_mark(kListenerAnsweredMark, true);
  return read_syn_record(*table, scratch->segment).claim_entry(SynVerdict::kAcceptedEarlier, scratch->now_ms);
}

// Has the completion repeat its admission. Returns the verdict.
SYNTICK_INLINE int requeue_completion(__sk_buff* packet, Scratch& scratch) {
  if (requeue_copy(packet, scratch, Stage::kWaiting)) return kDrop;
  return defer_segment(packet, static_cast<uint32_t>(Reason::kServerFull));
}

// For a valid completion that is about to change its tuple's socket or conntrack entry. Returns kMayOpen or
// the verdict.
SYNTICK_BPF_FUNCTION int wait_for_flow_lock(__sk_buff* packet) {
  const Context context;
  if (!context) return kDrop;
  if ((!context.scratch->is_rewritten && find_hooks(packet) == 0) || try_lock_flow()) return kMayOpen;
  if (context.scratch->stage != Stage::kWaiting && !verify_checksums(packet)) {
    context.count_packet(Outcome::kBadChecksum);
    return kDrop;
  }
  return requeue_completion(packet, *context.scratch);
}

// Runs at the ingress of the loopback device, where it finds a segment of send_missed_segments().
SYNTICK_BPF_SECTION("tc") int syntick_proxied(__sk_buff* packet) {
  if (packet->tc_index == kOpeningZoneIndex || packet->tc_index == kClientZoneIndex) [[unlikely]] {
    packet->priority = packet->tc_index == kOpeningZoneIndex ? kOpeningPriority : kClientZonePriority;
    packet->tc_index = kConntrackOnlyIndex;
  }
  return kPass;
}

// Returns the verdict.
SYNTICK_BPF_FUNCTION int reset_client(__sk_buff* packet) {
  const Context context;
  if (!context) return kDrop;
  if (context.scratch->is_self_test) return kDrop;
  release_completion(*context.scratch);
  return send_reset(packet);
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
  const SynRecord record = read_syn_record(*table, scratch.segment);
  const uint64_t age_ms = record.get_age_ms(scratch.now_ms);
  const auto wait_for_claimant = [&]() __attribute__((always_inline)) {
    return requeue_completion(packet, scratch);
  };
  switch (record.get_verdict()) {
    case SynVerdict::kUnknown:
      if (record.is_reserved(scratch.now_ms))
        return defer_segment(packet, static_cast<uint32_t>(Reason::kServerFull));
      break;
    case SynVerdict::kPending:
    case SynVerdict::kAnswered:
      if (age_ms < kClaimTimeoutMs) return wait_for_claimant();
      break;
    case SynVerdict::kAccepted:
      if (age_ms < kClaimTimeoutMs) return wait_for_claimant();
      [[fallthrough]];
    case SynVerdict::kAcceptedEarlier:
    case SynVerdict::kAcceptedLate:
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
  apply_to_entry(packet, kExpireEntry);  // an earlier connection's would make the SYN invalid or established
  return submit_syn(packet, record.get_hash());
}

// For the stages of submit_syn(). Returns kMayOpen or the verdict.
SYNTICK_BPF_FUNCTION int apply_syn_verdict(__sk_buff* packet, uint32_t hooks) {
  const Context context;
  SynVerdictTable* table = find_value(syn_verdicts, 0);
  if (!context || table == nullptr) return kDrop;
  Scratch& scratch = *context.scratch;
  set_syn_in_flight(false);
  const SynRecord record = read_syn_record(*table, scratch.segment);
  switch (record.get_verdict()) {
    case SynVerdict::kAccepted:
      return track_handshake(packet, hooks);
    case SynVerdict::kAnswered:
      if (restart_handshake(kListenerAnsweredMark)) return requeue_completion(packet, scratch);
      [[fallthrough]];
    case SynVerdict::kPending:
      // Linux forwards no SYN that has a sentinel.
      if (may_be_diverted(packet) && !has_input_observer(packet) && select_syn_target(packet) == kObserver &&
          restart_handshake(kSentinelMissedMark))
        return requeue_completion(packet, scratch);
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
  // An immediate retry would evict the other handshake in turn, without end.
  return postpone_completion(packet);
}

// The self-test's last step before it opens its connection: a substitute takes the path of a client's SYN.
// The rules may refuse it, but then also the completion. Returns kMayOpen or the verdict.
SYNTICK_BPF_FUNCTION int test_syn_path(__sk_buff* packet, uint32_t hooks) {
  const Context context;
  SynVerdictTable* table = find_value(syn_verdicts, 0);
  if (!context || table == nullptr) return kDrop;
  const SynRecord record = read_syn_record(*table, context.scratch->segment);
  if (context.scratch->stage != Stage::kSynSent) {
    if (!record.claim_entry(SynVerdict::kPending, context.scratch->now_ms)) return kDrop;
    return submit_syn(packet, record.get_hash());
  }
  set_syn_in_flight(false);
  if (record.get_verdict() == SynVerdict::kPending) context.count_packet(Steering::kFirewallDropped);
  if ((hooks & kNatHook) == 0 || !apply_to_entry(packet, kReadEntry) || context.scratch->tracked.is_reply)
    return kMayOpen;
  // Linux's reset would count as a failure at once, but a full backlog may be the cause.
  context.count_packet(Steering::kUnprotected);
  return finish_self_test(packet);
}

// For a completion that admission has accepted. Returns kMayOpen or the verdict.
SYNTICK_BPF_FUNCTION int check_firewall(__sk_buff* packet) {
  const Context context;
  if (!context || (context.scratch->is_self_test && is_stale_self_test())) return kDrop;
  if (find_host_obstacles(packet) != 0) return reset_client(packet);
  mark_tuple_used();
  const uint32_t hooks = find_hooks(packet);
  if (hooks == 0) return kMayOpen;
  int verdict = wait_for_flow_lock(packet);
  if (verdict != kMayOpen) return verdict;
  switch (context.scratch->stage) {
    case Stage::kSynSent:
      if (!context.skips_syn()) return apply_syn_verdict(packet, hooks);
      break;
    case Stage::kTracked:
    case Stage::kTrackedOnInterface:
    case Stage::kPickedUp:
    case Stage::kTrackedWithoutSyn:
      verdict = verify_tracking(packet, hooks);
      break;
    default:
      if (!context.skips_syn()) return claim_handshake(packet, hooks);
      if ((hooks & kConntrackHook) != 0) return track_handshake_without_syn(packet, Stage::kTracked);
  }
  return verdict == kMayOpen && context.skips_syn() ? test_syn_path(packet, hooks) : verdict;
}

}  // namespace syntick::server
