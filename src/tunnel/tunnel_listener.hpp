// The tunnel flags, sockets and metrics of a daemon: the filter or the lab's simulated server.
#pragma once

#include <deque>

#include "node/node.hpp"
#include "tunnel/tunnel_port.hpp"

namespace syntick {

class TunnelListener {
 public:
  // Declares --tunnel-listen, which it returns, --tunnel-peer and --datagrams-per-send.
  Option& declare_options(OptionSet& options);
  bool is_configured() const { return listen_.has_value(); }

  // Binds one socket for each worker, and adds the address and the tunnel's metrics to `node`.
  void open_ports(Node& node, uint32_t worker_count);
  TunnelPort& get_port(uint32_t worker_index) { return ports_[worker_index]; }
  std::span<const UdpSocket> get_sockets() const { return sockets_; }
  // The sum over all workers. Thread-safe.
  uint64_t get_total(Counter TunnelCounters::* counter) const;

 private:
  void add_metrics(MetricRegistry& metrics) const;

  std::optional<Endpoint> listen_;
  TunnelOptions options_;
  std::vector<UdpSocket> sockets_;
  std::deque<TunnelPort> ports_;
};

}  // namespace syntick
