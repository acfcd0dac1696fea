#include "fleet/probes/prober.hpp"

#include <fcntl.h>
#include <sched.h>

#include "base/clock.hpp"
#include "base/endpoint.hpp"
#include "base/system_call.hpp"
#include "fleet/probes/probe_network.hpp"

namespace syntick {
namespace {

constexpr int kClientTickMs = 5;
constexpr int64_t kRouteCheckIntervalMs = 1000;
constexpr int64_t kClientRetryIntervalMs = 100;

std::string find_reason_not_to_probe(const Inventory& inventory) {
  if (!inventory.allows_probes) return "the inventory sets probes = false";
  const bool is_local_fleet = std::ranges::all_of(inventory.nodes, [](const InventoryNode& node) {
    return is_loopback(parse_endpoint(node.admin).address);
  });
  // This machine's route to the service's address would lead to some other host.
  if (is_local_fleet && inventory.probe_interface.empty() && inventory.probe_namespace.empty()) {
    return "no probe is sent to a fleet on this machine, unless the inventory sets probe_interface or "
           "probe_namespace";
  }
  return "";
}

void enter_network_namespace(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  check_system_call(file.is_open() ? setns(file.get(), CLONE_NEWNET) : -1, "cannot enter probe_namespace {}",
                    path);
}

}  // namespace

Prober::Prober(const Inventory& inventory, ProbeRate rate)
    : inventory_(inventory),
      monitor_(rate, inventory.excluded_nodes.size() - select_filters(inventory.excluded_nodes).size(),
               inventory.probe_ports),
      progress_{.error = find_reason_not_to_probe(inventory)},
      start_deadline_ms_(get_monotonic_ms() + kMaxProbeStartMs) {
  if (progress_.error.empty()) thread_ = std::jthread(std::bind_front(&Prober::run_thread, this));
}

const ProbeDiagnosis& Prober::update(const FleetView& view, const RouteStates& routes) {
  std::unique_lock lock(mutex_);
  const ProbeProgress progress{std::exchange(progress_.exchanges, {}), progress_.error,
                               progress_.error.empty() && get_monotonic_ms() < start_deadline_ms_};
  lock.unlock();
  ProbePlan plan = monitor_.update(view, routes, progress, get_monotonic_ms());
  lock.lock();
  if (thread_.joinable()) plans_.push_back(std::move(plan));
  return monitor_.get_diagnosis();
}

void Prober::run_thread(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    try {
      return run_client(stop_token);
    } catch (const std::runtime_error& error) {
      const std::scoped_lock lock(mutex_);
      progress_.error = error.what();
      plans_.clear();
    }
    sleep_ms(kClientRetryIntervalMs);
  }
}

void Prober::run_client(const std::stop_token& stop_token) {
  if (!inventory_.probe_namespace.empty()) enter_network_namespace(inventory_.probe_namespace);
  HostProbeNetwork network(inventory_);
  ProbeClient client(network, load_raw<uint64_t>(generate_secret().data()));
  std::string error;
  int64_t next_route_check_ms = 0;
  bool has_plan = false;
  while (!stop_token.stop_requested()) {
    // Taken first, so that a reply which came while this thread was descheduled does not count as lost.
    const int64_t now_ms = get_monotonic_ms();
    network.receive_packets([&](PacketView packet) { client.receive_packet(packet, get_monotonic_ms()); });
    client.run_timers(now_ms);

    std::unique_lock lock(mutex_);
    std::ranges::move(client.take_exchanges(), std::back_inserter(progress_.exchanges));
    progress_.error = error;
    if (has_plan) start_deadline_ms_ = 0;
    std::vector<ProbePlan> plans = std::exchange(plans_, {});
    lock.unlock();
    for (ProbePlan& plan : plans) {
      if (now_ms >= next_route_check_ms && !plan.services.empty()) {
        next_route_check_ms = now_ms + kRouteCheckIntervalMs;
        error = network.update_services(plan.services);
      }
      network.set_next_hops(plan.next_hops);
      client.apply_plan(std::move(plan), now_ms);
      has_plan = true;
    }
    sleep_ms(kClientTickMs);
  }
  client.reset_handshakes();
}

}  // namespace syntick
