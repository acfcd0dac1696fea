#include "fleet/status/poller.hpp"

#include <algorithm>

#include "base/clock.hpp"
#include "base/log.hpp"

namespace syntick {
namespace {

bool is_unready_server(const NodeStatus& status) {
  return !status.node.is_filter &&
         (!status.has_reply() || (status.report.is_authenticated() && !status.is_ready));
}

RouteStates read_withdrawn_servers(const Routes& routes, const std::vector<InventoryNode>& servers) try {
  if (!routes.has_router_state()) return {};
  RouteStates states = routes.read_states(servers);
  std::erase_if(states, [](const auto& entry) { return entry.second != RouteState::kWithdrawn; });
  return states;
} catch (const std::runtime_error& error) {
  log_warning("cannot read the routes of the unready servers: {}", error.what());
  return {};
}

std::vector<long> compute_node_timeouts(const FleetView& previous, long timeout_ms, long silent_timeout_ms) {
  if (std::ranges::none_of(previous.statuses, &NodeStatus::has_reply)) return {};
  for (const NodeStatus& status : previous.statuses) {
    if (!status.has_reply()) continue;
    const long reply_duration_ms = status.report.reply_time_ms - status.report.request_time_ms;
    silent_timeout_ms = std::max(silent_timeout_ms, 2 * reply_duration_ms);
  }
  std::vector<long> timeouts_ms;
  timeouts_ms.reserve(previous.statuses.size());
  for (const NodeStatus& status : previous.statuses)
    timeouts_ms.push_back(status.has_reply() ? timeout_ms : std::min(timeout_ms, silent_timeout_ms));
  return timeouts_ms;
}

}  // namespace

const FleetView& FleetPoller::poll_nodes(const Keyring& master, int64_t interval_ms, long timeout_ms,
                                         long silent_timeout_ms) {
  if (view_) sleep_ms(view_->monotonic_ms + interval_ms - get_monotonic_ms());
  const int64_t start_ms = get_monotonic_ms();
  std::vector<NodeStatus> statuses = fetch_statuses(
      nodes_, derive_status_keys(master), timeout_ms, probe_indexes_,
      view_ ? compute_node_timeouts(*view_, timeout_ms, silent_timeout_ms) : std::vector<long>());
  for (NodeStatus& status : statuses)
    status.is_draining |= is_unready_server(status) && withdrawn_servers_.contains(status.node.name);
  view_ = make_view(master, std::move(statuses), start_ms, view_ ? &*view_ : nullptr);
  probe_indexes_.clear();
  for (const NodeStatus& status : view_->statuses) probe_indexes_.push_back(status.get_next_probe_index());
  return *view_;
}

bool FleetPoller::find_withdrawn_servers(const Routes& routes) {
  withdrawn_servers_ = read_withdrawn_servers(routes, list_unready_servers());
  return !withdrawn_servers_.empty();
}

void FleetPoller::withdraw_silent_servers() {
  for (const NodeStatus& status : view_->statuses) {
    if (status.is_silent_server()) withdrawn_servers_[status.node.name] = RouteState::kWithdrawn;
  }
}

void FleetPoller::track_withdrawn_servers(const Routes& routes, bool is_needed) {
  constexpr int64_t kQueryIntervalMs = 2000;
  if (route_query_.valid() && route_query_.wait_for(std::chrono::seconds(0)) == std::future_status::ready)
    withdrawn_servers_ = route_query_.get();
  std::vector<InventoryNode> servers = list_unready_servers();
  if (!is_needed || servers.empty()) return withdrawn_servers_.clear();
  if (route_query_.valid() || get_monotonic_ms() < next_route_query_ms_) return;
  next_route_query_ms_ = get_monotonic_ms() + kQueryIntervalMs;
  route_query_ = std::async(std::launch::async, read_withdrawn_servers, routes, std::move(servers));
}

std::vector<InventoryNode> FleetPoller::list_unready_servers() const {
  std::vector<InventoryNode> servers;
  if (!view_) return servers;
  for (const NodeStatus& status : view_->statuses) {
    if (is_unready_server(status)) servers.push_back(status.node);
  }
  return servers;
}

}  // namespace syntick
