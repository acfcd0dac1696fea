// The tc ingress programs of `syntick server` (docs/kernel-backend.md). `steer_packet` runs on the service
// interface, and `inject_frame` on the TAP device through which the process returns segments.
#include <linux/if_packet.h>
#include <linux/pkt_cls.h>

#include "packet/ethernet.hpp"
#include "responder/classify.hpp"
#include "server/bpf/first_flights.hpp"
#include "server/bpf/passive_opens.hpp"
#include "server/bpf/queues.hpp"
#include "server/bpf/sockets.hpp"

namespace syntick::kernel {

using bpf::call_helper;
using bpf::find_value;
using bpf::Map;

SYNTICK_BPF_LICENSE;
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, Settings, 1> settings{};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, SharedState, 1, BPF_F_MMAPABLE> state_v3{};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, uint64_t, kSteeringCount> counters{};

namespace {

constexpr int kPass = TC_ACT_UNSPEC;  // the interface's other filters still run
constexpr int kDrop = TC_ACT_SHOT;
// The mark of an injected frame is this value plus its Operation. Frames from the wire have no mark.
constexpr uint32_t kInjectedMark = 0x5359'4e00;
constexpr uint32_t kVlanIdMask = 0x0fff;

SYNTICK_INLINE int count_steering(Steering steering, int verdict) {
  if (uint64_t* counter = find_value(counters, static_cast<uint32_t>(steering))) ++*counter;
  return verdict;
}

SYNTICK_INLINE bool is_for_this_interface(const __sk_buff* packet) {
  return packet->pkt_type == PACKET_HOST &&
         (!packet->vlan_present || (packet->vlan_tci & kVlanIdMask) == 0) &&
         (packet->protocol == __builtin_bswap16(kEtherTypeIpv4) ||
          packet->protocol == __builtin_bswap16(kEtherTypeIpv6));
}

SYNTICK_INLINE Outcome classify_linear_data(__sk_buff* packet, const ServiceSet& services, Segment& segment) {
  return classify_headers(bpf::get_packet_pointer(packet->data) + kEthernetHeaderSize,
                          bpf::get_packet_pointer(packet->data_end), services, segment);
}

// Linearizing copies data, so it is done only if the headers are not already contiguous.
SYNTICK_INLINE Outcome classify_frame(__sk_buff* packet, const ServiceSet& services, Segment& segment) {
  constexpr uint32_t kMaxSize = kEthernetHeaderSize + kMaxIpHeaderSize + kTcpHeaderSize;
  const Outcome outcome = classify_linear_data(packet, services, segment);
  if (outcome != Outcome::kTruncated) return outcome;
  call_helper<BPF_FUNC_skb_pull_data>(packet, packet->len < kMaxSize ? packet->len : kMaxSize);
  return classify_linear_data(packet, services, segment);
}

SYNTICK_INLINE int enqueue_syn(__sk_buff* packet, const Settings& configuration, const SharedState& state) {
  const uint32_t queue_index = kFirstSynQueue + select_syn_worker(configuration.syn_worker_count);
  const bool is_queued = enqueue_frame(queue_index, state, packet, copy_frame(packet, {}));
  return count_steering(is_queued ? Steering::kSynQueued : Steering::kSynQueueFull, kDrop);
}

SYNTICK_INLINE bool enqueue_segment(__sk_buff* packet, const SharedState& state, const Flow& flow,
                                    const QueuedFrame* frame) {
  const bool is_queued =
      enqueue_frame(kFirstSegmentQueue + select_admission_worker(flow), state, packet, frame);
  count_steering(is_queued ? Steering::kSegmentQueued : Steering::kSegmentQueueFull, kDrop);
  return is_queued;
}

SYNTICK_INLINE bool is_draining(const SharedState& state) {
  return state.drain_deadline_ns != 0 && bpf::get_monotonic_ns() < state.drain_deadline_ns;
}

SYNTICK_INLINE int steer_syn(__sk_buff* packet, const Settings& configuration, const SharedState& state,
                             bpf_sock* socket) {
  // A handshake that Linux began stays with Linux: two issuers could reset it.
  if (socket->state == BPF_TCP_NEW_SYN_RECV || socket->state == BPF_TCP_SYN_RECV) {
    return count_steering(Steering::kExistingSocket, kPass);
  }
  if (is_draining(state)) return count_steering(Steering::kLinuxHandshake, kPass);
  const sock* listener = get_listener(socket);
  if (listener != nullptr && !has_accept_queue_headroom(listener)) {
    return count_steering(Steering::kSynAcceptQueueFull, kDrop);
  }
  return enqueue_syn(packet, configuration, state);
}

// Linux checks its own cookies only for two minutes after it last issued one.
SYNTICK_INLINE bool has_linux_cookie(bpf_sock* listener, QueuedFrame* frame, const Segment& segment) {
  const uint64_t tcp_offset = bpf::make_opaque<uint64_t>(segment.tcp_offset);
  if (frame == nullptr || tcp_offset > kMaxIpHeaderSize) return false;
  uint8_t* ip_header = frame->bytes + kEthernetHeaderSize;
  return call_helper<BPF_FUNC_tcp_check_syncookie>(listener, ip_header, kIpv6HeaderSize,
                                                   ip_header + tcp_offset, kTcpHeaderSize) == 0;
}

SYNTICK_INLINE int steer_to_listener(__sk_buff* packet, const SharedState& state, const Segment& segment,
                                     bpf_sock* listener, const FrameHeader& header) {
  if (!segment.is_completion_candidate()) return count_steering(Steering::kNotCompletion, kDrop);
  QueuedFrame* frame = copy_frame(packet, header);
  if (has_linux_cookie(listener, frame, segment)) return count_steering(Steering::kLinuxHandshake, kPass);
  if (enqueue_segment(packet, state, segment.flow, frame)) record_first_flight(segment);
  return kDrop;
}

SYNTICK_INLINE int steer_to_connection(__sk_buff* packet, const SharedState& state, const Segment& segment,
                                       bpf_sock* socket, FrameHeader header) {
  if (!segment.is_completion_candidate()) return count_steering(Steering::kExistingSocket, kPass);
  header.socket = take_snapshot(socket);
  header.is_in_window = is_in_window(header.socket, segment);
  if (header.is_in_window) {
    const bool is_queued = !header.is_retry && extend_first_flight(segment, header.socket.receive_next) &&
                           enqueue_segment(packet, state, segment.flow, copy_frame(packet, header));
    return is_queued ? kDrop : count_steering(Steering::kExistingSocket, kPass);
  }
  add_probe_state(socket, header.socket);
  const bool is_queued = enqueue_segment(packet, state, segment.flow, copy_frame(packet, header));
  // A live connection gets every segment, and the process only a copy. Any other socket would answer a new
  // connection's completion with an RST or a stale ACK.
  if (header.socket.kind == SocketKind::kFull) return kPass;
  if (is_queued) record_first_flight(segment);
  return kDrop;
}

// The process does not reassemble, and the listener would reset data that is ahead of its connection.
SYNTICK_INLINE int steer_first_fragment(const bpf_sock* socket) {
  return socket->state == BPF_TCP_LISTEN ? count_steering(Steering::kNotCompletion, kDrop)
                                         : count_steering(Steering::kExistingSocket, kPass);
}

SYNTICK_INLINE bool load_command(__sk_buff* packet, Command& command) {
  return call_helper<BPF_FUNC_skb_load_bytes>(packet, packet->len - sizeof(Command), &command,
                                              sizeof(Command)) == 0;
}

SYNTICK_INLINE int open_connection(__sk_buff* packet, const Segment& completion, bpf_sock* socket) {
  sock* listener = get_listener(socket);
  Command command;
  if (listener == nullptr || !load_command(packet, command))
    return count_steering(Steering::kOpenFailed, kDrop);
  // Linux would drop an assigned completion silently, but it resets an unassigned one.
  if (is_accept_queue_full(listener)) {
    report_result(completion, OpenResult::kRefused);
    return kPass;
  }
  if (bpf_sk_assign_tcp_reqsk(packet, listener, &command.attributes, sizeof(ConnectionAttributes)) != 0) {
    return count_steering(Steering::kOpenFailed, kDrop);
  }
  sample_passive_opens(listener, completion);
  return kPass;
}

SYNTICK_INLINE bool has_connection(__sk_buff* packet, const Segment& completion) {
  bpf_sock* socket = find_socket(packet, completion.flow);
  if (socket == nullptr) return false;
  const bool is_found = socket->state != BPF_TCP_LISTEN && is_in_window(take_snapshot(socket), completion);
  release_socket(socket);
  return is_found;
}

// Linux may still drop an assigned completion, for example in netfilter, and its retransmission must then
// not be taken for a replay. So only a connection that was created is reported. The lookup is for a
// sample that was discarded, or taken on another CPU because RFS has moved the flow.
SYNTICK_INLINE int confirm_connection(__sk_buff* packet, SharedState& state, const Segment& completion) {
  if (has_counted_passive_open(completion) || has_connection(packet, completion)) {
    report_result(completion, __sync_add_and_fetch(&state.opened_count, 1));
  }
  discard_passive_open_sample();
  return kDrop;
}

SYNTICK_INLINE uint32_t get_mark(Operation operation) {
  return kInjectedMark + static_cast<uint32_t>(operation);
}

}  // namespace

SYNTICK_BPF_SECTION("tc") int steer_packet(__sk_buff* packet) {
  const Settings* configuration = find_value(settings, 0);
  SharedState* state = find_value(state_v3, 0);
  if (configuration == nullptr || state == nullptr || !is_for_this_interface(packet)) return kPass;
  const uint32_t mark = packet->mark;
  if (mark >= get_mark(Operation::kDeliver) && mark <= get_mark(Operation::kConfirm)) packet->mark = 0;
  if (mark == get_mark(Operation::kDeliver)) return kPass;

  Segment segment;
  const Outcome outcome = classify_frame(packet, configuration->services, segment);
  const bool is_first_fragment = outcome == Outcome::kFragment && segment.flow.destination_port != 0;
  if (outcome != Outcome::kSynAnswered && outcome != Outcome::kSegment && !is_first_fragment) {
    discard_passive_open_sample();  // this packet may open a connection to another port
    // A GRO aggregate above 64 KiB has no length in its IP header.
    if (get_verdict(outcome) == Verdict::kPass || packet->gso_size != 0) return kPass;
    return enqueue_syn(packet, *configuration, *state);  // the SYN workers count malformed packets by reason
  }
  if (mark == get_mark(Operation::kConfirm)) return confirm_connection(packet, *state, segment);

  // The count is read before the lookup, so that it never includes a connection that the lookup missed.
  const FrameHeader header{.opened_count = state->opened_count,
                           .is_retry = mark == get_mark(Operation::kRetry)};
  bpf_sock* socket = find_socket(packet, segment.flow);
  if (socket == nullptr) return count_steering(Steering::kNoListener, kPass);
  int verdict = kDrop;
  if (outcome == Outcome::kSynAnswered) {
    verdict = steer_syn(packet, *configuration, *state, socket);
  } else if (is_first_fragment) {
    verdict = steer_first_fragment(socket);
  } else if (mark == get_mark(Operation::kOpen)) {
    verdict = open_connection(packet, segment, socket);
  } else if (socket->state == BPF_TCP_LISTEN) {
    verdict = steer_to_listener(packet, *state, segment, socket, header);
  } else {
    verdict = steer_to_connection(packet, *state, segment, socket, header);
  }
  release_socket(socket);
  return verdict;
}

// Moves the frame to the service interface, so that reverse-path filters, netfilter rules and listeners that
// are bound to a device see it there.
SYNTICK_BPF_SECTION("tc") int inject_frame(__sk_buff* packet) {
  const Settings* configuration = find_value(settings, 0);
  Command command;
  if (configuration == nullptr || !load_command(packet, command)) return kDrop;
  packet->mark = get_mark(command.operation);
  if (command.operation == Operation::kOpen) {
    // Both copies join one CPU's backlog in order, so the second sees the effect of the first.
    call_helper<BPF_FUNC_clone_redirect>(packet, configuration->interface_index, BPF_F_INGRESS);
    packet->mark = get_mark(Operation::kConfirm);
  }
  return call_helper<BPF_FUNC_redirect, int>(configuration->interface_index, BPF_F_INGRESS);
}

}  // namespace syntick::kernel
