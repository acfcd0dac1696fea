// Stands in for the DPDK filters' cables and cards, and forges the flood straight into their rings. The
// router's packets join the flood there. No tunnel could carry the flood (journal/one-filter.md).
#pragma once

#include <deque>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "generator/supervisor.hpp"
#include "memif_gateway/tunnel_worker.hpp"

namespace syntick::lab {

struct MemifGatewayConfig {
  TunnelOptions tunnel;
  QueueLayout layout;
  std::vector<std::string> socket_paths;  // by filter
  uint32_t worker_count = 1;
  std::vector<int> cpus;  // by worker; empty: not pinned
  uint32_t round_interval_us = 250;
};

// Call from one thread.
class MemifGateway {
 public:
  // `population` must outlive the gateway.
  MemifGateway(const MemifGatewayConfig& config, const Population& population);

  // Takes over the rings of each filter that is connecting.
  void accept_filters();
  // `edge` is the router's socket for the flood that crosses no filter. Call once.
  void start_flood(int64_t monotonic_ns, const Endpoint& edge);
  void set_in_path(uint32_t filter_index, bool is_in_path);

  std::vector<Endpoint> list_tunnel_endpoints() const { return tunnel_worker_->list_endpoints(); }
  std::map<std::string, uint64_t> read_counters() const;

 private:
  struct alignas(64) WorkerTimes {
    Counter send_ns;
    Counter receive_ns;
    Counter stall_ns;  // in rounds so long that the thread must have lost its CPU
  };

  double get_time_s(int64_t monotonic_ns) const;
  void run_ring_worker(const std::stop_token& stop_token, uint32_t worker_index);

  MemifGatewayConfig config_;
  const Plan& plan_;
  std::deque<PacketForger> forgers_;  // by flood entry
  FilterLinks filters_;
  std::deque<MemifServer> servers_;
  std::deque<FilterLink> accepted_links_;
  std::deque<SendTask> send_tasks_;  // by filter worker
  std::deque<ReceiveTask> receive_tasks_;
  std::optional<TunnelWorker> tunnel_worker_;
  Endpoint edge_{};  // written before start_signal_
  StartSignal start_signal_;
  std::deque<WorkerTimes> worker_times_;
  std::vector<std::jthread> threads_;
};

}  // namespace syntick::lab
