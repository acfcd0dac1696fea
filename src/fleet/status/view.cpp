#include "fleet/status/view.hpp"

#include <algorithm>
#include <functional>

namespace syntick {

void TrafficSample::add_sample(const TrafficSample& other) {
  if (duration_ms == 0) {
    *this = other;
    return;
  }
  duration_ms += other.duration_ms;
  for (size_t index = 0; index < counts.size(); ++index) {
    counts[index] =
        counts[index] && other.counts[index]
            ? std::optional(combine_traffic<uint64_t>(*counts[index], *other.counts[index], std::plus()))
            : std::nullopt;
  }
}

Traffic<uint64_t> TrafficSample::get_counts(size_t index) const {
  return index < counts.size() ? counts[index].value_or(Traffic<uint64_t>{}) : Traffic<uint64_t>{};
}

uint64_t TrafficSample::count_flows() const {
  uint64_t flow_count = 0;
  for (const auto& node_counts : counts) {
    if (node_counts) flow_count += std::max(node_counts->syns, node_counts->connections_opened);
  }
  return flow_count;
}

uint64_t TrafficSample::count_connections() const {
  uint64_t connection_count = 0;
  for (size_t index = 0; index < counts.size(); ++index)
    connection_count += get_counts(index).connections_opened;
  return connection_count;
}

bool FleetView::is_enough_for_each_filter(uint64_t flow_count) const {
  constexpr uint64_t kMinFlowsPerFilter = 20;  // a flow may count on two nodes; errs once in 20,000 times
  const auto filter_count = static_cast<uint64_t>(
      std::ranges::count_if(statuses, [](const NodeStatus& status) { return status.node.is_filter; }));
  return flow_count >= (filter_count == 1 ? 3 : kMinFlowsPerFilter * filter_count);
}

bool FleetView::is_in_path(size_t index, const RouteStates& routes, bool was_in_path) const {
  const InventoryNode& node = statuses[index].node;
  const RouteState state = get_route_state(routes, node.name);
  if (!node.is_filter || state == RouteState::kEjected) return false;
  return state == RouteState::kInPath || (state == RouteState::kUnknown && was_in_path) ||
         (rates[index] && rates[index]->service_packets > 0);
}

void FleetView::assess_health(const RouteStates& routes) {
  health = assess_fleet(master, statuses, routes);
  for (size_t index = 0; index < statuses.size(); ++index) {
    if (!rates[index] || !traffic.counts[index]) continue;
    if (const auto finding = assess_shedding(statuses[index].node, *rates[index]))
      health.findings.push_back(*finding);
  }
}

FleetView make_view(Keyring master, std::vector<NodeStatus> statuses, int64_t monotonic_ms,
                    const FleetView* previous) {
  FleetView view{.master = std::move(master), .statuses = std::move(statuses), .monotonic_ms = monotonic_ms};
  view.rates.resize(view.statuses.size());
  view.traffic.counts.resize(view.statuses.size());
  if (previous != nullptr) view.traffic.duration_ms = monotonic_ms - previous->monotonic_ms;
  for (size_t index = 0; previous != nullptr && index < view.statuses.size(); ++index) {
    const NodeStatus& earlier = previous->statuses[index];
    const NodeStatus& later = view.statuses[index];
    view.rates[index] = compute_rates(earlier, later);
    if (!earlier.report.is_authenticated() || !later.report.is_authenticated()) continue;
    view.traffic.counts[index] = subtract_counts(earlier, later);
  }
  view.assess_health({});
  return view;
}

}  // namespace syntick
