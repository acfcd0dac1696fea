#include "memif_gateway/tunnel_worker.hpp"

#include <algorithm>

#include "packet/parse.hpp"
#include "router/ecmp.hpp"
#include "router/filter_probe.hpp"

namespace syntick::lab {
namespace {

constexpr int kMaxReceivesPerRound = 16;
constexpr uint32_t kUnfilteredRandomIndex = 1 << 17;  // beyond those of the send tasks

// A filter returns only its services' packets, so the router's probe crosses it as this ACK. Like BFD, the
// probe is then answered only while the filter's process forwards.
std::vector<uint8_t> make_probe_segment(const Endpoint& service) {
  const Address source = parse_address(service.address.is_ipv4() ? "192.0.2.254" : "2001:db8::fe");
  std::vector<uint8_t> packet(kSmallPacketSize);
  const Segment segment{.flow = make_flow(source, 1, service), .sequence = 1, .flags = kAck};
  packet.resize(write_segment(segment, nullptr, packet.data()));
  return packet;
}

// Emulates a card's RSS and its flow rule on the TCP flags, from header fields alone.
uint16_t select_ring(const FilterLinks& filters, uint16_t worker_index, PacketView packet) {
  Segment segment;
  const bool is_segment = parse_segment(packet, segment) == ParseStatus::kOk && (segment.flags & kSyn) == 0;
  return is_segment ? filters.get_segment_ring(worker_index) : worker_index;
}

// The highest total rate of `floods` during `interval`.
double find_peak_rate(const std::vector<FloodPlan>& floods, Interval interval) {
  double peak_rate = 0;
  for (const FloodPlan& first : floods) {
    const double time_s = std::max(first.interval.start_s, interval.start_s);
    double rate = 0;
    for (const FloodPlan& flood : floods)
      rate += flood.interval.start_s <= time_s && time_s < flood.interval.end_s ? flood.rate_pps : 0;
    if (time_s < interval.end_s) peak_rate = std::max(peak_rate, rate);
  }
  return peak_rate;
}

}  // namespace

TunnelWorker::TunnelWorker(const TunnelOptions& options, const FilterLinks& filters,
                           const Population& population, std::deque<SendTask>& send_tasks,
                           std::deque<ReceiveTask>& receive_tasks)
    : filters_(filters),
      send_tasks_(send_tasks),
      receive_tasks_(receive_tasks),
      routers_(options.client_hosts),
      edge_tunnel_(options, 0),
      probe_segment_(make_probe_segment(population.get_plan().service_endpoints.at(0))),
      random_(make_random(population.get_plan(), RandomStream::kFlood, kUnfilteredRandomIndex)) {
  for (size_t index = 0; index < filters.links.size(); ++index)
    tunnels_.emplace_back(options, index < options.ports.size() ? options.ports[index] : 0);
  const std::vector<FloodPlan>& floods = population.get_plan().floods;
  for (uint32_t index = 0; index < floods.size(); ++index) {
    const double share =
        options.max_server_flood_rate /
        std::max(find_peak_rate(floods, floods[index].interval), options.max_server_flood_rate);
    unfiltered_streams_.push_back({{population, index}, {floods[index], share}});
  }
}

void TunnelWorker::run_round(double time_s, const Endpoint& edge) {
  for (size_t index = 0; index < tunnels_.size(); ++index) {
    TunnelReader& reader = tunnels_[index].reader;
    for (int count = 0; count < kMaxReceivesPerRound && reader.receive_datagrams(); ++count) {
      while (const TunnelBatch* batch = reader.read_batch())
        send_to_filter(static_cast<uint16_t>(index), *batch);
      if (reader.is_drained()) break;
    }
  }
  if (time_s >= 0 && edge.port != 0) send_unfiltered_flood(time_s, edge);
  for (ReceiveTask& task : receive_tasks_) {
    FrameQueue& queue = task.get_output();
    queue.pop_frames(queue.get_size(), [&](const FrameQueue::Frame& frame) { send_to_router(frame); });
  }
  for (Tunnel& tunnel : tunnels_) tunnel.writer.flush_packets();
}

void TunnelWorker::send_to_filter(uint16_t filter_index, const TunnelBatch& batch) {
  if (!routers_.is_client_host(batch.peer.address)) return;
  const QueueLayout layout = filters_.layout;
  const auto push_packet = [&](PacketView packet, MacAddress source, uint16_t worker_index,
                               uint16_t ring_index) {
    send_tasks_[worker_index].get_input().push_frame([&](FrameQueue::Frame& frame) {
      frame.filter_index = filter_index;
      frame.ring_index = ring_index;
      frame.size = static_cast<uint16_t>(write_node_frame(packet, source, frame.bytes.data()));
    });
  };
  if (batch.packets.size() == 1 && is_filter_probe(batch.packets[0])) {
    return push_packet({probe_segment_.data(), static_cast<uint32_t>(probe_segment_.size())},
                       routers_.make_address(batch.peer), 0,
                       layout.is_steered ? layout.get_control_queue() : 0);
  }
  const MacAddress source = routers_.add_router(batch.peer);
  for (const PacketView packet : batch.packets) {
    if (!fits_link(packet)) continue;
    // The router has used the hash's high bits.
    const auto worker_index =
        static_cast<uint16_t>(select_filter(mix_bits(hash_inbound_packet(packet)), layout.worker_count));
    push_packet(packet, source, worker_index, select_ring(filters_, worker_index, packet));
  }
}

void TunnelWorker::send_to_router(const FrameQueue::Frame& frame) {
  PacketView packet = find_frame_packet(frame.get_bytes());
  if (packet.size == 0) return;
  const Endpoint router = routers_.find_router(load_mac_address(frame.bytes.data()), packet);
  if (std::ranges::equal(std::span(packet.data, packet.size), probe_segment_))
    packet = {kProbePacket.data(), kProbePacket.size()};
  if (router.port != 0) tunnels_[frame.filter_index].writer.write_packet(router, packet);
}

void TunnelWorker::send_unfiltered_flood(double time_s, const Endpoint& edge) {
  std::array<ForgedPacket, kForgeBatchSize> packets;
  for (Stream& stream : unfiltered_streams_) {
    const uint64_t count = stream.pacer.take_due_packets(time_s);
    if (filters_.path_mask != 0) continue;
    for (uint64_t first = 0; first < count; first += kForgeBatchSize) {
      const std::span forged = std::span(packets).first(std::min<size_t>(count - first, kForgeBatchSize));
      stream.forger.forge_packets(random_.draw_bits(), forged);
      for (const ForgedPacket& packet : forged) edge_tunnel_.writer.write_packet(edge, packet.get_view());
    }
    unfiltered_sent_.add(count);
  }
  edge_tunnel_.writer.flush_packets();
}

std::vector<Endpoint> TunnelWorker::list_endpoints() const {
  std::vector<Endpoint> endpoints;
  for (const Tunnel& tunnel : tunnels_) endpoints.push_back(tunnel.socket.get_local_endpoint());
  return endpoints;
}

uint64_t TunnelWorker::read_drop_count() const {
  uint64_t count = 0;
  for (const Tunnel& tunnel : tunnels_) count += tunnel.socket.read_drop_count();
  for (SendTask& task : send_tasks_) count += task.get_input().get_drop_count();
  for (ReceiveTask& task : receive_tasks_) count += task.get_output().get_drop_count();
  return count;
}

}  // namespace syntick::lab
