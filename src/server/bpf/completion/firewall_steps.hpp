// Gives the state machine (state_machine.hpp) its observations, and carries out its actions.
#pragma once

#include "server/bpf/completion/flow_locks.hpp"
#include "server/bpf/completion/state_machine.hpp"
#include "server/bpf/completion/upcalls.hpp"
#include "server/bpf/firewall/lower_devices.hpp"
#include "server/bpf/firewall/self_test.hpp"
#include "server/bpf/firewall/submission.hpp"
#include "server/bpf/firewall/tracking.hpp"

namespace syntick::server {

// For a completion that cannot take its next step now. Its client may never repeat it, so the process does.
SYNTICK_BPF_FUNCTION Verdict postpone_completion(__sk_buff* packet) {
  release_handshake();
  return defer_segment(packet, Reason::kServerFull);
}

// Has the completion repeat its admission.
SYNTICK_INLINE Verdict requeue_completion(__sk_buff* packet, Scratch& scratch) {
  if (requeue_copy(packet, scratch, Stage::kWaiting)) return kDrop;
  return defer_segment(packet, Reason::kServerFull);
}

// For a valid completion that is about to change its tuple's socket or conntrack entry.
SYNTICK_BPF_FUNCTION Verdict wait_for_flow_lock(__sk_buff* packet) {
  const Context context;
  if ((!context.scratch->is_rewritten && find_hooks(packet) == 0) || try_lock_flow()) return kMayOpen;
  if (context.scratch->stage != Stage::kWaiting && !verify_checksums(packet)) {
    context.count_packet(Outcome::kBadChecksum);
    return kDrop;
  }
  return requeue_completion(packet, *context.scratch);
}

SYNTICK_BPF_FUNCTION Verdict reset_client(__sk_buff* packet) {
  const Scratch& scratch = get_singleton(scratch_map);
  if (scratch.is_self_test) return kDrop;
  release_completion(scratch);
  return send_reset(packet);
}

// Queues the completion again with `stage`, behind the segments that conntrack has missed.
SYNTICK_INLINE Verdict send_missed_segments(__sk_buff* packet, Scratch& scratch, Stage stage,
                                            int includes_ack = false) {
  if (!requeue_copy(packet, scratch, stage, kSecondPassFlag)) return postpone_completion(packet);
  return substitute_missed_segments(packet, stage, includes_ack);
}

// Sets the scratch's `tracked` and `opening_flow`, also if there is no entry.
SYNTICK_BPF_FUNCTION EntryState read_entry_state(__sk_buff* packet, uint32_t hooks) {
  const Context context;
  ConntrackState& state = get_singleton(conntrack_state);
  TrackedFlow& tracked = context.scratch->tracked;
  Flow& opening_flow = context.scratch->opening_flow = context.scratch->segment.flow;
  tracked = {.local_flow = opening_flow};
  // The rules in INPUT must see the self-test's completion where NAT sends a client's.
  if (context.skips_syn()) {
    const Endpoint& listener = context.configuration->self_test.listener;
    Flow& flow = tracked.local_flow;
    if (listener.address != flow.destination || listener.port != flow.destination_port)
      tracked.status = IPS_DST_NAT;
    flow.destination = listener.address;
    flow.destination_port = listener.port;
    if ((hooks & kConntrackHook) == 0) return EntryState::kAbsent;
    return apply_to_entry(packet, kFindEstablishedEntry) ? EntryState::kReplied : EntryState::kUnreplied;
  }
  if ((hooks & kConntrackHook) == 0 || !apply_to_entry(packet, kReadEntry)) return EntryState::kAbsent;
  if (tracked.tcp_state == TCP_CONNTRACK_NONE)
    return EntryState::kAbsent;  // insert_missing_entry()'s is unused
  opening_flow.source = tracked.local_flow.source;
  opening_flow.source_port = tracked.local_flow.source_port;
  if ((tracked.status & IPS_NAT_MASK) != 0 && !tracked.is_reply && !state.has_translated_flows)
    state.has_translated_flows = true;
  if (needs_resynchronization()) return EntryState::kUnreplied;
  if (tracked.tcp_state == TCP_CONNTRACK_CLOSE) return EntryState::kClosed;
  return (tracked.status & IPS_SEEN_REPLY) != 0 ? EntryState::kReplied : EntryState::kUnreplied;
}

// For a stage that may follow a packet in kOpeningZone. Each renews its entry for days, and only a confirmed
// opening deletes it. With IPS_FIXED_TIMEOUT, nothing could.
SYNTICK_BPF_FUNCTION int shorten_opening_entry(__sk_buff* packet) {
  const uint32_t hooks = find_hooks(packet);
  if ((hooks & kNatHook) == 0) return false;
  read_entry_state(packet, hooks);
  return apply_in_zone(packet, kOpeningZone, kShortenEntry);
}

// The process reads the `filter` table of iptables-legacy only on request, because that would create it.
SYNTICK_BPF_FUNCTION int has_state_rules(__sk_buff* packet) {
  FirewallState& firewall = get_singleton(firewall_state);
  const bool has_legacy_filter = has_module_hook(get_ip_hooks<kInput>(packet), 0);
  const uint64_t is_ipv4 = make_opaque<uint64_t>(is_ipv4_packet(packet)) & 1;
  if (has_legacy_filter && !firewall.has_legacy_filter[is_ipv4]) firewall.has_legacy_filter[is_ipv4] = true;
  return firewall.has_state_rules[is_ipv4] || (has_legacy_filter && !firewall.is_legacy_stateless[is_ipv4]);
}

SYNTICK_INLINE OpeningMethod get_refused_method(uint32_t flags) {
  if ((flags & kOpeningRefused) == 0 || (flags & (kOpenedTracked | kOpenedUntracked)) == 0)
    return OpeningMethod::kPlain;
  return (flags & kOpenedTracked) != 0 ? OpeningMethod::kTracked : OpeningMethod::kUntracked;
}

// Sets the observations that matter only beside NAT. Needs the scratch's `tracked`.
SYNTICK_BPF_FUNCTION int observe_nat(__sk_buff* packet, bpf::Words<Observations>* words) {
  const Scratch& scratch = get_singleton(scratch_map);
  const FirewallState& firewall = get_singleton(firewall_state);
  if (words == nullptr) return 0;
  Observations& seen = bpf::get_value(words);
  const TrackedFlow& tracked = scratch.tracked;
  seen.has_notrack_table = has_prerouting_rules(packet, kNotrackHookPriority);
  seen.has_zone_table = has_prerouting_rules(packet, kZoneHookPriority);
  seen.preferred_method = firewall.preferred_methods[scratch.service_index];
  const bool has_just_accepted = scratch.stage == Stage::kSynSent
                                     ? seen.verdict == SynVerdict::kAccepted
                                     : scratch.stage == Stage::kTupleFreed && scratch.is_rewritten;
  const bool is_syn_untracked = has_just_accepted && seen.entry == EntryState::kAbsent;
  const uint32_t flags = update_handshake_flags(is_syn_untracked ? kSynUntracked : 0);
  seen.is_syn_untracked = is_syn_untracked || (flags & kSynUntracked) != 0;
  seen.refused_method = scratch.is_self_test ? firewall.refused_test_method : get_refused_method(flags);
  const bool needs_editing = (tracked.status & IPS_DST_NAT) != 0 || tracked.mark != 0;
  // An untracked ACK would miss `ct state established accept`, and a later limit would count it.
  seen.needs_entry = needs_editing || has_state_rules(packet);
  seen.can_reverse_entry = kCanEditEntries || !needs_editing;
  return 0;
}

// The verifier checks this once, instead of once for each combination of observations.
SYNTICK_BPF_FUNCTION uint32_t run_state_machine(Stage stage, const bpf::Words<Observations>* words) {
  return __builtin_bit_cast(
      uint32_t, words == nullptr ? Step{Action::kDrop} : decide_next_step(stage, bpf::get_value(words)));
}

// Claims the next step's verdict, requests its prerequisite, and stores its method in the scratch.
SYNTICK_BPF_FUNCTION Action select_action(__sk_buff* packet, uint32_t hooks, Destination destination,
                                          EntryState entry) {
  Scratch& scratch = get_singleton(scratch_map);
  SynVerdictTable& table = get_singleton(syn_verdicts);
  FirewallState& firewall = get_singleton(firewall_state);
  const Stage stage = scratch.stage;
  const SynRecord record = read_syn_record(table, scratch);
  Observations seen{.has_nat = (hooks & kNatHook) != 0,
                    .destination = destination,
                    .verdict = record.get_verdict(),
                    .is_slot_reserved = record.is_reserved(scratch.now_ms),
                    .verdict_age_ms = static_cast<uint32_t>(record.get_age_ms(scratch.now_ms))};
  if (const Context context; context.skips_syn()) {
    seen.skips_syn = true;
    if (stage == Stage::kSynSent && seen.verdict == SynVerdict::kPending)
      context.count_packet(Steering::kFirewallDropped);
  }
  seen.entry = entry;
  if (seen.skips_syn || !follows_own_segments(stage)) {
    seen.can_observe_syn = get_observer_state(packet) == ObserverState::kReady;
  } else if (seen.entry == EntryState::kAbsent) {
    seen.is_aborted = has_handshake_flag(kAborted);
  }
  if (seen.has_nat) observe_nat(packet, bpf::get_words(seen));
  seen.has_reversed_entry = seen.has_zone_table && apply_in_zone(packet, kOpeningZone, kFindEstablishedEntry);

  const auto step = __builtin_bit_cast(Step, run_state_machine(stage, bpf::get_words(seen)));
  if (step.new_verdict != SynVerdict::kUnknown && !record.claim_entry(step.new_verdict, scratch.now_ms))
    return stage == Stage::kSynSent ? Action::kPostpone : Action::kWait;
  if (const uint64_t index = make_opaque<uint64_t>(step.prerequisite); index < kPrerequisiteCount) {
    bool& is_requested = firewall.is_requested[make_opaque<uint64_t>(is_ipv4_packet(packet)) & 1][index];
    if (!is_requested) is_requested = true;
  }
  scratch.opening_method = step.method;
  if (scratch.is_self_test && step.method != OpeningMethod::kPlain) firewall.test_method = step.method;
  return step.action;
}

// Stands in for the entry of a SYN that the self-test has skipped.
SYNTICK_INLINE void insert_test_entry(__sk_buff* packet) {
  delete_entry(packet, 0);
  insert_missing_entry(packet);
}

// Queues the completion again, and turns the original into its SYN, or into the self-test's keepalive.
SYNTICK_BPF_FUNCTION Verdict submit_syn(__sk_buff* packet, int is_keepalive) {
  Scratch& scratch = get_singleton(scratch_map);
  if (!requeue_copy(packet, scratch, Stage::kSynSent)) return postpone_completion(packet);
  if (!is_keepalive) return substitute_syn(packet, scratch) ? observe_syn(packet) : kDrop;
  apply_opening_method(packet);
  --scratch.output.sequence;
  return substitute_output(packet) ? observe_syn(packet) : kDrop;
}

// Takes one step for a completion that admission has accepted, on a host with netfilter hooks.
SYNTICK_BPF_FUNCTION Verdict take_firewall_step(__sk_buff* packet, uint32_t hooks, Destination destination) {
  const Context context;
  Scratch& scratch = *context.scratch;
  const bool has_sent_syn = scratch.stage == Stage::kSynSent;
  if (has_sent_syn) set_syn_in_flight(false);
  if (!follows_own_segments(scratch.stage) && scratch.stage != Stage::kWaiting && !verify_checksums(packet)) {
    context.count_packet(Outcome::kBadChecksum);
    return kDrop;
  }
  if (scratch.stage == Stage::kPickedUp) apply_to_entry(packet, kMarkEntryReplied);
  const bool opens_beside_nat = (hooks & kNatHook) != 0 && destination == Destination::kListener;
  switch (select_action(packet, hooks, destination, read_entry_state(packet, hooks))) {
    case Action::kOpen:
      return kMayOpen;
    case Action::kSubmitSyn:
      apply_to_entry(packet, kExpireEntry);  // an earlier connection's would make it invalid or established
      return submit_syn(packet, false);
    case Action::kSubmitKeepalive:
      return submit_syn(packet, true);
    case Action::kTrackOnLoopback:
      if (context.skips_syn()) insert_test_entry(packet);
      if (opens_beside_nat)
        update_handshake_flags((scratch.tracked.status & IPS_NAT_MASK) != 0 ? kAwaitsOpening : 0,
                               kAvoidsLoopback);
      return send_missed_segments(packet, scratch, Stage::kTracked, opens_beside_nat);
    case Action::kTrackOnInterface:
      update_handshake_flags(kAvoidsLoopback);
      return send_missed_segments(packet, scratch, Stage::kTrackedOnInterface, opens_beside_nat);
    case Action::kPickUp:
      apply_to_entry(packet, kExpireEntry);
      return send_missed_segments(packet, scratch, Stage::kPickedUp);
    case Action::kReverseEntry:
      if (insert_reversed_entry(packet)) return send_missed_segments(packet, scratch, Stage::kReversed);
      [[fallthrough]];  // the table is full, or Linux is older than 6.11
    case Action::kSwitchMethod:
      update_handshake_flags(kOpeningRefused | kOpenedTracked, kOpenedUntracked);
      [[fallthrough]];
    case Action::kPostpone:
      if (scratch.is_self_test) context.count_packet(Steering::kUnprotected);
      return postpone_completion(packet);
    case Action::kWait:
      return requeue_completion(packet, scratch);
    case Action::kHoldAsDropped:
      if (has_sent_syn || scratch.is_self_test)
        context.count_packet(has_sent_syn ? Steering::kFirewallDropped : Steering::kUnprotected);
      release_handshake();
      return defer_segment(packet, Reason::kFirewallDropped);
    case Action::kReset:
      if (has_sent_syn) context.count_packet(Steering::kFirewallRejected);
      return reset_client(packet);
    case Action::kDrop:
      break;
  }
  return kDrop;
}

// For a completion that admission has accepted. With kMayOpen, the scratch has its OpeningMethod.
SYNTICK_BPF_FUNCTION Verdict check_firewall(__sk_buff* packet, Destination destination) {
  Scratch& scratch = get_singleton(scratch_map);
  if (scratch.is_self_test && is_stale_self_test()) return kDrop;
  if (find_host_obstacles(packet) != 0) return reset_client(packet);
  mark_tuple_used();
  scratch.opening_method = OpeningMethod::kPlain;
  const uint32_t hooks = find_hooks(packet);
  if (hooks == 0) return kMayOpen;
  const Verdict verdict = wait_for_flow_lock(packet);
  return verdict == kMayOpen ? take_firewall_step(packet, hooks, destination) : verdict;
}

// For a completion that is going to Linux with the scratch's OpeningMethod. Even kPlain may draw an RST, if
// the host's first NAT chain is just being loaded.
SYNTICK_BPF_FUNCTION int record_opening_attempt(__sk_buff* packet) {
  const Scratch& scratch = get_singleton(scratch_map);
  if ((find_hooks(packet) & kConntrackHook) == 0) return 0;
  const OpeningMethod method = scratch.opening_method;
  const uint32_t method_flag = method == OpeningMethod::kPlain     ? 0
                               : method == OpeningMethod::kTracked ? kOpenedTracked
                                                                   : kOpenedUntracked;
  const uint32_t flags = update_handshake_flags(method_flag | kHidesReset, kOpenedTracked | kOpenedUntracked);
  if (get_refused_method(flags) != OpeningMethod::kPlain) update_handshake_flags(0, kHidesReset);
  return 0;
}

// For the confirming copy of a completion whose connection exists. `flags` are its handshake's.
SYNTICK_INLINE void finish_opening(__sk_buff* packet, const Scratch& scratch, uint32_t flags) {
  if ((flags & kOpenedTracked) != 0 && shorten_opening_entry(packet)) delete_entry(packet, kOpeningZone);
  FirewallState* firewall = find_value(firewall_state, 0);
  if (const OpeningMethod method = get_refused_method(flags);
      method != OpeningMethod::kPlain && firewall != nullptr)
    firewall->preferred_methods[scratch.service_index] = method;
}

}  // namespace syntick::server
