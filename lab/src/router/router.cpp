#include "router/router.hpp"

#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>

#include "base/errors.hpp"

namespace syntick::lab {

Router::Router(const RouterConfig& config) : config_(config), mailboxes_(config.worker_count) {
  if (!config.tun_name.empty()) tun_.emplace(config.tun_name);
  const uint32_t port_count = config.filter_port_count;
  std::vector<UdpSocket> sockets =
      bind_for_queues(config.listen_address, config.worker_count * port_count,
                      config.forwarding.filter_queue_count, config.forwarding.router_index);
  auto next_socket = std::make_move_iterator(sockets.begin());
  for (uint32_t index = 0; index < config.worker_count; ++index, next_socket += port_count) {
    WorkerThread& thread = threads_.emplace_back();
    thread.worker =
        std::make_unique<RouterWorker>(config_.forwarding, std::vector(next_socket, next_socket + port_count),
                                       mailboxes_, index, tun_ ? &*tun_ : nullptr);
    thread.thread = std::jthread(
        [this, index, &thread](const std::stop_token& stop) { run_worker(stop, index, thread); });
  }
}

void Router::run_worker(const std::stop_token& stop, uint32_t index, WorkerThread& thread) {
  pthread_setname_np(pthread_self(), "router-worker");
  const std::stop_callback wake_on_stop(stop, [&] { mailboxes_[index].wake_owner(); });
  while (!stop.stop_requested()) {
    if (const uint64_t version = routes_version_; version != thread.applied_version) {
      thread.worker->set_routes(routes_);
      thread.applied_version = version;
      thread.applied_version.notify_one();
    }
    thread.worker->run_round();
  }
}

void Router::set_endpoints(Role role, const std::vector<Endpoint>& endpoints) {
  if (role == Role::kFilter && endpoints.size() > kMaxFilters)
    throw InputError(fmt::format("{} filters exceed the limit of {}", endpoints.size(), kMaxFilters));
  std::vector<NextHop>& next_hops = get_next_hops(role);
  next_hops.resize(endpoints.size());
  for (uint32_t index = 0; index < endpoints.size(); ++index) {
    const bool has_moved = std::exchange(next_hops[index].endpoint, endpoints[index]) != endpoints[index];
    if (role == Role::kFilter && has_moved && inserted_filters_.erase(index) != 0) set_inserted(index, true);
  }
  if (role == Role::kFilter)
    std::erase_if(inserted_filters_, [&](const auto& entry) { return entry.first >= endpoints.size(); });
  has_changes_ = true;
}

void Router::set_inserted(uint32_t filter_index, bool is_inserted) {
  const Endpoint& endpoint = get_next_hop(Role::kFilter, filter_index).endpoint;
  if (!is_inserted) {
    inserted_filters_.erase(filter_index);
    return;
  }
  // Long, so that a filter that is short of CPU stays in the path. The last third is for scheduling delays.
  const int64_t timeout_ns = config_.failover_ms * kNanosecondsPerMillisecond * 2 / 3;
  // A new probe socket cannot report the closed port of the filter's previous process.
  inserted_filters_.insert_or_assign(
      filter_index,
      InsertedFilter{FilterProbe(config_.listen_address, endpoint, timeout_ns), count_batches(filter_index)});
}

void Router::set_server_active(uint32_t server_index, bool is_active) {
  get_next_hop(Role::kServer, server_index);  // checks the index
  if (is_active) {
    withdrawn_servers_.erase(server_index);
  } else {
    withdrawn_servers_.insert(server_index);
  }
}

void Router::set_partitioned(Role role, uint32_t index, bool is_partitioned) {
  get_next_hop(role, index).is_partitioned = is_partitioned;
  has_changes_ = true;
}

void Router::probe_filters(int64_t monotonic_ns) {
  for (auto entry = inserted_filters_.begin(); entry != inserted_filters_.end();) {
    auto& [index, filter] = *entry;
    const uint64_t batch_count = count_batches(index);
    const bool has_forwarded = std::exchange(filter.batch_count, batch_count) != batch_count;
    const FilterHealth health =
        filter.probe.check_health(monotonic_ns, has_forwarded, routes_.filters[index].is_partitioned);
    filter.is_alive = health == FilterHealth::kAlive;
    entry = health == FilterHealth::kPortClosed ? inserted_filters_.erase(entry) : std::next(entry);
  }
}

std::vector<PathChange> Router::apply_routes() {
  std::vector<uint32_t> path;
  for (const auto& [index, filter] : inserted_filters_) {
    if (filter.is_alive) path.push_back(index);
  }
  const auto is_spare = [&](uint32_t index) {
    return index + config_.spare_filter_count >= routes_.filters.size();
  };
  if (!std::ranges::all_of(path, is_spare)) std::erase_if(path, is_spare);
  ServerGroup group{{}, 2 * rehash_count_ + (config_.hashes_ingress_port && !path.empty() ? 1 : 0)};
  for (uint32_t index = 0; index < routes_.servers.size(); ++index) {
    if (!withdrawn_servers_.contains(index)) group.indexes.push_back(index);
  }
  if (!std::exchange(has_changes_, false) && path == routes_.path && group == routes_.server_group) return {};

  std::vector<PathChange> changes;
  for (uint32_t index = 0; index < kMaxFilters; ++index) {
    const bool is_in_path = std::ranges::binary_search(path, index);
    if (is_in_path != std::ranges::binary_search(routes_.path, index)) changes.push_back({index, is_in_path});
  }
  routes_.path = path;
  routes_.server_group = group;
  const uint64_t old_version = routes_version_++;
  for (const Mailbox& mailbox : mailboxes_) mailbox.wake_owner();
  for (const WorkerThread& thread : threads_) thread.applied_version.wait(old_version);
  return changes;
}

std::vector<NextHop>& Router::get_next_hops(Role role) {
  if (role == Role::kServer) return routes_.servers;
  return role == Role::kFilter ? routes_.filters : routes_.clients;
}

NextHop& Router::get_next_hop(Role role, uint32_t index) {
  std::vector<NextHop>& next_hops = get_next_hops(role);
  if (index >= next_hops.size())
    throw InputError(fmt::format("index {} is out of range: {} endpoints are set", index, next_hops.size()));
  return next_hops[index];
}

uint64_t Router::count_batches(uint32_t filter_index) const {
  uint64_t count = 0;
  for (const WorkerThread& thread : threads_)
    count += thread.worker->get_counters().batches_by_filter[filter_index].get();
  return count;
}

std::vector<Endpoint> Router::get_edge_endpoints() const {
  std::vector<Endpoint> endpoints;
  for (const WorkerThread& thread : threads_) endpoints.push_back(thread.worker->get_edge_endpoint());
  return endpoints;
}

std::map<std::string, uint64_t> Router::read_counters() const {
  std::map<std::string, uint64_t> totals;
  for (const WorkerThread& thread : threads_) {
    const RouterCounters& counters = thread.worker->get_counters();
    totals["from_edge"] += counters.from_edge.get();
    totals["to_filters"] += counters.to_filters.get();
    totals["from_filters"] += counters.from_filters.get();
    totals["to_servers"] += counters.to_servers.get();
    totals["from_servers"] += counters.from_servers.get();
    totals["to_clients"] += counters.to_clients.get();
    totals["malformed"] += counters.malformed.get();
    totals["unroutable"] += counters.unroutable.get();
    totals["partitioned"] += counters.partitioned.get();
    totals["send_errors"] += counters.send_errors.get();
    totals["datagrams_to_filters"] += counters.datagrams_to_filters.get();
    totals["sends_to_filters"] += counters.sends_to_filters.get();
    const SocketDrops drops = thread.worker->read_socket_drops();
    totals["edge_drops"] += drops.edge;
    totals["filter_side_drops"] += drops.filter_side;
    totals["server_side_drops"] += drops.server_side;
  }
  return totals;
}

}  // namespace syntick::lab
