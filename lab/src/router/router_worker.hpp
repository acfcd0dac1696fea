// One thread's forwarding between the clients, the filters and the servers. Keeps no state about flows.
#pragma once

#include <array>
#include <deque>

#include "base/counter.hpp"
#include "io/tunnel_reader.hpp"
#include "io/tunnel_writer.hpp"
#include "router/routes.hpp"
#include "router/tun_device.hpp"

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
  std::array<Counter, kMaxFilters> batches_by_filter;  // shows that a filter is alive
};

struct SocketDrops {
  uint64_t edge = 0;
  uint64_t filter_side = 0;
  uint64_t server_side = 0;
};

class alignas(64) RouterWorker {
 public:
  // Packets for the options' TUN prefixes are written to `tun`. One worker also reads it.
  RouterWorker(const RouterOptions& options, std::vector<UdpSocket> filter_sockets, const TunDevice* tun,
               bool is_tun_reader);

  void set_routes(const Routes& routes);
  // Forwards a bounded number of queued packets. Returns false if there were none.
  bool forward_packets();
  std::vector<pollfd> get_poll_entries() const;

  // Any thread may call these.
  const Endpoint& get_edge_endpoint() const { return edge_.socket.get_local_endpoint(); }
  const RouterCounters& get_counters() const { return counters_; }
  SocketDrops read_socket_drops() const;

 private:
  // A socket towards one kind of next hop.
  struct Interface {
    explicit Interface(UdpSocket bound_socket) : socket(std::move(bound_socket)) {}

    UdpSocket socket;
    TunnelReader reader{socket};
    TunnelWriter writer{socket, 0};
    std::vector<Endpoint> destinations;
  };

  // One of the equal-cost next hops.
  struct Output {
    TunnelWriter* writer;  // nullptr while the next hop is partitioned
    uint32_t index;
  };

  void set_destinations(Interface& interface, const std::vector<NextHop>& next_hops) const;
  template <class Handler>
  bool receive_batches(Interface& interface, Handler&& handle_batch);
  bool receive_from_tun();
  void flush_packets();

  void route_from_edge(std::span<const PacketView> packets);
  void route_from_filter(const TunnelBatch& batch);
  void route_from_server(const TunnelBatch& batch);
  bool check_framing(PacketView packet);
  void send_to_output(const Output& output, PacketView packet, Counter& counter);
  void send_to_filter(PacketView packet);
  void send_to_server(PacketView packet);
  void send_to_client(PacketView packet, const Address& destination);

  RouterOptions options_;
  const TunDevice* tun_;
  std::vector<uint8_t> tun_buffer_;  // empty unless this worker reads the device
  std::deque<Interface> filter_sides_;
  Interface edge_;
  Interface server_side_;
  Routes routes_;
  std::vector<Output> filter_outputs_;  // each filter in the path, through each socket
  std::vector<Output> server_outputs_;
  std::vector<Endpoint> partitioned_servers_;
  RouterCounters counters_;
};

}  // namespace syntick::lab
