// One thread's forwarding between the clients, the filters and the servers. Keeps no state about flows.
//
// A send costs as much as forwarding about 100 packets, so the worker forwards in rounds. Real traffic is
// thin on each server, so all packets for one server are sent by one worker, at a longer interval.
#pragma once

#include <array>
#include <deque>

#include "base/counter.hpp"
#include "router/flush_timer.hpp"
#include "router/mailbox.hpp"
#include "router/packet_groups.hpp"
#include "router/routes.hpp"
#include "router/service_addresses.hpp"
#include "router/tun_device.hpp"
#include "tunnel/tunnel_reader.hpp"
#include "tunnel/tunnel_writer.hpp"

namespace syntick::lab {

struct RouterCounters {
  Counter from_edge;
  Counter to_filters;
  Counter from_filters;
  Counter to_servers;
  Counter from_servers;
  Counter to_clients;
  Counter malformed;
  Counter unroutable;
  Counter partitioned;
  Counter send_errors;
  Counter datagrams_to_filters;
  Counter sends_to_filters;
  std::array<Counter, kMaxFilters> batches_by_filter;  // shows that a filter is alive
};

struct SocketDrops {
  uint64_t edge = 0;
  uint64_t filter_side = 0;
  uint64_t server_side = 0;
};

// A node selects its queue by the source port. These sockets reach consecutive queues, and those of the next
// `router_index` continue from there.
std::vector<UdpSocket> bind_for_queues(const Address& address, uint32_t socket_count, uint32_t queue_count,
                                       uint32_t router_index);

class alignas(64) RouterWorker {
 public:
  // `mailboxes` has one for each worker. All workers write to `tun`, if there is one, and worker 0 reads it.
  RouterWorker(const RouterOptions& options, std::vector<UdpSocket> filter_sockets,
               std::span<Mailbox> mailboxes, uint32_t worker_index, const TunDevice* tun);

  void set_routes(const Routes& routes);
  // Forwards a bounded number of packets, then sleeps until the next round is due or its mailbox wakes it.
  void run_round();

  // Any thread may call these.
  const Endpoint& get_edge_endpoint() const { return edge_.socket.get_local_endpoint(); }
  const RouterCounters& get_counters() const { return counters_; }
  SocketDrops read_socket_drops() const;

 private:
  using Clock = std::chrono::steady_clock;

  // A socket towards one kind of next hop.
  struct Interface {
    explicit Interface(UdpSocket bound_socket) : socket(std::move(bound_socket)) {}

    UdpSocket socket;
    TunnelReader reader{socket};
    TunnelWriter writer{socket, 0};
    std::vector<Endpoint> destinations;
  };

  struct FilterOutput {
    TunnelWriter* writer;  // nullptr while the filter is partitioned
    uint32_t filter_index;
  };

  void set_destinations(Interface& interface, const std::vector<NextHop>& next_hops,
                        DatagramFormat format) const;
  template <class Handler>
  void receive_batches(Interface& interface, Handler&& handle_batch);
  void receive_from_tun();
  void receive_from_mailbox();
  void flush_to_filters();
  void flush_packets(Clock::time_point round_start);
  void update_send_counters();
  void wait_for_next_round(Clock::time_point round_start);

  void route_from_edge(std::span<const PacketView> packets);
  void route_from_filter(const TunnelBatch& batch);
  void route_from_server(const TunnelBatch& batch);
  bool check_framing(PacketView packet);
  void send_to_filters(std::span<const PacketView> packets);
  void send_to_servers(std::span<const PacketView> packets);
  void send_to_own_server(PacketView packet);
  void send_to_clients(std::span<const PacketView> packets);
  bool is_for_tun(PacketView packet) const;

  RouterOptions options_;
  ServiceAddresses services_;
  std::span<Mailbox> mailboxes_;
  uint32_t worker_index_;
  const TunDevice* tun_;
  std::vector<uint8_t> tun_buffer_;  // empty unless this worker reads the device
  std::deque<Interface> filter_sides_;
  Interface edge_;
  Interface server_side_;
  Routes routes_;
  std::vector<FilterOutput> filter_outputs_;  // each filter in the path, through each socket
  std::vector<Endpoint> partitioned_servers_;
  std::vector<pollfd> inputs_;

  PacketGroups filter_groups_;  // by index in filter_outputs_
  PacketGroups owner_groups_;   // by the worker that sends to the packet's server
  PacketGroups client_groups_;
  std::vector<Outbox> outboxes_;  // for each worker's mailbox
  std::vector<uint8_t> inbox_;
  FlushTimer server_flush_timer_;
  size_t unflushed_round_count_ = 0;  // towards the filters
  bool has_received_ = false;         // in this round
  bool has_backlog_ = false;          // after this round
  RouterCounters counters_;
};

}  // namespace syntick::lab
