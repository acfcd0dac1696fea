#include "fleet/poller.hpp"

#include "base/clock.hpp"
#include "base/log.hpp"

namespace syntick {
namespace {

bool is_unready_server(const NodeStatus& status) {
  return !status.node.is_filter && status.report.is_authenticated() && !status.is_ready;
}

}  // namespace

const FleetView& FleetPoller::poll_nodes(const Keyring& master, int64_t interval_ms, long timeout_ms) {
  if (view_) sleep_ms(view_->monotonic_ms + interval_ms - get_monotonic_ms());
  const int64_t start_ms = get_monotonic_ms();
  std::vector<NodeStatus> statuses =
      fetch_statuses(nodes_, derive_status_keys(master), timeout_ms, probe_indexes_);
  for (NodeStatus& status : statuses)
    status.is_draining |= is_unready_server(status) && withdrawn_servers_.contains(status.node.name);
  view_ = make_view(master, std::move(statuses), start_ms, view_ ? &*view_ : nullptr);
  probe_indexes_.clear();
  for (const NodeStatus& status : view_->statuses) probe_indexes_.push_back(status.get_next_probe_index());
  return *view_;
}

bool FleetPoller::find_withdrawn_servers(const Routes& routes) try {
  withdrawn_servers_.clear();
  if (!view_ || !routes.has_router_state()) return false;
  std::vector<InventoryNode> servers;
  for (const NodeStatus& status : view_->statuses) {
    if (is_unready_server(status)) servers.push_back(status.node);
  }
  withdrawn_servers_ = routes.read_states(servers);
  std::erase_if(withdrawn_servers_, [](const auto& entry) { return entry.second != RouteState::kWithdrawn; });
  return !withdrawn_servers_.empty();
} catch (const std::runtime_error& error) {
  log_warning("cannot read the routes of the unready servers: {}", error.what());
  return false;
}

}  // namespace syntick
