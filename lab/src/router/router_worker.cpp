#include "router/router_worker.hpp"

#include <algorithm>

#include "model/address_shard.hpp"
#include "router/ecmp.hpp"

namespace syntick::lab {
namespace {

// Receive calls on one socket before the other sockets get their turn and partial sends are flushed.
constexpr int kMaxReceivesPerTurn = 4;
constexpr int kMaxTunPacketsPerTurn = 256;

}  // namespace

RouterWorker::RouterWorker(const RouterOptions& options, std::vector<UdpSocket> filter_sockets,
                           const TunDevice* tun, bool is_tun_reader)
    : options_(options),
      tun_(tun),
      tun_buffer_(tun != nullptr && is_tun_reader ? kMaxUdpPayloadSize : 0),
      edge_(UdpSocket({filter_sockets.at(0).get_local_endpoint().address, 0})),
      server_side_(UdpSocket({get_edge_endpoint().address, 0})) {
  for (UdpSocket& socket : filter_sockets) filter_sides_.emplace_back(std::move(socket));
}

void RouterWorker::set_routes(const Routes& routes) {
  routes_ = routes;
  set_destinations(edge_, routes.clients);
  set_destinations(server_side_, routes.servers);
  for (Interface& side : filter_sides_) set_destinations(side, routes.filters);

  filter_outputs_.clear();
  for (const uint32_t index : routes.path) {
    for (Interface& side : filter_sides_)
      filter_outputs_.push_back({routes.filters[index].is_partitioned ? nullptr : &side.writer, index});
  }
  server_outputs_.clear();
  partitioned_servers_.clear();
  for (uint32_t index = 0; const NextHop& server : routes.servers) {
    server_outputs_.push_back({server.is_partitioned ? nullptr : &server_side_.writer, index++});
    if (server.is_partitioned) partitioned_servers_.push_back(server.endpoint);
  }
}

// Nothing is queued between calls of forward_packets(), so the writer can be replaced.
void RouterWorker::set_destinations(Interface& interface, const std::vector<NextHop>& next_hops) const {
  if (std::ranges::equal(interface.destinations, next_hops, {}, {}, &NextHop::endpoint)) return;
  const auto count = static_cast<uint32_t>(next_hops.size());
  interface.writer = TunnelWriter(interface.socket, count, options_.datagrams_per_send);
  interface.destinations.clear();
  for (uint32_t index = 0; index < count; ++index) {
    interface.writer.set_destination(index, next_hops[index].endpoint, options_.format);
    interface.destinations.push_back(next_hops[index].endpoint);
  }
}

std::vector<pollfd> RouterWorker::get_poll_entries() const {
  std::vector<pollfd> entries = {{edge_.socket.get_descriptor(), POLLIN, 0},
                                 {server_side_.socket.get_descriptor(), POLLIN, 0}};
  for (const Interface& side : filter_sides_) entries.push_back({side.socket.get_descriptor(), POLLIN, 0});
  if (!tun_buffer_.empty()) entries.push_back({tun_->get_descriptor(), POLLIN, 0});
  return entries;
}

SocketDrops RouterWorker::read_socket_drops() const {
  SocketDrops drops{.edge = edge_.socket.read_drop_count(),
                    .server_side = server_side_.socket.read_drop_count()};
  for (const Interface& side : filter_sides_) drops.filter_side += side.socket.read_drop_count();
  return drops;
}

template <class Handler>
bool RouterWorker::receive_batches(Interface& interface, Handler&& handle_batch) {
  for (int receive_count = 0; receive_count < kMaxReceivesPerTurn; ++receive_count) {
    if (!interface.reader.receive_datagrams()) return receive_count != 0;
    while (const TunnelBatch* batch = interface.reader.read_batch()) handle_batch(*batch);
    if (interface.reader.is_drained()) break;
  }
  return true;
}

bool RouterWorker::forward_packets() {
  bool has_received = receive_from_tun();
  has_received |= receive_batches(edge_, [&](const TunnelBatch& batch) { route_from_edge(batch.packets); });
  for (Interface& side : filter_sides_)
    has_received |= receive_batches(side, [&](const TunnelBatch& batch) { route_from_filter(batch); });
  has_received |= receive_batches(server_side_, [&](const TunnelBatch& batch) { route_from_server(batch); });
  if (has_received) flush_packets();
  return has_received;
}

bool RouterWorker::receive_from_tun() {
  if (tun_buffer_.empty()) return false;
  for (int packet_count = 0; packet_count < kMaxTunPacketsPerTurn; ++packet_count) {
    const PacketView packet = tun_->read_packet(tun_buffer_);
    if (packet.size == 0) return packet_count != 0;
    route_from_edge({&packet, 1});
  }
  return true;
}

void RouterWorker::flush_packets() {
  uint64_t error_count = 0;
  const auto flush_interface = [&](Interface& interface) {
    interface.writer.flush_packets();
    error_count += interface.writer.get_error_count();
  };
  for (Interface& side : filter_sides_) flush_interface(side);
  flush_interface(server_side_);
  flush_interface(edge_);
  counters_.send_errors.set(error_count);
}

SYNTICK_INLINE bool RouterWorker::check_framing(PacketView packet) {
  if (is_whole_packet(packet)) [[likely]]
    return true;
  counters_.malformed.add();
  return false;
}

SYNTICK_INLINE void RouterWorker::send_to_output(const Output& output, PacketView packet, Counter& counter) {
  if (output.writer == nullptr) return counters_.partitioned.add();
  output.writer->forward_packet(output.index, packet);
  counter.add();
}

SYNTICK_INLINE void RouterWorker::send_to_filter(PacketView packet) {
  const auto count = static_cast<uint32_t>(filter_outputs_.size());
  const uint32_t index = count == 1 ? 0 : select_filter(hash_inbound_packet(packet), count);
  send_to_output(filter_outputs_[index], packet, counters_.to_filters);
}

SYNTICK_INLINE void RouterWorker::send_to_server(PacketView packet) {
  const auto count = static_cast<uint32_t>(server_outputs_.size());
  if (count == 0) return counters_.unroutable.add();
  send_to_output(server_outputs_[select_server(hash_inbound_packet(packet), count)], packet, counters_.to_servers);
}

SYNTICK_INLINE void RouterWorker::send_to_client(PacketView packet, const Address& destination) {
  const auto contains_destination = [&](const Prefix& prefix) { return prefix.contains(destination); };
  if (tun_ != nullptr && std::ranges::any_of(options_.tun_prefixes, contains_destination)) {
    tun_->write_packet(packet);
  } else if (routes_.clients.empty()) {
    return counters_.unroutable.add();
  } else {
    edge_.writer.forward_packet(get_address_shard(destination, static_cast<uint32_t>(routes_.clients.size())),
                                packet);
  }
  counters_.to_clients.add();
}

void RouterWorker::route_from_edge(std::span<const PacketView> packets) {
  counters_.from_edge.add(packets.size());
  for (const PacketView packet : packets) {
    if (!check_framing(packet)) continue;
    if (!options_.services.contains_address(get_destination(packet))) {
      counters_.unroutable.add();
    } else if (filter_outputs_.empty()) {
      send_to_server(packet);
    } else {
      send_to_filter(packet);
    }
  }
}

// A filter that has left the path still returns what it had queued, so a removal loses nothing.
void RouterWorker::route_from_filter(const TunnelBatch& batch) {
  const auto filter = std::ranges::find(routes_.filters, batch.peer, &NextHop::endpoint);
  if (filter == routes_.filters.end()) return counters_.unroutable.add(batch.packets.size());
  if (filter->is_partitioned) return counters_.partitioned.add(batch.packets.size());
  counters_.batches_by_filter[static_cast<size_t>(filter - routes_.filters.begin())].add();
  counters_.from_filters.add(batch.packets.size());
  for (const PacketView packet : batch.packets) {
    if (!check_framing(packet)) continue;
    const Address destination = get_destination(packet);
    if (options_.services.contains_address(destination)) {
      send_to_server(packet);
    } else {
      send_to_client(packet, destination);
    }
  }
}

void RouterWorker::route_from_server(const TunnelBatch& batch) {
  if (std::ranges::find(partitioned_servers_, batch.peer) != partitioned_servers_.end())
    return counters_.partitioned.add(batch.packets.size());
  counters_.from_servers.add(batch.packets.size());
  for (const PacketView packet : batch.packets) {
    if (check_framing(packet)) send_to_client(packet, get_destination(packet));
  }
}

}  // namespace syntick::lab
