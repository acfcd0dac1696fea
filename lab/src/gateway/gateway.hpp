// Stands in for a node's cable and card: tunnel datagrams on one side, one frame per packet on the other.
#pragma once

#include <deque>
#include <map>
#include <thread>

#include "bpf/object.hpp"
#include "gateway/gateway_worker.hpp"

namespace syntick::lab {

struct GatewayConfig {
  GatewayOptions forwarding;
  Endpoint listen{};
  std::string namespace_path;
  std::vector<Address> client_hosts;
  uint32_t worker_count = 1;
};

class Gateway {
 public:
  // Binds the tunnel, and then moves the calling thread into the interface's network namespace.
  explicit Gateway(const GatewayConfig& config);

  const Endpoint& get_tunnel_endpoint() const { return sockets_.front().get_local_endpoint(); }
  std::map<std::string, uint64_t> read_counters() const;

 private:
  GatewayOptions options_;
  std::vector<UdpSocket> sockets_;
  RouterTable routers_;
  BpfObject object_;
  FileDescriptor link_;
  std::deque<GatewayWorker> workers_;
  std::vector<std::jthread> threads_;
};

}  // namespace syntick::lab
