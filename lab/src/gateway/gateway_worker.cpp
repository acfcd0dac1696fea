#include "gateway/gateway_worker.hpp"

#include <thread>

#include "base/clock.hpp"
#include "model/replies.hpp"
#include "router/filter_probe.hpp"

namespace syntick::lab {
namespace {

constexpr uint32_t kReceiveFrameCount = 4096;
constexpr uint32_t kTransmitFrameCount = 2 * kMaxBatchSize;
// The tunnel socket stands in for a card's receive ring, but could hold seconds of traffic.
constexpr int64_t kMaxQueueDelayNs = 100 * kNanosecondsPerMillisecond;
// A node takes longer than this to empty its veth's ring of 256 frames.
constexpr auto kFullRingInterval = std::chrono::microseconds(50);
// A node takes longer than this to send kReceiveFrameCount frames.
constexpr auto kBusyInterval = std::chrono::microseconds(500);
constexpr uint32_t kBusyFrameCount = 128;  // in one round
constexpr auto kIdleInterval = std::chrono::milliseconds(100);

}  // namespace

GatewayWorker::GatewayWorker(const GatewayOptions& options, const UdpSocket& socket, RouterTable& routers,
                             uint32_t queue_index)
    : options_(options),
      tunnel_socket_(socket),
      routers_(routers),
      reader_(socket),
      writer_(socket, options.format, options.datagrams_per_send),
      frame_socket_({.interface_name = options.interface_name,
                     .queue_index = queue_index,
                     .frame_count = kReceiveFrameCount + kTransmitFrameCount,
                     .receive_ring_size = kReceiveFrameCount,
                     .transmit_ring_size = kTransmitFrameCount}) {
  for (uint64_t index = 0; index < kReceiveFrameCount + kTransmitFrameCount; ++index)
    free_offsets_.push_back(index * kXdpFrameSize);
  frame_socket_.refill_frames(std::span(free_offsets_).subspan(kTransmitFrameCount));
  free_offsets_.resize(kTransmitFrameCount);
}

void GatewayWorker::run_round() {
  const uint64_t old_frame_count = count_frames();
  const bool has_input = reader_.receive_datagrams();
  const int64_t delay_ns = has_input ? reader_.measure_queue(get_monotonic_ns()).delay_ns : 0;
  while (const TunnelBatch* batch = reader_.read_batch()) send_to_node(*batch, delay_ns);
  has_unsent_frames_ = !frame_socket_.flush_frames();
  receive_from_node();
  // Input starts an interval too, at whose end the node has answered it.
  const bool is_collecting = has_input || writer_.has_queued_packets();
  if (const Clock::time_point now = Clock::now(); is_collecting && now >= flush_deadline_) {
    writer_.flush_packets();
    if (has_input || count_frames() - old_frame_count >= kBusyFrameCount)
      flush_deadline_ = now + std::chrono::microseconds(options_.flush_interval_us);
  }
  if (!has_input || reader_.is_drained()) wait_for_next_round(has_input, count_frames() - old_frame_count);
}

// An active worker does not wait on the frame socket, because the node would pay a wakeup for each frame.
void GatewayWorker::wait_for_next_round(bool has_input, uint64_t frame_count) {
  std::array<pollfd, 2> inputs{{{tunnel_socket_.get_descriptor(), POLLIN, 0},  //
                                {frame_socket_.get_descriptor(), POLLIN, 0}}};
  if (has_unsent_frames_) return std::this_thread::sleep_for(kFullRingInterval);
  const bool has_deadline = has_input || writer_.has_queued_packets();
  if (!has_deadline && frame_count == 0) return wait_for_input(inputs, kIdleInterval);
  // Without a deadline, the router's next flush usually ends the wait.
  Clock::duration timeout = has_deadline ? flush_deadline_ - Clock::now()
                                         : 2 * std::chrono::microseconds(options_.flush_interval_us);
  if (frame_count >= kBusyFrameCount) timeout = std::min<Clock::duration>(timeout, kBusyInterval);
  wait_for_input(std::span(inputs).first(1), timeout);
}

void GatewayWorker::send_to_node(const TunnelBatch& batch, int64_t delay_ns) {
  if (!routers_.is_client_host(batch.peer.address)) return counters_.unroutable.add(batch.packets.size());
  if (batch.packets.size() == 1 && is_filter_probe(batch.packets[0])) {
    // Like BFD, this shows that the host is up, whatever the state of its daemon.
    return writer_.write_packet(batch.peer, batch.packets[0]);
  }
  const MacAddress source = routers_.add_router(batch.peer);
  const bool is_overdue = delay_ns > kMaxQueueDelayNs;
  if (!is_overdue) wait_for_free_frames(batch.packets.size());
  if (is_overdue || free_offsets_.size() < batch.packets.size())
    return counters_.overdue.add(batch.packets.size());

  std::array<xdp_desc, kMaxBatchSize> frames;
  size_t frame_count = 0;
  for (const PacketView packet : batch.packets) {
    if (fits_link(packet)) frames[frame_count++] = write_frame(packet, source);
  }
  counters_.to_node.add(frame_count);
  counters_.queue_delay_us.add(frame_count * delay_ns / 1000);
  counters_.unroutable.add(batch.packets.size() - frame_count);
  frame_socket_.queue_frames(std::span(frames).first(frame_count));
}

xdp_desc GatewayWorker::write_frame(PacketView packet, MacAddress source) {
  if (Segment segment; parse_segment(packet, segment) == ParseStatus::kOk) {
    if (segment.is_syn()) counters_.syns_to_node.add();
    if ((segment.flags & kSyn) == 0) counters_.segments_to_node.add();
  }
  const uint64_t offset = free_offsets_.back();
  free_offsets_.pop_back();
  return {
      .addr = offset, .len = write_node_frame(packet, source, frame_socket_.get_frame(offset)), .options = 0};
}

// Gives up after kMaxQueueDelayNs. With a qdisc, a veth whose ring is full refuses frames without loss.
void GatewayWorker::wait_for_free_frames(size_t count) {
  const Clock::time_point deadline = Clock::now() + std::chrono::nanoseconds(kMaxQueueDelayNs);
  while (true) {
    frame_socket_.flush_frames();
    receive_from_node();
    std::array<uint64_t, kTransmitFrameCount> offsets;
    const std::span<uint64_t> sent_offsets = frame_socket_.collect_sent_frames(offsets);
    free_offsets_.insert(free_offsets_.end(), sent_offsets.begin(), sent_offsets.end());
    if (free_offsets_.size() >= count || Clock::now() > deadline) return;
    std::this_thread::sleep_for(kFullRingInterval);
  }
}

void GatewayWorker::receive_from_node() {
  std::array<xdp_desc, kReceiveFrameCount> frames;
  std::array<uint64_t, kReceiveFrameCount> offsets;
  size_t frame_count = 0;
  for (const xdp_desc& frame : frame_socket_.receive_frames(frames)) {
    send_to_router(frame);
    offsets[frame_count++] = frame.addr;
  }
  frame_socket_.refill_frames(std::span(offsets).first(frame_count));
}

void GatewayWorker::send_to_router(const xdp_desc& frame) {
  const uint8_t* bytes = frame_socket_.get_frame(frame.addr);
  const PacketView packet = find_frame_packet({bytes, frame.len});
  const Endpoint router =
      packet.size == 0 ? Endpoint{} : routers_.find_router(load_mac_address(bytes), packet);
  if (router.port == 0) return counters_.unroutable.add();
  if (is_syn_ack_reply(packet)) counters_.syn_acks_from_node.add();
  counters_.from_node.add();
  writer_.write_packet(router, packet);
}

}  // namespace syntick::lab
