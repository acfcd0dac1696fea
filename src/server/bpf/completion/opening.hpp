// Opens the connection of an accepted completion, and confirms that it exists.
#pragma once

#include "server/bpf/completion/cookies.hpp"
#include "server/bpf/completion/firewall_steps.hpp"
#include "server/bpf/completion/half_open.hpp"
#include "server/bpf/completion/records.hpp"
#include "server/bpf/completion/time_wait.hpp"
#include "server/bpf/completion/upcalls.hpp"
#include "server/bpf/kernel/accept_queues.hpp"
#include "server/bpf/packet/backlog.hpp"

namespace syntick::server {

// The kernel's struct bpf_tcp_req_attrs.
struct ConnectionAttributes {
  uint32_t timestamp_value;
  uint32_t timestamp_echo;
  uint16_t client_mss;
  uint8_t server_window_scale;
  uint8_t client_window_scale;
  uint8_t has_ecn;
  uint8_t has_window_scale;
  uint8_t sack_permitted;
  uint8_t has_timestamps;
  uint8_t reserved[4];
};

extern "C" __attribute__((section(".ksyms"))) int bpf_sk_assign_tcp_reqsk(__sk_buff* packet, sock* listener,
                                                                          ConnectionAttributes* attributes,
                                                                          int size);

// The application may get no data before the completion is recorded, or a connection that it closed at once
// could be replayed. So only a bare ACK opens a connection, and anything more follows as the confirming copy.
// That also keeps CWR from selecting Accurate ECN. Returns kMayOpen or the verdict.
SYNTICK_BPF_FUNCTION int prepare_completion(__sk_buff* packet) {
  constexpr uint8_t kReservedAndAeMask = 0x0f;
  const Context context;
  if (!context) return kDrop;
  Scratch* scratch = context.scratch;
  const Segment& segment = scratch->segment;
  const bool is_plain = segment.payload_size == 0 && segment.flags == kAck && !scratch->is_fragment &&
                        (get_tcp_header(*scratch)[12] & kReservedAndAeMask) == 0;
  if ((!is_plain || scratch->handshake.has_ecn) && !verify_checksums(packet)) {
    context.count_packet(Outcome::kBadChecksum);
    return kDrop;
  }
  if (!requeue_copy(packet, *scratch, is_plain ? Stage::kConfirm : Stage::kConfirmAndDeliver))
    return postpone_completion(packet);
  const bool has_new_echo = advance_ecn_echo(*scratch);
  if (!apply_opening_method(packet) && !has_new_echo && is_plain) return kMayOpen;
  return substitute_output(packet) ? kMayOpen : kDrop;
}

// For counting: a client's ACK, its first data and their retransmissions all complete one handshake.
SYNTICK_INLINE bool is_new_handshake(Scratch& scratch) {
  const uint32_t acknowledgement = scratch.segment.acknowledgement;
  uint32_t& counted = scratch.counted_handshakes[acknowledgement % 256];
  if (counted == acknowledgement) return false;
  counted = acknowledgement;
  return true;
}

// The process has submitted the completion, so `detach` must not take it for a cookie that has just arrived.
inline constexpr uint32_t kResubmittedMark = 0x8000'0001;

// The acknowledgement numbers of the completions that were just given to TCP. Direct-mapped.
struct RecentOpenings {
  uint32_t acknowledgements[1 << 16];
};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, RecentOpenings, 1> recent_openings{};

SYNTICK_INLINE uint32_t* find_recent_opening(const Flow& flow) {
  RecentOpenings* table = find_value(recent_openings, 0);
  return table == nullptr ? nullptr : &table->acknowledgements[hash_client(flow) >> 16];
}

SYNTICK_INLINE int open_connection(__sk_buff* packet, const Context& context, tcp_sock* listener) {
  Scratch& scratch = *context.scratch;
  if (scratch.stage == Stage::kResubmit && !scratch.is_self_test) test_handshake_mark(kResubmittedMark, true);
  if (const int verdict = check_firewall(packet, Destination::kListener); verdict != kMayOpen) return verdict;
  if (const int verdict = prepare_completion(packet); verdict != kMayOpen) return verdict;
  const Handshake& handshake = scratch.handshake;
  const bool has_window_scale = handshake.client_window_scale != kNoWindowScale;
  ConnectionAttributes attributes{
      .timestamp_value = scratch.segment.options.timestamp_value,
      .timestamp_echo = find_initial_timestamp(),
      .client_mss = handshake.client_mss,
      .server_window_scale = has_window_scale ? handshake.server.window_scale : uint8_t{0},
      .client_window_scale = has_window_scale ? handshake.client_window_scale : uint8_t{0},
      .has_ecn = handshake.has_ecn,
      .has_window_scale = has_window_scale,
      .sack_permitted =
          handshake.sack_permitted && SYNTICK_READ_KERNEL(get_namespace(packet)->ipv4.sysctl_tcp_sack),
      .has_timestamps = handshake.has_timestamps,
      .reserved = {}};
  if (bpf_sk_assign_tcp_reqsk(packet, reinterpret_cast<sock*>(listener), &attributes, sizeof(attributes)) !=
      0) {
    context.count_packet(Steering::kOpenFailed);
    return kDrop;
  }
  if (scratch.socket_mark != 0) packet->mark = scratch.socket_mark;  // for tcp_fwmark_accept
  if (uint32_t* opening = find_recent_opening(scratch.segment.flow))
    *opening = scratch.segment.acknowledgement;
  record_opening_attempt(packet);
  context.count_packet(Reason::kAccepted);
  return kPass;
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
  update_handshake_flags(0, kHidesReset | kAwaitsOpening);
  const Segment& completion = context.scratch->segment;
  if (uint32_t* opening = find_recent_opening(completion.flow);
      opening && *opening == completion.acknowledgement)
    *opening = 0;
  if (find_rewritten_handshake(completion) != nullptr) {
    erase_rewritten_handshake(completion.flow);
    count_linux_connection(context);
    return;
  }
  if (!test_handshake_mark(kResubmittedMark, false)) __sync_fetch_and_add(&context.state->accepted_count, 1);
  ++context.cpu_counts->cookie_connections;
  context.count_packet(TrafficKind::kHandshake);
}

// The numbers are the completion's. The current packet may also acknowledge a greeting.
SYNTICK_BPF_FUNCTION int record_attempted_connection(uint32_t sequence, uint32_t acknowledgement) {
  const Context context;
  if (!context) return 0;
  Segment& segment = context.scratch->segment;
  const uint32_t* flag = find_value(has_attempts, 0);
  const uint32_t* opening = find_recent_opening(segment.flow);
  const bool is_unconfirmed = opening != nullptr && *opening == acknowledgement;
  if ((!is_unconfirmed && (flag == nullptr || *flag == 0)) || segment.sequence != sequence) [[likely]]
    return 0;
  const uint32_t own_acknowledgement = segment.acknowledgement;
  segment.acknowledgement = acknowledgement;
  if (is_unconfirmed || is_recorded_completion(kAttempted) || test_handshake_mark(kResubmittedMark, false))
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
SYNTICK_INLINE int request_first_timestamp(__sk_buff* packet, const Context& context) {
  Scratch& scratch = *context.scratch;
  load_options(packet, context);
  if (!scratch.segment.options.has_timestamps || scratch.segment.options.timestamp_echo != 0) return kDrop;
  scratch.output = scratch.segment;
  --scratch.output.sequence;
  return substitute_output(packet) ? kPass : kDrop;
}

// Linux may still drop an assigned completion, for example in netfilter, and its retransmission must then not
// be taken for a replay. So a completion is recorded only when its copy finds the connection.
SYNTICK_BPF_FUNCTION int confirm_connection(__sk_buff* packet) {
  const Context context;
  if (!context) return kDrop;
  Scratch& scratch = *context.scratch;
  if (scratch.stage == Stage::kConfirmLinuxCookie) {
    count_linux_connection(context);
  } else {
    record_connection(context);
    finish_opening(packet, scratch, get_handshake_flags());
  }
  if (test_handshake_mark(kAbortMark, false)) {
    scratch.output = {.flow = scratch.segment.flow, .sequence = scratch.segment.sequence, .flags = kRst};
    return substitute_output(packet) ? kPass : kDrop;
  }
  if (scratch.stage == Stage::kConfirm) return request_first_timestamp(packet, context);
  return scratch.stage == Stage::kConfirmAndDeliver ? kPass : kDrop;
}

// True if either end has reset the connection of the current packet, which is `segment`.
SYNTICK_INLINE bool is_aborted(const Segment& segment) {
  return follows_abort(segment) || test_handshake_mark(kAbortMark, false);
}

// For a copy that finds no connection. Unless one end has already reset that, the completion is tried again:
// it has lost a race with a SYN or for the accept queue, or Linux had no route, or a rule has dropped it.
SYNTICK_INLINE int handle_failed_open(__sk_buff* packet, const Context& context, bpf_sock* socket) {
  if (context.scratch->stage == Stage::kConfirmLinuxCookie) return kDrop;
  const tcp_sock* listener = socket->state == BPF_TCP_LISTEN ? get_full_socket(socket) : nullptr;
  load_options(packet, context);
  update_keys(context);
  int verdict = kDrop;
  if (is_aborted(context.scratch->segment)) {
    record_completion(kOpened);
  } else if (listener == nullptr || may_have_overflowed(listener)) {
    verdict = defer_segment(packet, static_cast<uint32_t>(Reason::kServerFull));
  } else if (verify_checksums(packet)) {
    if (uint32_t* flag = find_value(has_attempts, 0); flag != nullptr && *flag == 0) *flag = true;
    if (find_hooks(packet) != 0) pause_rewriting();
    update_handshake_flags(kOpeningRefused);
    // It may still open, and never send data. `detach` must know that cookies arrive.
    if (record_completion(kAttempted)) __sync_fetch_and_add(&context.state->accepted_count, 1);
    verdict = defer_segment(
        packet,
        static_cast<uint32_t>(find_hooks(packet) == 0 ? Reason::kServerFull : Reason::kFirewallDropped));
  }
  release_handshake();
  context.count_packet(Steering::kOpenFailed);
  return verdict;
}

// For Stage::kConfirm and its variants. Returns the verdict.
SYNTICK_BPF_FUNCTION int check_opening(__sk_buff* packet) {
  const Context context;
  if (!context) return kDrop;
  const Segment& segment = context.scratch->segment;
  bpf_sock* socket = find_socket(packet, find_local_flow(packet, *context.scratch));
  if (socket == nullptr) {
    release_completion(*context.scratch);
    context.count_packet(Steering::kNoListener);
    return kPass;
  }
  const int verdict = inspect_tuple(socket, segment).state == TupleState::kMatching
                          ? confirm_connection(packet)
                          : handle_failed_open(packet, context, socket);
  release_socket(socket);
  return verdict;
}

struct StaleSocketQueue {
  int (*type)[BPF_MAP_TYPE_RINGBUF];
  int (*max_entries)[1 << 18];
};
SYNTICK_BPF_MAP StaleSocketQueue stale_sockets{};

// Has the process destroy the socket that discard_socket() did not remove
// (server/completion/stale_sockets.hpp).
SYNTICK_BPF_FUNCTION int report_stale_socket(__sk_buff* packet) {
  const Context context;
  if (!context || !update_keys(context)) return 0;
  StaleSocket report{};
  report.flow = find_local_flow(packet, *context.scratch);
  report.time_ms = context.scratch->now_ms;
  return call_helper<BPF_FUNC_ringbuf_output>(&stale_sockets, &report, sizeof(report), uint64_t{0});
}

// Queues the completion again, and turns the original into the RST that removes its tuple's old socket.
SYNTICK_BPF_FUNCTION int discard_socket(__sk_buff* packet, uint32_t reset_sequence, bool is_time_wait) {
  Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr || !verify_checksums(packet)) return kDrop;
  if (scratch->stage == Stage::kTupleFreed) {
    // An entry that missed the RST would take the reconstructed SYN past the rules for new connections.
    if (is_time_wait) apply_to_entry(packet, kExpireEntry);
    return defer_segment(packet, static_cast<uint32_t>(Reason::kServerFull));
  }
  if (scratch->stage == Stage::kSynSent && reset_sequence == scratch->segment.sequence)
    record_half_open_socket();
  // Behind destination NAT, the old socket may become known only after the SYN.
  if (!is_first_admission(scratch->stage) && scratch->stage != Stage::kWaiting) release_handshake();
  const bool needs_ack = is_time_wait && insert_missing_entry(packet);
  if (!requeue_copy(packet, *scratch, Stage::kTupleFreed, needs_ack ? kSecondPassFlag : 0))
    return defer_segment(packet, static_cast<uint32_t>(Reason::kServerFull));
  // A half-open socket's replacement has the same sequence number, so a second CPU's RST could reset that.
  // The claim names a period of 128 ms, so that it lapses, and the other CPU's clock may be in the next or
  // last.
  // The handshake's own half-open socket may follow an old one within that period.
  // So may the one that its reconstructed SYN has left at the listener.
  const uint32_t own_socket_offset =
      reset_sequence != scratch->segment.sequence ? 0 : (scratch->stage == Stage::kSynSent ? 2 : 1) << 16;
  if (own_socket_offset != 0) test_handshake_mark(kHalfOpenRemovedMark, true);
  const uint32_t swap_mark =
      kAbortMark + 2 + own_socket_offset + (static_cast<uint64_t>(scratch->now_ms) >> 7 & 0x3fff'ffff);
  if (test_handshake_mark(swap_mark, true) || test_handshake_mark(swap_mark - 1, false) ||
      test_handshake_mark(swap_mark + 1, false)) {
    return kDrop;
  }
  scratch->output = {.flow = scratch->segment.flow, .sequence = reset_sequence, .flags = kRst};
  if (needs_ack) return queue_ack_and_reset(packet);
  return substitute_output(packet) ? kPass : kDrop;
}

}  // namespace syntick::server
