// Finds out whether a completion has opened its connection, and records it or tries again.
#pragma once

#include "server/bpf/completion/half_open.hpp"
#include "server/bpf/completion/opening.hpp"
#include "server/bpf/kernel/accept_queues.hpp"

namespace syntick::server {

// For counting: a client's ACK, its first data and their retransmissions all complete one handshake.
SYNTICK_INLINE bool is_new_handshake(Scratch& scratch) {
  const uint32_t acknowledgement = scratch.segment.acknowledgement;
  uint32_t& counted = scratch.counted_handshakes[acknowledgement % 256];
  if (counted == acknowledgement) return false;
  counted = acknowledgement;
  return true;
}

SYNTICK_INLINE void count_linux_connection(const Context& context) {
  ++context.cpu_counts->linux_connections;
  context.count_packet(TrafficKind::kHandshake);
}

// Nonzero once a completion has been recorded as kAttempted.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, uint32_t, 1> has_attempts{};
SYNTICK_BPF_PERSISTENT(has_attempts);

// For a completion whose connection exists.
SYNTICK_INLINE void record_connection(const Context& context) {
  if (!record_completion(kOpened)) return;
  const uint32_t flags = update_handshake_flags(0, kHidesReset | kAwaitsOpening);
  const Segment& completion = context.scratch->segment;
  if (uint32_t* opening = find_recent_opening(completion.flow);
      opening && *opening == completion.acknowledgement)
    *opening = 0;
  if (find_rewritten_handshake(completion) != nullptr) {
    erase_rewritten_handshake(completion.flow);
    count_linux_connection(context);
    return;
  }
  if ((flags & kResubmitted) == 0) __sync_fetch_and_add(&context.state->accepted_count, 1);
  ++context.cpu_counts->cookie_connections;
  context.count_packet(TrafficKind::kHandshake);
}

// The numbers are the completion's. The current packet may also acknowledge a greeting.
SYNTICK_BPF_FUNCTION int record_attempted_connection(uint32_t sequence, uint32_t acknowledgement) {
  const Context context;
  Segment& segment = context.scratch->segment;
  const uint32_t* opening = find_recent_opening(segment.flow);
  const bool is_unconfirmed = opening != nullptr && *opening == acknowledgement;
  if ((!is_unconfirmed && get_singleton(has_attempts) == 0) || segment.sequence != sequence) [[likely]]
    return 0;
  const uint32_t own_acknowledgement = segment.acknowledgement;
  segment.acknowledgement = acknowledgement;
  if (is_unconfirmed || is_recorded_completion(kAttempted) || has_handshake_flag(kResubmitted))
    record_connection(context);
  segment.acknowledgement = own_acknowledgement;
  return 0;
}

// For a segment that fits `socket`. NFQUEUE opens a connection only after its confirming copy has missed it,
// and on another CPU a whole connection may outrun that copy. So the client's next segment must record it.
SYNTICK_INLINE void confirm_late_connection(bpf_sock* socket) {
  const tcp_sock* connection = get_full_socket(socket);
  if (connection != nullptr && SYNTICK_READ_KERNEL(connection->bytes_received) == 0) {
    record_attempted_connection(
        SYNTICK_READ_KERNEL(connection->rcv_nxt),
        SYNTICK_READ_KERNEL(connection->snd_una) - SYNTICK_READ_KERNEL(connection->bytes_acked));
  }
}

// After a zero echo, the client's PAWS reference may be almost half the timestamp space behind. A keepalive
// draws the ACK that advances it. Returns the verdict for the confirming copy.
SYNTICK_INLINE Verdict request_first_timestamp(__sk_buff* packet, const Context& context) {
  Scratch& scratch = *context.scratch;
  load_options(packet, context);
  if (!scratch.segment.options.has_timestamps || scratch.segment.options.timestamp_echo != 0) return kDrop;
  scratch.output = scratch.segment;
  --scratch.output.sequence;
  return substitute_output(packet) ? kPass : kDrop;
}

// Linux may still drop an assigned completion, for example in netfilter, and its retransmission must then not
// be taken for a replay. So a completion is recorded only when its copy finds the connection.
SYNTICK_BPF_FUNCTION Verdict confirm_connection(__sk_buff* packet) {
  const Context context;
  Scratch& scratch = *context.scratch;
  const uint32_t flags = get_handshake_flags();
  if (scratch.stage == Stage::kConfirmLinuxCookie) {
    count_linux_connection(context);
  } else {
    record_connection(context);
    finish_opening(packet, scratch, flags);
  }
  if ((flags & kAborted) != 0) {
    scratch.output = {.flow = scratch.segment.flow, .sequence = scratch.segment.sequence, .flags = kRst};
    return substitute_output(packet) ? kPass : kDrop;
  }
  if (scratch.stage == Stage::kConfirm) return request_first_timestamp(packet, context);
  return scratch.stage == Stage::kConfirmAndDeliver ? kPass : kDrop;
}

// True if either end has reset the connection of the current packet, which is `segment`.
SYNTICK_INLINE bool is_aborted(const Segment& segment) {
  return follows_abort(segment) || has_handshake_flag(kAborted);
}

// For a copy that finds no connection. Unless one end has already reset that, the completion is tried again:
// it has lost a race with a SYN or for the accept queue, or Linux had no route, or a rule has dropped it.
SYNTICK_INLINE Verdict handle_failed_open(__sk_buff* packet, const Context& context, bpf_sock* socket) {
  if (context.scratch->stage == Stage::kConfirmLinuxCookie) return kDrop;
  shorten_opening_entry(packet);
  const tcp_sock* listener = socket->state == BPF_TCP_LISTEN ? get_full_socket(socket) : nullptr;
  load_options(packet, context);
  update_keys(context);
  Verdict verdict = kDrop;
  if (is_aborted(context.scratch->segment)) {
    record_completion(kOpened);
  } else if (listener == nullptr || may_have_overflowed(listener)) {
    verdict = defer_segment(packet, Reason::kServerFull);
  } else if (verify_checksums(packet)) {
    if (uint32_t* flag = find_value(has_attempts, 0); flag != nullptr && *flag == 0) *flag = true;
    if (find_hooks(packet) != 0) pause_rewriting();
    update_handshake_flags(kOpeningRefused);
    // It may still open, and never send data. `detach` must know that cookies arrive.
    if (record_completion(kAttempted)) __sync_fetch_and_add(&context.state->accepted_count, 1);
    verdict = defer_segment(packet, find_hooks(packet) == 0 ? Reason::kServerFull : Reason::kFirewallDropped);
  }
  release_handshake();
  context.count_packet(Steering::kOpenFailed);
  return verdict;
}

// For Stage::kConfirm and its variants.
SYNTICK_BPF_FUNCTION Verdict check_opening(__sk_buff* packet) {
  const Context context;
  const Segment& segment = context.scratch->segment;
  bpf_sock* socket = find_socket(packet, find_local_flow(packet, *context.scratch));
  if (socket == nullptr) {
    shorten_opening_entry(packet);
    release_completion(*context.scratch);
    context.count_packet(Steering::kNoListener);
    return kPass;
  }
  const Verdict verdict = inspect_tuple(socket, segment).state == TupleState::kMatching
                              ? confirm_connection(packet)
                              : handle_failed_open(packet, context, socket);
  release_socket(socket);
  return verdict;
}

}  // namespace syntick::server
