#include "router/router_worker.hpp"

#include <algorithm>
#include <thread>

#include "model/address_shard.hpp"
#include "router/ecmp.hpp"

namespace syntick::lab {
namespace {

// Limits on one socket in one round, so that the other sockets get their turn.
constexpr int kMaxReceivesPerRound = 16;
constexpr size_t kMaxPacketsPerRound = 16384;
constexpr int kMaxTunPacketsPerRound = 256;
constexpr int kRoundsPerServerFlush = 4;
// Each flush wakes every server, so a larger fleet is flushed less often and costs no more wake-ups.
constexpr size_t kServersPerFlushInterval = 64;

}  // namespace

RouterWorker::RouterWorker(const RouterOptions& options, std::vector<UdpSocket> filter_sockets,
                           std::span<Mailbox> mailboxes, uint32_t worker_index, const TunDevice* tun)
    : options_(options),
      mailboxes_(mailboxes),
      worker_index_(worker_index),
      tun_(tun),
      edge_(UdpSocket({filter_sockets.at(0).get_local_endpoint().address, 0})),
      server_side_(UdpSocket({get_edge_endpoint().address, 0})),
      outboxes_(mailboxes.size()) {
  const auto add_input = [&](const auto& source) { inputs_.push_back({source.get_descriptor(), POLLIN, 0}); };
  add_input(mailboxes[worker_index]);
  add_input(edge_.socket);
  add_input(server_side_.socket);
  for (UdpSocket& socket : filter_sockets) add_input(filter_sides_.emplace_back(std::move(socket)).socket);
  if (tun != nullptr && worker_index == 0) {
    tun_buffer_.resize(kMaxUdpPayloadSize);
    add_input(*tun);
  }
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
  partitioned_servers_.clear();
  for (const NextHop& server : routes.servers) {
    if (server.is_partitioned) partitioned_servers_.push_back(server.endpoint);
  }
}

void RouterWorker::set_destinations(Interface& interface, const std::vector<NextHop>& next_hops) const {
  if (std::ranges::equal(interface.destinations, next_hops, {}, {}, &NextHop::endpoint)) return;
  const auto count = static_cast<uint32_t>(next_hops.size());
  interface.writer.flush_packets();
  interface.writer = TunnelWriter(interface.socket, count, options_.datagrams_per_send);
  interface.destinations.clear();
  for (uint32_t index = 0; index < count; ++index) {
    interface.writer.set_destination(index, next_hops[index].endpoint, options_.format);
    interface.destinations.push_back(next_hops[index].endpoint);
  }
}

SocketDrops RouterWorker::read_socket_drops() const {
  SocketDrops drops{.edge = edge_.socket.read_drop_count(),
                    .server_side = server_side_.socket.read_drop_count()};
  drops.server_side += mailboxes_[worker_index_].get_drop_count();
  for (const Interface& side : filter_sides_) drops.filter_side += side.socket.read_drop_count();
  return drops;
}

template <class Handler>
void RouterWorker::receive_batches(Interface& interface, Handler&& handle_batch) {
  size_t packet_count = 0;
  for (int count = 0; count < kMaxReceivesPerRound && packet_count < kMaxPacketsPerRound; ++count) {
    has_received_ |= interface.reader.receive_datagrams();
    while (const TunnelBatch* batch = interface.reader.read_batch()) {
      handle_batch(*batch);
      packet_count += batch->packets.size();
    }
    if (interface.reader.is_drained()) return;
  }
  has_backlog_ = true;
}

void RouterWorker::run_round() {
  const Clock::time_point start = Clock::now();
  has_received_ = has_backlog_ = false;
  receive_from_tun();
  receive_batches(edge_, [&](const TunnelBatch& batch) { route_from_edge(batch.packets); });
  for (Interface& side : filter_sides_) side.writer.flush_packets();
  for (Interface& side : filter_sides_)
    receive_batches(side, [&](const TunnelBatch& batch) { route_from_filter(batch); });
  receive_batches(server_side_, [&](const TunnelBatch& batch) { route_from_server(batch); });
  receive_from_mailbox();
  flush_packets(start);
  if (!has_backlog_) wait_for_next_round(start);
}

void RouterWorker::receive_from_tun() {
  if (tun_buffer_.empty()) return;
  for (int count = 0; count < kMaxTunPacketsPerRound; ++count) {
    const PacketView packet = tun_->read_packet(tun_buffer_);
    if (packet.size == 0) return;
    has_received_ = true;
    route_from_edge({&packet, 1});
  }
  has_backlog_ = true;
}

void RouterWorker::flush_packets(Clock::time_point round_start) {
  for (size_t index = 0; index < outboxes_.size(); ++index) {
    if (!outboxes_[index].empty()) mailboxes_[index].post_packets(outboxes_[index]);
    outboxes_[index].clear();
  }
  edge_.writer.flush_packets();
  if (server_side_.writer.has_queued_packets() && round_start >= next_server_flush_) {
    server_side_.writer.flush_packets();
    const auto multiple = static_cast<int64_t>(1 + routes_.servers.size() / kServersPerFlushInterval);
    next_server_flush_ = round_start + multiple * kRoundsPerServerFlush *
                                           std::chrono::microseconds(options_.round_interval_us);
  }
  uint64_t error_count = edge_.writer.get_error_count() + server_side_.writer.get_error_count();
  for (const Interface& side : filter_sides_) error_count += side.writer.get_error_count();
  counters_.send_errors.set(error_count);
}

void RouterWorker::wait_for_next_round(Clock::time_point round_start) {
  if (has_received_)
    return std::this_thread::sleep_until(round_start + std::chrono::microseconds(options_.round_interval_us));
  wait_for_input(inputs_, server_side_.writer.has_queued_packets() ? next_server_flush_ - Clock::now()
                                                                   : std::chrono::hours(1));
  if (inputs_.front().revents != 0) mailboxes_[worker_index_].clear_wakeup();
}

SYNTICK_INLINE bool RouterWorker::check_framing(PacketView packet) {
  if (is_whole_packet(packet)) [[likely]]
    return true;
  counters_.malformed.add();
  return false;
}

SYNTICK_INLINE void RouterWorker::send_to_filter(PacketView packet) {
  const auto count = static_cast<uint32_t>(filter_outputs_.size());
  const FilterOutput& output =
      filter_outputs_[count == 1 ? 0 : select_filter(hash_inbound_packet(packet), count)];
  if (output.writer == nullptr) return counters_.partitioned.add();
  output.writer->forward_packet(output.filter_index, packet);
  counters_.to_filters.add();
}

SYNTICK_INLINE void RouterWorker::send_to_server(PacketView packet) {
  if (routes_.servers.empty()) return counters_.unroutable.add();
  const uint32_t index =
      select_server(hash_inbound_packet(packet), static_cast<uint32_t>(routes_.servers.size()));
  if (const uint32_t owner = index % static_cast<uint32_t>(mailboxes_.size()); owner != worker_index_) {
    outboxes_[owner].insert(outboxes_[owner].end(), packet.data, packet.data + packet.size);
  } else if (routes_.servers[index].is_partitioned) {
    counters_.partitioned.add();
  } else {
    server_side_.writer.forward_packet(index, packet);
    counters_.to_servers.add();
  }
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

void RouterWorker::receive_from_mailbox() {
  mailboxes_[worker_index_].take_packets(inbox_);
  const size_t size = inbox_.size();
  has_received_ |= size != 0;
  inbox_.resize(size + kSmallPacketSize);  // for forward_packet()
  for (size_t offset = 0; offset < size;) {
    const PacketView packet = {&inbox_[offset], get_declared_size(&inbox_[offset])};
    send_to_server(packet);
    offset += packet.size;
  }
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
