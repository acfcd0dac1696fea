#include "server/admission_worker.hpp"

#include <algorithm>
#include <atomic>

#include "packet/write.hpp"
#include "responder/classify.hpp"
#include "server/syn_worker.hpp"

namespace syntick::kernel {
namespace {

// The socket's timestamp clock continues from the echo, so Linux would measure a first RTT of 1 ms on any
// path, and BBR would keep that as its minimum. Linux discards a sample above 2^31 microseconds.
constexpr uint32_t kTimestampAdvanceMs = 3'000'000;

int64_t get_jiffy_ns() {
  timespec resolution{};
  clock_getres(CLOCK_MONOTONIC_COARSE, &resolution);
  return resolution.tv_nsec;
}

Command make_open_command(const Segment& completion, const Decision& decision) {
  const Handshake& handshake = decision.handshake;
  // A zero echo gives no RTT sample, and its initial timestamp may already be 2^31 - 2^20 ahead.
  const uint32_t advance_ms = completion.options.timestamp_echo == 0 ? 0 : kTimestampAdvanceMs;
  const bool has_window_scale = handshake.client_window_scale != kNoWindowScale;
  return {{.timestamp_value = completion.options.timestamp_value,
           .timestamp_echo = decision.initial_timestamp + advance_ms,
           .client_mss = handshake.client_mss,
           .server_window_scale = has_window_scale ? handshake.server.window_scale : uint8_t{0},
           .client_window_scale = has_window_scale ? handshake.client_window_scale : uint8_t{0},
           .has_ecn = handshake.has_ecn,
           .has_window_scale = has_window_scale,
           .sack_permitted = handshake.sack_permitted,
           .has_timestamps = handshake.has_timestamps,
           .reserved = {}},
          Operation::kOpen};
}

// True if `next`, the following segment of the flow, tells the server everything that `segment` does.
bool is_superseded(const Segment& segment, const Segment& next) {
  return segment.payload_size == 0 && segment.flags == kAck && next.sequence == segment.sequence &&
         next.acknowledgement == segment.acknowledgement &&
         next.options.timestamp_echo == segment.options.timestamp_echo;
}

}  // namespace

AdmissionWorker::AdmissionWorker(const Programs& programs, uint32_t worker_index, const Injector& injector,
                                 const Settings& settings, const AdmissionConfig& config,
                                 const Responder& responder, const KeyReader& key_reader)
    : services_(settings.services),
      state_(programs.get_state()),
      injector_(injector),
      key_reader_(key_reader),
      segment_queue_(programs, kFirstSegmentQueue + worker_index),
      result_queue_(programs.get_queue(kFirstResultQueue + worker_index),
                    [this](std::span<const uint8_t> record) { return record_result(record); }),
      prober_(settings.interface_index),
      replay_set_(state_.replay_entries, state_.replay_hash_key),
      admission_(config, responder, replay_set_),
      recent_opens_(config.hash_key),
      jiffy_ns_(get_jiffy_ns()) {}

void AdmissionWorker::run(WorkerContext& context) {
  while (context.continue_running()) {
    const LiveKeys& keys = key_reader_.get_live_keys(get_unix_time_ms());
    if (keys.count == 0) {
      context.wait_for_input(std::span<const int>(), kKeyPollIntervalNs);
      continue;
    }
    const std::span<const PacketView> packets = segment_queue_.read_batch();
    result_queue_.read_records();  // second, so that it has every result that precedes these segments
    const int64_t now_ns = get_monotonic_ns();
    const int64_t now_ms = now_ns / kNanosecondsPerMillisecond;
    std::atomic_ref(state_.heartbeat_ns).store(now_ns, std::memory_order_relaxed);

    const std::span<QueuedSegment> batch = parse_batch(packets);
    for (size_t index = 0; index < batch.size(); ++index) {
      if (!batch[index].is_handled) admit_segment(batch[index], batch.subspan(index + 1), keys, now_ms);
    }
    while (const std::optional<Flow> flow = admission_.pop_due_probe(now_ms)) prober_.send_probe(*flow);
    if (packets.empty()) segment_queue_.wait_for_frames(context);
  }
}

// A separate pass overlaps the cache misses, which are most of the cost of a forged ACK.
std::span<AdmissionWorker::QueuedSegment> AdmissionWorker::parse_batch(std::span<const PacketView> packets) {
  size_t count = 0;
  for (size_t index = 0; index < packets.size(); ++index) {
    QueuedSegment& queued = batch_[count];
    queued = {{}, packets[index], &segment_queue_.get_header(index), false};
    const Outcome outcome = classify_packet(queued.packet, services_, queued.segment);
    outcome_counts_[static_cast<size_t>(outcome)].add();
    if (outcome != Outcome::kSegment) continue;
    recent_opens_.prefetch(queued.segment.flow);
    admission_.prefetch(queued.segment);
    ++count;
  }
  return std::span(batch_).first(count);
}

void AdmissionWorker::admit_segment(const QueuedSegment& queued, std::span<QueuedSegment> later_segments,
                                    const LiveKeys& keys, int64_t now_ms) {
  const Segment& segment = queued.segment;
  const PacketView packet = queued.packet;
  const FrameHeader& header = *queued.header;
  const EthernetHeader ethernet_header = get_ethernet_header(packet);
  if (header.is_in_window || recent_opens_.is_snapshot_stale(segment.flow, header)) {
    inject_frame(ethernet_header, packet, {{}, Operation::kRetry});
    return;
  }

  // The BPF program enforces the listener's backlog, so the core gets no connection count.
  const Decision decision =
      admission_.decide(segment, get_tuple_state(header.socket, now_ms), 0, keys, now_ms);
  switch (decision.action) {
    case Action::kReplace:
      discard_socket(ethernet_header, segment.flow, header.socket);
      [[fallthrough]];
    case Action::kAccept:
      open_connection(queued, later_segments, decision);
      break;
    case Action::kReset:  // by Linux, which repeats the lookup and so never resets a live connection
      inject_frame(ethernet_header, packet, {{}, Operation::kDeliver});
      break;
    case Action::kProbe:
      prober_.add_connection(segment.flow, ethernet_header, header.socket);
      prober_.send_probe(segment.flow);
      break;
    case Action::kDeliver:  // a live connection already has the original
    case Action::kDrop:
      break;
  }
}

// A bare ACK is usually followed by data that is a completion too. Opening the connection with the data saves
// a write, and the application's second wake-up.
void AdmissionWorker::open_connection(const QueuedSegment& completion,
                                      std::span<QueuedSegment> later_segments, const Decision& decision) {
  const Segment& segment = completion.segment;
  PacketView packet = completion.packet;
  const auto next = std::ranges::find(later_segments, segment.flow,
                                      [](const QueuedSegment& later) { return later.segment.flow; });
  if (next != later_segments.end() && is_superseded(segment, next->segment)) {
    packet = next->packet;
    next->is_handled = true;
  }
  inject_frame(get_ethernet_header(packet), packet, make_open_command(segment, decision));
  recent_opens_.record_request(segment.flow);
  result_queue_.read_records();
}

// The segment is not in the window. A half-open socket has no data, so it yields like TIME_WAIT.
TupleState AdmissionWorker::get_tuple_state(const SocketSnapshot& socket, int64_t now_ms) const {
  if (socket.kind == SocketKind::kNone) return {};
  if (socket.kind != SocketKind::kFull) return {.kind = TupleState::kTimeWait};
  const int64_t idle_ms = socket.idle_jiffies * jiffy_ns_ / kNanosecondsPerMillisecond;
  return {.kind = TupleState::kOpen, .last_receive_ms = now_ms - idle_ms};
}

// The RST has the exact sequence number, so it has no effect if the socket has received data since.
void AdmissionWorker::discard_socket(const EthernetHeader& header, const Flow& flow,
                                     const SocketSnapshot& socket) {
  uint8_t reset[kMaxHeadersSize];
  const uint32_t size =
      write_segment({.flow = flow, .sequence = socket.receive_next, .flags = kRst}, nullptr, reset);
  inject_frame(header, {reset, size}, {{}, Operation::kDeliver});
}

void AdmissionWorker::inject_frame(const EthernetHeader& header, PacketView packet, const Command& command) {
  if (!injector_.inject_frame(header, packet, command)) injection_failure_count_.add();
}

bool AdmissionWorker::record_result(std::span<const uint8_t> record) {
  const auto result = load_raw<OpenResult>(record.data());
  recent_opens_.record_result(result);
  const Segment completion{
      .flow = result.flow, .sequence = result.sequence, .acknowledgement = result.acknowledgement};
  if (result.opened_count == OpenResult::kRefused) {
    admission_.record_refusal(completion, get_monotonic_ns() / kNanosecondsPerMillisecond);
  } else {
    admission_.record_connection(completion);
  }
  return true;
}

}  // namespace syntick::kernel
