// Carries out admission's decisions on Linux sockets.
#pragma once

#include "admission/initial_timestamp.hpp"
#include "server/bpf/backlog.hpp"
#include "server/bpf/frames.hpp"
#include "server/bpf/leased_keys.hpp"
#include "server/bpf/upcalls.hpp"

namespace syntick::server {

SYNTICK_INLINE Segment get_public_segment(const Scratch& scratch) {
  Segment segment = scratch.segment;
  segment.flow = scratch.public_flow;
  return segment;
}

// Copies the headers. Malformed options count as absent.
SYNTICK_INLINE void load_options(__sk_buff* packet, const Context& context) {
  Scratch& scratch = *context.scratch;
  if (!copy_packet(packet, context, scratch.segment.payload_offset) || !parse_options(scratch)) {
    scratch.segment.options = {};
  }
}

// Sets the scratch's handshake.
SYNTICK_BPF_FUNCTION int has_valid_cookie() {
  Scratch* scratch = find_value(scratch_map, 0);
  return scratch != nullptr &&
         validate_completion(scratch->epoch.keys, get_public_segment(*scratch), scratch->handshake);
}

// The value from which the server's timestamps continue.
SYNTICK_BPF_FUNCTION uint32_t find_initial_timestamp() {
  // Linux takes the echo's age for the first RTT sample, and a cookie has no time of issue. At 0, BBR would
  // keep a minimum RTT of 1 ms; without a sample, a lost first response would take a second.
  constexpr uint32_t kAssumedRttMs = 100;
  const Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr) return 0;
  const uint32_t echo = scratch->segment.options.timestamp_echo;
  const uint64_t key_index = make_opaque<uint64_t>(scratch->handshake.live_key_index);
  if (echo != 0 || !scratch->handshake.has_timestamps || key_index >= kMaxLiveKeys)
    return echo + kAssumedRttMs;
  return find_latest_timestamp(scratch->epoch.keys.keys[key_index], get_public_segment(*scratch),
                               scratch->handshake);
}

SYNTICK_INLINE ReplaySet get_replay_set(const Context& context) {
  return {context.state->replay_buckets, kReplayBucketCount, context.state->hash_key};
}

// The replay set also holds the completions whose result is unknown, under a number that no cookie has.
enum Record : uint32_t { kOpened, kAttempted };

SYNTICK_INLINE Segment get_replay_key(const Scratch& scratch, uint32_t record) {
  return {scratch.segment.flow, scratch.segment.sequence, scratch.segment.acknowledgement + record};
}

SYNTICK_BPF_FUNCTION int is_recorded_completion(uint32_t record) {
  const Context context;
  return context && get_replay_set(context).contains(get_replay_key(*context.scratch, record));
}

// False if it was recorded already.
SYNTICK_BPF_FUNCTION int record_completion(uint32_t record) {
  const Context context;
  return context && get_replay_set(context).insert(get_replay_key(*context.scratch, record));
}

// Tells other CPUs about the current packet's handshake. Returns whether it had `mark` already, and sets that
// if `should_set`, with a full memory barrier.
SYNTICK_BPF_FUNCTION int test_handshake_mark(uint32_t mark, int should_set) {
  const Context context;
  if (!context) return false;
  const Segment& segment = context.scratch->segment;
  const uint64_t hash = hash_flow(context.state->hash_key, segment.flow, segment.acknowledgement + mark);
  uint32_t& entry = context.state->handshake_marks[static_cast<uint16_t>(hash)];
  const auto fingerprint = static_cast<uint32_t>(hash >> 32);
  return (should_set ? __sync_lock_test_and_set(&entry, fingerprint) : entry) == fingerprint;
}

// A client's RST finds no connection if its completion is on another CPU, or is held by the process. Either
// the RST then finds the socket in TCP, or the confirming copy finds this mark.
inline constexpr uint32_t kAbortMark = 0;

// What decide_admission() asks about the current packet.
struct AdmissionChecks {
  __sk_buff* packet;
  const Context& context;
  const tcp_sock* listener;  // null if the tuple is in use

  SYNTICK_INLINE CookieState validate_cookie() const {
    Scratch& scratch = *context.scratch;
    if (!update_keys(context)) return CookieState::kNoKeys;
    set_public_flow(context);
    load_options(packet, context);
    const bool is_valid = has_valid_cookie();
    if (scratch.tag != Tag::kResubmit) {
      ++(is_valid ? context.cpu_counts->valid_completions : context.cpu_counts->invalid_completions);
    }
    return is_valid ? CookieState::kValid : CookieState::kInvalid;
  }
  // TCP retransmits data, which the application has never had, but not a bare ACK.
  SYNTICK_INLINE bool is_replay() const {
    return is_recorded_completion(kOpened) ||
           (is_bare_ack(context.scratch->segment) && is_recorded_completion(kAttempted));
  }
  SYNTICK_INLINE bool is_full() const { return listener != nullptr && is_accept_queue_full(listener); }
};

// The application may get no data before the completion is recorded, or a connection that it closed at once
// could be replayed. So only a bare ACK opens a connection, and anything more follows as the confirming copy.
// That also keeps a FIN from being the first packet that conntrack sees, and CWR from selecting Accurate ECN.
SYNTICK_BPF_FUNCTION int prepare_completion(__sk_buff* packet) {
  constexpr uint8_t kReservedAndAeMask = 0x0f;
  Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr) return false;
  const Segment& segment = scratch->segment;
  const bool is_plain = segment.payload_size == 0 && segment.flags == kAck && !scratch->is_fragment &&
                        (get_tcp_header(*scratch)[12] & kReservedAndAeMask) == 0;
  if (!is_plain && !verify_checksums(packet)) return false;
  requeue_copy(packet, *scratch, is_plain ? Tag::kConfirm : Tag::kConfirmAndDeliver);
  expire_tracked_flow(packet);
  if (is_plain) return true;
  scratch->output = segment;
  scratch->output.flags = kAck;
  return substitute_output(packet);
}

// For counting: a client's ACK, its first data and their retransmissions all complete one handshake.
SYNTICK_INLINE bool is_new_handshake(Scratch& scratch) {
  const uint32_t acknowledgement = scratch.segment.acknowledgement;
  uint32_t& counted = scratch.counted_handshakes[acknowledgement % 256];
  if (counted == acknowledgement) return false;
  counted = acknowledgement;
  return true;
}

SYNTICK_INLINE int open_connection(__sk_buff* packet, const Context& context, tcp_sock* listener) {
  Scratch& scratch = *context.scratch;
  if (!prepare_completion(packet)) return context.count(Outcome::kBadChecksum, kDrop);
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
      .sack_permitted = handshake.sack_permitted,
      .has_timestamps = handshake.has_timestamps,
      .reserved = {}};
  if (is_new_handshake(scratch)) ++context.cpu_counts->services[scratch.service_index].assigned;
  if (bpf_sk_assign_tcp_reqsk(packet, reinterpret_cast<sock*>(listener), &attributes, sizeof(attributes)) !=
      0) {
    return context.count(Steering::kOpenFailed, kDrop);
  }
  return context.count(Reason::kAccepted, kPass);
}

SYNTICK_INLINE void count_linux_connection(const Context& context) {
  ++context.cpu_counts->linux_connections;
  context.count(TrafficKind::kHandshake);
}

// Linux may still drop an assigned completion, for example in netfilter, and its retransmission must then not
// be taken for a replay. So a completion is recorded only when its copy finds the connection.
SYNTICK_BPF_FUNCTION int confirm_connection(__sk_buff* packet) {
  const Context context;
  if (!context) return kDrop;
  Scratch& scratch = *context.scratch;
  if (scratch.tag == Tag::kConfirmLinuxCookie) {
    count_linux_connection(context);
  } else if (record_completion(kOpened)) {
    mark_flow_replied(packet);
    __sync_fetch_and_add(&context.state->accepted_count, 1);
    ++context.cpu_counts->cookie_connections;
    ++context.cpu_counts->services[scratch.service_index].accepted;
    context.count(TrafficKind::kHandshake);
  }
  if (test_handshake_mark(kAbortMark, false)) {
    scratch.output = {.flow = scratch.segment.flow, .sequence = scratch.segment.sequence, .flags = kRst};
    return substitute_output(packet) ? kPass : kDrop;
  }
  return scratch.tag == Tag::kConfirmAndDeliver ? kPass : kDrop;
}

// For a copy that finds no connection. A completion is tried again if it has lost a race with a SYN or for
// the accept queue. Otherwise a firewall has dropped it, or the application has already reset its connection.
SYNTICK_INLINE int handle_failed_open(__sk_buff* packet, const Context& context, bpf_sock* socket) {
  if (context.scratch->tag == Tag::kConfirmLinuxCookie) return kDrop;
  const tcp_sock* listener = socket->state == BPF_TCP_LISTEN ? get_full_socket(socket) : nullptr;
  load_options(packet, context);
  if (listener == nullptr || get_accept_queue_length(listener) > get_backlog(listener) / 2) {
    update_keys(context);
    defer_segment(packet, static_cast<uint32_t>(Reason::kServerFull));
  } else if (!has_input_hooks(listener, context.scratch->segment.flow.is_ipv4()) &&
             verify_checksums(packet)) {
    record_completion(kAttempted);
  }
  return context.count(Steering::kOpenFailed, kDrop);
}

// Queues the completion again, and turns the original into the RST that removes its tuple's old socket.
SYNTICK_BPF_FUNCTION int discard_socket(__sk_buff* packet, uint32_t reset_sequence) {
  Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr || scratch->tag == Tag::kSwapped || !verify_checksums(packet)) return kDrop;
  requeue_copy(packet, *scratch, Tag::kSwapped);
  // A half-open socket's replacement has the same sequence number, so a second CPU's RST could reset that.
  // The claim names a period of 128 ms, so that it lapses, and the other CPU's clock may be in the next or
  // last.
  const uint32_t swap_mark = kAbortMark + 2 + (static_cast<uint64_t>(scratch->now_ms) >> 7 & 0x3fff'ffff);
  if (test_handshake_mark(swap_mark, true) || test_handshake_mark(swap_mark - 1, false) ||
      test_handshake_mark(swap_mark + 1, false)) {
    return kDrop;
  }
  scratch->output = {.flow = scratch->segment.flow, .sequence = reset_sequence, .flags = kRst};
  return substitute_output(packet) ? kPass : kDrop;
}

// Linux checks its own cookies only for two minutes after it last issued one.
SYNTICK_INLINE bool has_linux_cookie(Scratch& scratch, bpf_sock* listener) {
  return call_helper<BPF_FUNC_tcp_check_syncookie>(listener, scratch.bytes, kIpv6HeaderSize,
                                                   get_tcp_header(scratch), kTcpHeaderSize) == 0;
}

SYNTICK_INLINE int send_keepalive(__sk_buff* packet, const Context& context, const tcp_sock* socket) {
  make_keepalive(socket, context.scratch->segment.flow, context.scratch->output);
  const uint32_t interface_index = find_reply_interface(*context.scratch);
  return interface_index == 0 ? kDrop : send_output(packet, context, serialize_output(), interface_index);
}

SYNTICK_INLINE int steer_used_tuple(__sk_buff* packet, const Context& context, const tcp_sock* socket,
                                    uint32_t reset_sequence) {
  Scratch& scratch = *context.scratch;
  Deferral& deferral = scratch.upcall.deferral;
  const uint64_t idle_ms = uint64_t{get_idle_jiffies(socket)} * context.configuration->jiffy_us / 1000;
  deferral.last_receive_ms = scratch.now_ms - static_cast<int64_t>(idle_ms);
  bool is_abandoned = scratch.tag == Tag::kReplace;
  if (!is_abandoned && scratch.tag != Tag::kProbe) {
    if (is_process_running(context)) return defer_segment(packet, static_cast<uint32_t>(Reason::kTupleInUse));
    // Without the process's timer, each transmission of the new client becomes one probe.
    update_retransmission_record();
    const RetransmissionRecord& retransmission = deferral.retransmission;
    is_abandoned = retransmission.count == kMaxTransmissionCount &&
                   retransmission.age_ms >= kMinSilenceMs + kHistoryTickMs &&
                   idle_ms + kHistoryTickMs >= retransmission.age_ms;
    ++context.cpu_counts->decisions[static_cast<uint32_t>(is_abandoned ? Reason::kReplacedAbandoned
                                                                       : Reason::kProbePending)];
  }
  return is_abandoned ? discard_socket(packet, reset_sequence) : send_keepalive(packet, context, socket);
}

// For the current packet, which is not a SYN and does not fit `socket`.
SYNTICK_INLINE int admit_segment(__sk_buff* packet, const Context& context, bpf_sock* socket, Tuple tuple) {
  Scratch& scratch = *context.scratch;
  const bool is_unused = tuple.state == TupleState::kUnused;
  tcp_sock* full_socket = get_full_socket(socket);
  if (is_unused && (full_socket == nullptr || !can_take_cookies(full_socket))) {
    return context.count(Steering::kUnprotected, kPass);
  }
  AdmissionChecks checks{packet, context, is_unused ? full_socket : nullptr};
  switch (decide_admission(scratch.segment, tuple.state, checks)) {
    case Reason::kAccepted:
      return full_socket == nullptr ? kDrop : open_connection(packet, context, full_socket);
    case Reason::kReplacedTimeWait:
      return context.count(Reason::kReplacedTimeWait, discard_socket(packet, tuple.reset_sequence));
    case Reason::kUnknownSegment:
      if (!has_linux_cookie(scratch, socket)) return sample_unknown_segment(packet);
      requeue_copy(packet, scratch, Tag::kConfirmLinuxCookie);
      return context.count(Steering::kLinuxHandshake, kPass);
    case Reason::kTupleInUse:
      return full_socket == nullptr ? kDrop
                                    : steer_used_tuple(packet, context, full_socket, tuple.reset_sequence);
    case Reason::kServerFull:
      return context.count(Reason::kServerFull,
                           defer_segment(packet, static_cast<uint32_t>(Reason::kServerFull)));
    case Reason::kFastOpenConflict:  // Linux resets the client, and no retransmission may open a connection
      record_completion(kOpened);
      return context.count(Reason::kFastOpenConflict, kPass);
    case Reason::kReplay:  // its connection is gone, so Linux resets it
      return context.count(Reason::kReplay, is_unused && is_recorded_completion(kOpened) ? kPass : kDrop);
    case Reason::kOutsideWindow:
      return context.count(Reason::kOutsideWindow, kDrop);
    case Reason::kNoKeyring:
      return context.count(Reason::kNoKeyring, context.count(Steering::kUnprotected, kPass));
    case Reason::kNotCompletion:
      context.count(get_traffic_kind(scratch.segment.flags));
      context.count(Reason::kNotCompletion, context.count(Steering::kNotCompletion, 0));
      if (!update_keys(context)) return kPass;
      // Masquerading may give another host's outgoing connection a service's port.
      if ((scratch.segment.flags & kRst) == 0) return is_translated_flow(packet) ? kPass : kDrop;
      test_handshake_mark(kAbortMark, true);
      return kPass;  // its SYN or completion may be just ahead of it, on the way to TCP
    default:
      return context.count(Reason::kExistingConnection, kPass);
  }
}

}  // namespace syntick::server
