// Polls a list of nodes, and keeps the latest view of them.
#pragma once

#include <future>

#include "fleet/nodes/status_client.hpp"
#include "fleet/routes/routes.hpp"
#include "fleet/status/view.hpp"

namespace syntick {

class FleetPoller {
 public:
  explicit FleetPoller(std::vector<InventoryNode> nodes) : nodes_(std::move(nodes)) {}

  // Polls once `interval_ms` have passed since the start of the previous poll. A node that did not reply to
  // it gets `silent_timeout_ms`, or twice the slowest reply's time if that is longer, up to `timeout_ms`.
  const FleetView& poll_nodes(const Keyring& master, int64_t interval_ms = 0,
                              long timeout_ms = kStatusTimeoutMs, long silent_timeout_ms = kStatusTimeoutMs);
  // Asks the router about the latest poll's unready and silent servers, and returns whether it has withdrawn
  // any. Those count as draining in later polls, because a closed listener drains a server too.
  bool find_withdrawn_servers(const Routes& routes);
  // For a router that cannot be asked: probes have shown that the latest poll's silent servers get no flow.
  void withdraw_silent_servers();
  // find_withdrawn_servers() without blocking. Call after each poll. Unless `is_needed`, no server counts as
  // withdrawn.
  void track_withdrawn_servers(const Routes& routes, bool is_needed);

 private:
  std::vector<InventoryNode> list_unready_servers() const;

  std::future<RouteStates> route_query_;
  int64_t next_route_query_ms_ = 0;
  RouteStates withdrawn_servers_;
  std::vector<InventoryNode> nodes_;
  std::optional<FleetView> view_;
  std::vector<std::optional<uint64_t>> probe_indexes_;
};

}  // namespace syntick
