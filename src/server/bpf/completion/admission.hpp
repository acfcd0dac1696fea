// Carries out admission's decisions on Linux sockets.
#pragma once

#include "server/bpf/completion/challenges.hpp"
#include "server/bpf/completion/confirmation.hpp"
#include "server/bpf/completion/container.hpp"
#include "server/bpf/completion/cookies.hpp"
#include "server/bpf/completion/old_sockets.hpp"
#include "server/bpf/completion/records.hpp"
#include "server/bpf/load/congestion.hpp"

namespace syntick::server {

// What decide_admission() asks about the current packet.
struct AdmissionChecks {
  __sk_buff* packet;
  const Context& context;
  const tcp_sock* listener;  // null if the tuple is in use
  bool is_half_open = false;

  SYNTICK_INLINE CookieState validate_cookie() const {
    Scratch& scratch = *context.scratch;
    update_keys(context);  // without any, sample_unknown_segment() defers what Linux would reset
    set_public_flow(context);
    load_options(packet, context);
    if (load_rewritten_handshake(is_half_open)) return CookieState::kValid;
    const bool is_valid = has_valid_cookie() || (!is_first_admission(scratch.stage) && had_valid_cookie());
    if (is_first_admission(scratch.stage) &&
        !directory::is_received(packet, directory::ForwardingKind::kAnswer)) {
      ++(is_valid ? context.cpu_counts->valid_completions : context.cpu_counts->invalid_completions);
    }
    return is_valid ? CookieState::kValid : CookieState::kInvalid;
  }
  // After an attempt, TCP retransmits data, which the application has never had. Only the process repeats a
  // bare ACK.
  SYNTICK_INLINE bool is_replay() const {
    const Scratch& scratch = *context.scratch;
    if (is_recorded_completion(kOpened)) return true;
    if (is_first_admission(scratch.stage))
      return is_bare_ack(scratch.segment) && is_recorded_completion(kAttempted);
    return scratch.stage == Stage::kResubmit && is_aborted(scratch.segment) && record_completion(kOpened);
  }
  SYNTICK_INLINE bool is_full() const {
    if (listener == nullptr) return false;
    const bool is_congested = detect_congestion(*context.scratch, listener);
    return are_accept_queues_full(listener, get_completion_queue_limit(is_congested, *context.scratch));
  }
};

// Resets the client. The record keeps a retransmission from opening the connection after all. Linux's own RST
// is the second choice, because a stateful firewall may drop an ACK whose SYN it has not seen.
SYNTICK_BPF_FUNCTION Verdict refuse_completion(__sk_buff* packet) {
  const Context context;
  if (record_completion(kOpened)) context.count_packet(Reason::kRefused);
  const Verdict verdict = send_reset(packet);
  return verdict == kDrop ? kPass : verdict;
}

// For an RST whose tuple has no socket. Its SYN may be just ahead of it, on the way to
// TCP, so only a flood's RSTs are dropped.
SYNTICK_BPF_FUNCTION Verdict handle_unmatched_reset(__sk_buff* packet) {
  constexpr RateLimit kReceivedResetLimit{1000, 1000};
  Scratch& scratch = get_singleton(scratch_map);
  if (scratch.received_reset_bucket.take_tokens(kReceivedResetLimit, scratch.now_ms) ||
      ((find_hooks(packet) & kNatHook) != 0 && is_translated_flow(packet))) {
    return kPass;
  }
  note_segment_flood();
  return kDrop;
}

// Waits for the process to record a revocation, because a held completion's key may merely have expired.
// A late copy of an open connection's own completion has a revoked cookie too, and draws no RST.
SYNTICK_BPF_FUNCTION int is_revoked_on_used_tuple(int is_open) {
  const Scratch& scratch = get_singleton(scratch_map);
  if (scratch.epoch.keys.count == 0 || !has_revoked_cookie(false)) return false;
  const uint32_t sequence = scratch.segment.acknowledgement;
  return !is_open ||
         (!scratch.old_connection.may_accept(sequence, sequence) && !is_recorded_completion(kOpened));
}

// For the current packet, which is not a SYN and does not fit `socket`.
SYNTICK_INLINE Verdict admit_segment(__sk_buff* packet, const Context& context, bpf_sock* socket,
                                     Tuple tuple) {
  Scratch& scratch = *context.scratch;
  const bool is_unused = tuple.state == TupleState::kUnused;
  tcp_sock* full_socket = get_full_socket(socket);
  if (is_unused && (full_socket == nullptr || !can_take_cookies(full_socket))) {
    release_completion(scratch);
    context.count_packet(Steering::kUnprotected);
    return pass_to_listener(packet);
  }
  if (scratch.stage == Stage::kRefuse) return refuse_completion(packet);
  const bool is_open = tuple.state == TupleState::kOpen && full_socket != nullptr;
  if (is_open) {
    scratch.old_connection = describe_connection(full_socket);
    scratch.old_route = get_cached_route(full_socket, scratch.segment.flow);
    if (const Verdict verdict = handle_challenge_answer(packet); verdict != kNoAnswer) return verdict;
  }
  const AdmissionChecks checks{packet, context, is_unused ? full_socket : nullptr,
                               socket->state == BPF_TCP_NEW_SYN_RECV};
  const Reason reason = decide_admission(scratch.segment, tuple.state, checks);
  if (reason == Reason::kOutsideWindow && is_shifted_flow(packet)) {
    context.count_packet(Steering::kLinuxHandshake);
    return kPass;
  }
  // A late copy from an aborted attempt would take the hold of its client's next one.
  if ((reason == Reason::kServerFull || reason == Reason::kTupleInUse) && has_handshake_flag(kAborted)) {
    context.count_packet(Reason::kReplay);
    return kDrop;
  }
  if (reason == Reason::kOutsideWindow ||
      (reason == Reason::kExistingConnection && scratch.segment.is_completion_candidate())) {
    if (is_revoked_on_used_tuple(is_open)) return kMustRefuse;
    sample_outside_segment(packet);
  }
  if (reason == Reason::kAccepted || reason == Reason::kReplacedTimeWait || reason == Reason::kServerFull ||
      reason == Reason::kTupleInUse) {
    if (refuses_new_clients() && !is_open && !scratch.is_rewritten && is_first_admission(scratch.stage))
      return kMustRefuse;
    Capacity capacity = reason == Reason::kServerFull ? Capacity::kLastResort : Capacity::kAvailable;
    if (socket->state == BPF_TCP_NEW_SYN_RECV) capacity = find_listener_capacity(get_socket_address(socket));
    if (socket->state == BPF_TCP_TIME_WAIT && has_lost_listener(packet)) capacity = Capacity::kNone;
    // Even on a tuple that this server has claimed, unless it is holding this completion.
    if (is_draining() && !test_deferral_record(false)) capacity = Capacity::kNone;
    if (const Verdict verdict = claim_completion(packet, capacity); verdict != kLocal) return verdict;
  }
  switch (reason) {
    case Reason::kAccepted:
      // Later stages have passed this check, and lost the host's tc_index.
      if (scratch.stage <= Stage::kWaiting && has_skipped_host_rules(packet)) return reset_client(packet);
      return full_socket == nullptr ? kDrop : open_connection(packet, context, full_socket);
    case Reason::kReplacedTimeWait:
      if (const Verdict verdict = wait_for_flow_lock(packet); verdict != kMayOpen) return verdict;
      if (!scratch.is_rewritten || socket->state != BPF_TCP_NEW_SYN_RECV) {
        context.count_packet(Reason::kReplacedTimeWait);
      } else if (!prepare_half_open_removal(packet, get_socket_address(socket))) {
        return kDrop;
      }
      return discard_socket(packet, tuple.reset_sequence, true);
    case Reason::kUnknownSegment:
      if (!has_linux_cookie(scratch, socket)) return sample_unknown_segment(packet);
      claim_linux_handshake();
      requeue_copy(packet, scratch, Stage::kConfirmLinuxCookie);
      context.count_packet(Steering::kLinuxHandshake);
      return kPass;
    case Reason::kTupleInUse:
      if (const Verdict verdict = is_open ? challenge_client(packet) : kDrop; verdict != kMayOpen)
        return verdict;
      return discard_socket(packet, tuple.reset_sequence, false);
    case Reason::kServerFull:
      context.count_packet(Reason::kServerFull);
      // `detach` must know that cookies arrive, and ignores this one's later opening.
      if (is_first_admission(scratch.stage) && !scratch.is_rewritten && !test_deferral_record(false))
        __sync_fetch_and_add(&context.state->accepted_count, 1);
      return defer_segment(packet, Reason::kServerFull);
    case Reason::kFastOpenConflict:  // Linux resets the client, and no retransmission may open a connection
      record_completion(kOpened);
      context.count_packet(Reason::kFastOpenConflict);
      return kPass;
    case Reason::kReplay:  // its connection is gone, so Linux resets it
      context.count_packet(Reason::kReplay);
      return is_unused && is_recorded_completion(kOpened) ? request_reset(scratch) : kDrop;
    case Reason::kOutsideWindow:
      context.count_packet(Reason::kOutsideWindow);
      return socket->state == BPF_TCP_NEW_SYN_RECV ? complete_before_segment(packet) : kDrop;
    case Reason::kNotCompletion:
      context.count_packet(get_traffic_kind(scratch.segment.flags));
      context.count_packet(Reason::kNotCompletion);
      context.count_packet(Steering::kNotCompletion);
      update_keys_per_tick(context);
      // Masquerading may give another host's outgoing connection a service's port.
      if ((scratch.segment.flags & kRst) == 0) return is_translated_flow(packet) ? kPass : kDrop;
      return handle_unmatched_reset(packet);
    default:
      // TCP would discard it too, but first conntrack would call it invalid. A rule's RST would then fit the
      // next client on the tuple.
      if (is_open && scratch.segment.is_completion_candidate() &&
          !get_window(full_socket).contains_acknowledgement(scratch.segment) && !is_shifted_flow(packet)) {
        context.count_packet(Reason::kOutsideWindow);
        return kDrop;
      }
      context.count_packet(Reason::kExistingConnection);
      return kPass;
  }
}

}  // namespace syntick::server
