#include "router/router_worker.hpp"

#include <algorithm>
#include <thread>

namespace syntick::lab {
namespace {

// Limits on one socket in one round, so that the other sockets get their turn.
constexpr int kMaxReceivesPerRound = 16;
constexpr size_t kMaxPacketsPerRound = 16384;
constexpr int kMaxTunPacketsPerRound = 256;

constexpr size_t kFilterOutputsPerRound = 2;
constexpr size_t kMaxRoundsPerFilterFlush = 4;

}  // namespace

std::vector<UdpSocket> bind_for_queues(const Address& address, uint32_t socket_count, uint32_t queue_count,
                                       uint32_t router_index) {
  std::vector<UdpSocket> sockets = UdpSocket::bind_consecutive(address, socket_count + queue_count - 1);
  const auto first = std::make_move_iterator(std::ranges::find_if(sockets, [&](const UdpSocket& socket) {
    return socket.get_local_endpoint().port % queue_count == router_index * socket_count % queue_count;
  }));
  return {first, first + socket_count};
}

RouterWorker::RouterWorker(const RouterOptions& options, std::vector<UdpSocket> filter_sockets,
                           std::span<Mailbox> mailboxes, uint32_t worker_index, const TunDevice* tun)
    : options_(options),
      services_(options.services),
      mailboxes_(mailboxes),
      worker_index_(worker_index),
      tun_(tun),
      edge_(UdpSocket({filter_sockets.at(0).get_local_endpoint().address, 0})),
      server_side_(std::move(bind_for_queues(get_edge_endpoint().address, 1, options.server_queue_count,
                                             options.router_index)[0])),
      owner_groups_(mailboxes.size()),
      outboxes_(mailboxes.begin(), mailboxes.end()) {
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
  set_destinations(edge_, routes.clients, options_.client_format);
  set_destinations(server_side_, routes.servers, options_.node_format);
  for (Interface& side : filter_sides_) set_destinations(side, routes.filters, options_.node_format);

  filter_outputs_.clear();
  for (const uint32_t index : routes.path) {
    for (Interface& side : filter_sides_)
      filter_outputs_.push_back({routes.filters[index].is_partitioned ? nullptr : &side.writer, index});
  }
  filter_groups_ = PacketGroups(filter_outputs_.size());
  client_groups_ = PacketGroups(routes.clients.size());
  server_flush_timer_.set_fleet_size(routes.servers.size(), mailboxes_.size(),
                                     std::chrono::microseconds(options_.round_interval_us),
                                     std::chrono::microseconds(options_.server_round_interval_us));
  partitioned_servers_.clear();
  for (const NextHop& server : routes.servers) {
    if (server.is_partitioned) partitioned_servers_.push_back(server.endpoint);
  }
}

void RouterWorker::set_destinations(Interface& interface, const std::vector<NextHop>& next_hops,
                                    DatagramFormat format) const {
  if (std::ranges::equal(interface.destinations, next_hops, {}, {}, &NextHop::endpoint)) return;
  const auto count = static_cast<uint32_t>(next_hops.size());
  interface.writer.flush_packets();
  interface.writer = TunnelWriter(interface.socket, count, options_.datagrams_per_send);
  interface.destinations.clear();
  for (uint32_t index = 0; index < count; ++index) {
    interface.writer.set_destination(index, next_hops[index].endpoint, format);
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
  flush_to_filters();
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

// Many outputs share the packets of one round, so they are flushed less often, in fuller sends.
void RouterWorker::flush_to_filters() {
  const size_t round_count =
      std::min(filter_outputs_.size() / kFilterOutputsPerRound, kMaxRoundsPerFilterFlush);
  if (has_received_ && ++unflushed_round_count_ < round_count) return;
  unflushed_round_count_ = 0;
  for (Interface& side : filter_sides_) side.writer.flush_packets();
}

void RouterWorker::flush_packets(Clock::time_point round_start) {
  for (Outbox& outbox : outboxes_) outbox.post_packets();
  edge_.writer.flush_packets();
  if (server_side_.writer.has_queued_packets() && round_start >= server_flush_timer_.get_deadline()) {
    server_side_.writer.flush_packets(server_flush_timer_.get_group_index(),
                                      server_flush_timer_.get_group_count());
    server_flush_timer_.record_flush(round_start, counters_.to_servers.get());
  }
  update_send_counters();
}

void RouterWorker::update_send_counters() {
  uint64_t error_count = edge_.writer.get_error_count() + server_side_.writer.get_error_count();
  uint64_t datagram_count = 0;
  uint64_t send_count = 0;
  for (const Interface& side : filter_sides_) {
    error_count += side.writer.get_error_count();
    datagram_count += side.writer.get_datagram_count();
    send_count += side.writer.get_send_count();
  }
  counters_.send_errors.set(error_count);
  counters_.datagrams_to_filters.set(datagram_count);
  counters_.sends_to_filters.set(send_count);
}

void RouterWorker::wait_for_next_round(Clock::time_point round_start) {
  if (has_received_)
    return std::this_thread::sleep_until(round_start + std::chrono::microseconds(options_.round_interval_us));
  const bool has_queued_packets = server_side_.writer.has_queued_packets();
  wait_for_input(inputs_, has_queued_packets ? server_flush_timer_.get_deadline() - Clock::now()
                                             : std::chrono::hours(1));
  if (inputs_.front().revents != 0) mailboxes_[worker_index_].clear_wakeup();
}

SYNTICK_INLINE bool RouterWorker::check_framing(PacketView packet) {
  if (is_whole_packet(packet)) [[likely]]
    return true;
  counters_.malformed.add();
  return false;
}

void RouterWorker::send_to_filters(std::span<const PacketView> packets) {
  const auto send_group = [&](uint32_t output_index, std::span<const PacketView> group) {
    const FilterOutput& output = filter_outputs_[output_index];
    if (output.writer == nullptr) return counters_.partitioned.add(group.size());
    output.writer->forward_packets(output.filter_index, group);
    counters_.to_filters.add(group.size());
  };
  const auto count = static_cast<uint32_t>(filter_outputs_.size());
  if (count == 1) return send_group(0, packets);
  for (const PacketView packet : packets)
    filter_groups_.add_packet(select_filter(hash_inbound_packet(packet), count), packet);
  filter_groups_.drain_groups(send_group);
}

SYNTICK_INLINE void RouterWorker::send_to_own_server(PacketView packet) {
  if (routes_.server_group.indexes.empty()) return counters_.unroutable.add();
  const uint32_t index = routes_.server_group.select_index(hash_inbound_packet(packet));
  if (routes_.servers[index].is_partitioned) return counters_.partitioned.add();
  server_side_.writer.forward_packet(index, packet);
  counters_.to_servers.add();
}

void RouterWorker::send_to_servers(std::span<const PacketView> packets) {
  if (routes_.server_group.indexes.empty()) return counters_.unroutable.add(packets.size());
  const auto worker_count = static_cast<uint32_t>(mailboxes_.size());
  for (const PacketView packet : packets) {
    const uint32_t index = routes_.server_group.select_index(hash_inbound_packet(packet));
    owner_groups_.add_packet(index % worker_count, packet);
  }
  owner_groups_.drain_groups([&](uint32_t owner, std::span<const PacketView> group) {
    if (owner != worker_index_) return outboxes_[owner].add_packets(group);
    for (const PacketView packet : group) send_to_own_server(packet);
  });
}

void RouterWorker::send_to_clients(std::span<const PacketView> packets) {
  const auto shard_count = static_cast<uint32_t>(routes_.clients.size());
  for (const PacketView packet : packets) {
    if (tun_ != nullptr && is_for_tun(packet)) [[unlikely]] {
      tun_->write_packet(packet);
      counters_.to_clients.add();
    } else if (shard_count == 0) [[unlikely]] {
      counters_.unroutable.add();
    } else {
      client_groups_.add_packet(get_address_shard(load_last_destination_word(packet), shard_count), packet);
    }
  }
  client_groups_.drain_groups([&](uint32_t shard, std::span<const PacketView> group) {
    edge_.writer.forward_packets(shard, group);
    counters_.to_clients.add(group.size());
  });
}

bool RouterWorker::is_for_tun(PacketView packet) const {
  const Address destination = get_destination(packet);
  return std::ranges::any_of(options_.tun_prefixes,
                             [&](const Prefix& prefix) { return prefix.contains(destination); });
}

void RouterWorker::receive_from_mailbox() {
  mailboxes_[worker_index_].take_packets(inbox_);
  const size_t size = inbox_.size();
  has_received_ |= size != 0;
  inbox_.resize(size + kSmallPacketSize);  // for forward_packet()
  for (size_t offset = 0; offset < size;) {
    const PacketView packet = {&inbox_[offset], get_declared_size(&inbox_[offset])};
    send_to_own_server(packet);
    offset += packet.size;
  }
}

void RouterWorker::route_from_edge(std::span<const PacketView> packets) {
  counters_.from_edge.add(packets.size());
  PacketList inbound;
  for (const PacketView packet : packets) {
    if (!check_framing(packet)) continue;
    if (services_.contains_destination(packet)) {
      inbound.add_packet(packet);
    } else {
      counters_.unroutable.add();
    }
  }
  if (filter_outputs_.empty()) return send_to_servers(inbound.get_packets());
  send_to_filters(inbound.get_packets());
}

// A filter that has left the path still returns what it had queued, so a removal loses nothing.
void RouterWorker::route_from_filter(const TunnelBatch& batch) {
  const auto filter = std::ranges::find(routes_.filters, batch.peer, &NextHop::endpoint);
  if (filter == routes_.filters.end()) return counters_.unroutable.add(batch.packets.size());
  if (filter->is_partitioned) return counters_.partitioned.add(batch.packets.size());
  counters_.batches_by_filter[static_cast<size_t>(filter - routes_.filters.begin())].add();
  counters_.from_filters.add(batch.packets.size());
  PacketList inbound;
  PacketList outbound;
  for (const PacketView packet : batch.packets) {
    if (!check_framing(packet)) continue;
    if (services_.may_contain_destination(packet) && services_.contains_destination(packet)) {
      inbound.add_packet(packet);
    } else {
      outbound.add_packet(packet);
    }
  }
  send_to_servers(inbound.get_packets());
  send_to_clients(outbound.get_packets());
}

void RouterWorker::route_from_server(const TunnelBatch& batch) {
  if (std::ranges::find(partitioned_servers_, batch.peer) != partitioned_servers_.end())
    return counters_.partitioned.add(batch.packets.size());
  counters_.from_servers.add(batch.packets.size());
  PacketList outbound;
  for (const PacketView packet : batch.packets) {
    if (check_framing(packet)) outbound.add_packet(packet);
  }
  send_to_clients(outbound.get_packets());
}

}  // namespace syntick::lab
