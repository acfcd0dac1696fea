// The router's control plane: its worker threads, its routes and the filters' health.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <thread>

#include "router/filter_probe.hpp"
#include "router/router_worker.hpp"

namespace syntick::lab {

struct RouterConfig {
  RouterOptions forwarding;
  Address listen_address{};
  uint32_t worker_count = 1;
  uint32_t filter_port_count = 1;  // of each worker
  int64_t failover_ms = 300;
  bool hashes_ingress_port = false;  // servers are chosen by another hash while a filter is in the path
  uint32_t spare_filter_count = 0;   // the last filters, which are backup routes
  std::string tun_name;
};

enum class Role : uint8_t { kServer, kFilter, kClient };

struct PathChange {
  uint32_t filter_index;
  bool is_in_path;
};

// Call from one thread. Changes take effect in apply_routes(). An invalid index throws InputError.
class Router {
 public:
  explicit Router(const RouterConfig& config);

  void set_endpoints(Role role, const std::vector<Endpoint>& endpoints);
  void set_inserted(uint32_t filter_index, bool is_inserted);
  void set_server_active(uint32_t server_index, bool is_active);
  void change_hash_seed() { ++rehash_count_; }
  void set_partitioned(Role role, uint32_t index, bool is_partitioned);
  // Call about every kProbeIntervalNs while has_inserted_filter().
  void probe_filters(int64_t monotonic_ns);
  // Returns once every worker uses the current routes.
  std::vector<PathChange> apply_routes();

  bool has_inserted_filter() const { return !inserted_filters_.empty(); }
  const ServerGroup& get_server_group() const { return routes_.server_group; }
  std::vector<Endpoint> get_edge_endpoints() const;
  std::map<std::string, uint64_t> read_counters() const;

 private:
  struct WorkerThread {
    std::unique_ptr<RouterWorker> worker;
    std::atomic<uint64_t> applied_version = 0;
    std::jthread thread;
  };

  struct InsertedFilter {
    FilterProbe probe;
    uint64_t batch_count = 0;
    bool is_alive = true;
  };

  void run_worker(const std::stop_token& stop, uint32_t index, WorkerThread& thread);
  std::vector<NextHop>& get_next_hops(Role role);
  NextHop& get_next_hop(Role role, uint32_t index);
  uint64_t count_batches(uint32_t filter_index) const;

  RouterConfig config_;
  std::optional<TunDevice> tun_;
  std::vector<Mailbox> mailboxes_;
  std::map<uint32_t, InsertedFilter> inserted_filters_;
  std::set<uint32_t> withdrawn_servers_;
  uint32_t rehash_count_ = 0;
  // Workers read routes_ only during apply_routes(), between the version's change and their confirmation.
  Routes routes_;
  bool has_changes_ = false;
  std::atomic<uint64_t> routes_version_ = 0;
  std::deque<WorkerThread> threads_;
};

}  // namespace syntick::lab
