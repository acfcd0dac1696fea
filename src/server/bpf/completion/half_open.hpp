// Completes the handshakes whose SYN-ACK was rewritten. Their half-open socket has Linux's number, so an RST
// removes it, and the cookie opens the connection with what that socket had negotiated.
#pragma once

#include "server/bpf/completion/records.hpp"
#include "server/bpf/firewall/egress.hpp"
#include "server/bpf/kernel/accept_queues.hpp"
#include "server/bpf/packet/backlog.hpp"
#include "server/bpf/packet/frames.hpp"
#include "server/bpf/packet/rewritten_handshakes.hpp"

namespace syntick::server {

// For the first ACK of a handshake. After a retransmission, it may answer either SYN-ACK.
SYNTICK_INLINE void measure_rtt(RewrittenHandshake& entry, int64_t now_ms) {
  constexpr int64_t kFirstRetransmissionMs = 1000;
  const int64_t age_ms = now_ms - entry.time_ms;
  if (entry.state == RewriteState::kSent && entry.rtt_ms == 0 && age_ms < kFirstRetransmissionMs)
    entry.rtt_ms = age_ms + 1;
}

// For a segment that does not fit its half-open socket. Returns kMayOpen, unless it is a bare completion that
// TCP_DEFER_ACCEPT ignores. Linux then gets it with its own number, and so repeats no SYN-ACK until the end.
SYNTICK_BPF_FUNCTION Verdict defer_accept(__sk_buff* packet, uint64_t socket_address) {
  Scratch& scratch = get_singleton(scratch_map);
  if (!scratch.segment.is_completion_candidate() || !is_bare_ack(scratch.segment)) return kMayOpen;
  const auto* request = SYNTICK_CAST_KERNEL(request_sock, reinterpret_cast<const void*>(socket_address));
  const auto* listener =
      SYNTICK_CAST_KERNEL(tcp_sock, reinterpret_cast<const void*>(get_listener_address(request)));
  const int32_t remaining_count =
      get_deferred_timeout_count(listener) - SYNTICK_READ_BIT_FIELD(request, num_timeout);
  const Segment& segment = scratch.segment;
  RewrittenHandshake* entry = remaining_count > 0 ? find_rewritten_handshake(segment) : nullptr;
  if (entry == nullptr || !entry->awaits_completion()) return kMayOpen;
  measure_rtt(*entry, read_boot_time_ms());
  if (const Verdict verdict = claim_deferred_completion(packet); verdict != kLocal) return verdict;
  entry->state = RewriteState::kSent;
  // The last timeout may precede this packet, which would then open a connection with the wrong number.
  if (remaining_count == 1) return kDrop;
  scratch.output = {.flow = segment.flow,
                    .sequence = segment.sequence,
                    .acknowledgement = entry->linux_sequence + 1,
                    .flags = kAck};
  scratch.output.window = segment.window;
  return substitute_output(packet) ? kPass : kDrop;
}

// For the current packet, whose time and options are loaded. Sets the scratch's `is_rewritten`. Returns true,
// and sets its handshake, if the packet answers this server's own SYN-ACK. That needs no key, so the
// handshake outlasts a lease or a revocation, as Linux's would.
SYNTICK_BPF_FUNCTION int load_rewritten_handshake(int is_half_open) {
  Scratch& scratch = get_singleton(scratch_map);
  RewrittenHandshake* entry = find_rewritten_handshake(scratch.segment);
  if (entry == nullptr) return false;
  if (!is_half_open && scratch.now_ms - entry->time_ms > RewrittenHandshake::kLifetimeMs) return false;
  measure_rtt(*entry, scratch.now_ms);
  if (is_half_open) entry->time_ms = scratch.now_ms;
  entry->state = RewriteState::kAcknowledged;
  scratch.is_rewritten = true;
  const TcpOptions& options = scratch.segment.options;
  if (entry->handshake.has_timestamps &&
      (!options.has_timestamps || options.timestamp_echo != entry->timestamp))
    return false;
  scratch.handshake = entry->handshake;
  scratch.measured_rtt_ms = entry->rtt_ms;
  scratch.socket_mark = entry->mark;
  return true;
}

// For a completion that the rules have obstructed. They may do so for every rewritten handshake, and each
// would then wait for the process.
SYNTICK_BPF_FUNCTION int pause_rewriting() {
  constexpr int64_t kPauseMs = 60'000;
  const Context context;
  int64_t& end_ms = get_singleton(rewrite_pause_end_ms);
  if (find_rewritten_handshake(context.scratch->segment) == nullptr) return 0;
  end_ms = context.scratch->now_ms + kPauseMs;
  context.count_packet(Steering::kRewritePaused);
  return 0;
}

// Of a half-open socket's listener, which it may have outlived.
SYNTICK_BPF_FUNCTION Capacity find_listener_capacity(uint64_t socket_address) {
  const auto* listener =
      reinterpret_cast<const void*>(get_listener_address(reinterpret_cast<const void*>(socket_address)));
  if (SYNTICK_READ_KERNEL(SYNTICK_CAST_KERNEL(sock_common, listener)->skc_state) != BPF_TCP_LISTEN)
    return Capacity::kNone;
  return are_accept_queues_full(SYNTICK_CAST_KERNEL(tcp_sock, listener)) ? Capacity::kLastResort
                                                                         : Capacity::kAvailable;
}

// For a tuple in TIME_WAIT, whose socket hides from a lookup that its listener is gone. False without `peer`.
SYNTICK_BPF_FUNCTION int has_lost_listener(__sk_buff* packet) {
  Scratch* scratch = find_scratch_for_peers();
  if (scratch == nullptr) return false;
  Flow& flow = scratch->output.flow = find_local_flow(packet, *scratch);
  flow.source_port = 0;
  bpf_sock* listener = find_socket(packet, flow);
  if (listener == nullptr) return true;
  release_socket(listener);
  return false;
}

// For a packet that is to go to a peer. A half-open socket that stayed here would keep the tuple's next
// client out for a minute, so it gets a copy of an RST, and an RST instead of its completion.
SYNTICK_BPF_FUNCTION Verdict release_half_open_socket(__sk_buff* packet) {
  Scratch& scratch = get_singleton(scratch_map);
  const Segment& segment = scratch.segment;
  if ((segment.flags & kRst) != 0) {
    clone_to_backlog(packet, static_cast<uint32_t>(Stage::kDeliver));
    return kPass;
  }
  // The copy keeps the mark for the peer.
  if ((!scratch.fits_half_open_entry && find_rewritten_handshake(segment) == nullptr) ||
      call_helper<BPF_FUNC_clone_redirect>(packet, packet->ifindex, uint64_t{BPF_F_INGRESS}) != 0)
    return kPass;
  erase_rewritten_handshake(segment.flow);
  packet->tc_index = 0;
  call_helper<BPF_FUNC_skb_change_type>(packet, PACKET_HOST);
  scratch.output = {.flow = segment.flow, .sequence = segment.sequence, .flags = kRst};
  return substitute_output(packet) ? kPass : kDrop;
}

// Call before the current packet removes the half-open socket of its rewritten handshake. False if the
// listener has no room. The socket must then stay and repeat its SYN-ACK, as on stock Linux.
SYNTICK_BPF_FUNCTION int prepare_half_open_removal(__sk_buff* packet, uint64_t socket_address) {
  const Context context;
  SynVerdictTable& table = get_singleton(syn_verdicts);
  const Scratch& scratch = *context.scratch;
  if (find_listener_capacity(socket_address) == Capacity::kLastResort) {
    context.count_packet(Reason::kServerFull);
    return false;
  }
  if (scratch.stage == Stage::kTupleFreed) pause_rewriting();  // the socket has outlasted an RST
  if (find_hooks(packet) == 0) return true;
  // The rules have accepted the real SYN, and would count a reconstructed one as another connection.
  read_syn_record(table, scratch).claim_entry(SynVerdict::kAcceptedEarlier, scratch.now_ms);
  return true;
}

// For a verified RST of a client. It ends the half-open socket, so a delayed completion must open nothing.
SYNTICK_BPF_FUNCTION int abort_rewritten_handshake() {
  Segment& reset = get_singleton(scratch_map).segment;
  const RewrittenHandshake* entry = find_value(rewritten_syns, reset.flow);
  if (entry == nullptr || !entry->awaits_completion() || !entry->is_in_window(reset.sequence)) {
    return 0;
  }
  with_completion_numbers(reset, *entry,
                          []() __attribute__((always_inline)) { return record_completion(kOpened); });
  erase_rewritten_handshake(reset.flow);
  return 0;
}

// For a segment that does not fit its half-open socket. Linux would open the connection for any segment in
// the window, so the first that overtakes the completion is preceded by one.
SYNTICK_BPF_FUNCTION Verdict complete_before_segment(__sk_buff* packet) {
  Scratch& scratch = get_singleton(scratch_map);
  const Segment& segment = scratch.segment;
  RewrittenHandshake* entry = find_value(rewritten_syns, segment.flow);
  if (entry == nullptr || !entry->awaits_completion() ||
      entry->get_acknowledgement() != segment.acknowledgement || !entry->is_in_window(segment.sequence) ||
      !verify_checksums(packet)) {
    return kDrop;
  }
  if (const Verdict verdict = claim_completion(packet, Capacity::kAvailable); verdict != kLocal)
    return verdict;
  entry->state = RewriteState::kAcknowledged;
  scratch.output = segment;
  scratch.output.sequence = entry->get_sequence();
  scratch.output.flags = kAck;
  clone_to_backlog(packet, static_cast<uint32_t>(Stage::kArrived) + kSecondPassFlag);
  return substitute_output(packet) ? redirect_to_backlog(packet, Stage::kArrived) : kDrop;
}

// Turns a reply with kStrayResetIndex into the completion that it follows.
SYNTICK_BPF_FUNCTION Verdict rebuild_completion(__sk_buff* packet) {
  Scratch& scratch = get_singleton(scratch_map);
  Segment& output = scratch.output;
  output = {.flow = scratch.segment.flow.get_reverse(), .flags = kAck};
  const RewrittenHandshake* entry = find_value(rewritten_syns, output.flow);
  if (entry == nullptr) return kDrop;
  const uint8_t scale = entry->handshake.client_window_scale;
  output.sequence = entry->get_sequence();
  output.acknowledgement = entry->get_acknowledgement();
  output.window = get_max(entry->syn_window >> (scale == kNoWindowScale ? 0 : scale), 1);
  output.options.has_timestamps = entry->handshake.has_timestamps;
  output.options.timestamp_value = entry->syn_timestamp;
  output.options.timestamp_echo = entry->timestamp;
  return substitute_output(packet) ? redirect_to_backlog(packet, Stage::kArrived) : kDrop;
}

}  // namespace syntick::server
