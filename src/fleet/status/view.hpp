// The fleet at one poll, with its judgement: what every fleet command works from. Pure.
#pragma once

#include "fleet/routes/route_state.hpp"
#include "fleet/status/health.hpp"

namespace syntick {

// What each node counted during an interval, apart from the handshakes of probes.
struct TrafficSample {
  int64_t duration_ms = 0;
  // Indexed like the statuses. Empty for a node that was not authenticated and running throughout.
  std::vector<std::optional<Traffic<uint64_t>>> counts{};

  // Extends the interval by an adjacent one.
  void add_sample(const TrafficSample& other);
  // Zero if the node has no counts.
  Traffic<uint64_t> get_counts(size_t index) const;
  // The new flows that all nodes saw.
  uint64_t count_flows() const;
  uint64_t count_connections() const;
};

struct FleetView {
  Keyring master;
  std::vector<NodeStatus> statuses;
  int64_t monotonic_ms = 0;  // of the poll's start
  FleetHealth health{};
  // Since the previous view. The rates are for display: they include nodes that are not authenticated.
  TrafficSample traffic{};
  std::vector<std::optional<Traffic<double>>> rates{};

  // Sets `health`. make_view() takes every filter to be in the path, as `insert` must.
  void assess_health(const RouteStates& routes);
  // By the route's state or, where that is out of date or unknown, by the filter's traffic. A filter of
  // unknown state that `was_in_path` stays there through a pause in that traffic.
  bool is_in_path(size_t index, const RouteStates& routes, bool was_in_path = false) const;
  // Whether the router's hash would give some of `flow_count` flows to each filter in the path.
  bool is_enough_for_each_filter(uint64_t flow_count) const;
};

// `previous`, if not null, has the same nodes.
FleetView make_view(Keyring master, std::vector<NodeStatus> statuses, int64_t monotonic_ms,
                    const FleetView* previous = nullptr);

}  // namespace syntick
