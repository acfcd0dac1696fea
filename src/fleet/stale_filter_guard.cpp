#include "fleet/stale_filter_guard.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "base/clock.hpp"
#include "base/log.hpp"
#include "fleet/watch.hpp"

namespace syntick {
namespace {

constexpr int64_t kEjectionRetryIntervalMs = 2000;

// An excluded filter gets no keyring, so it is the likeliest to be stale.
std::vector<InventoryNode> list_guarded_nodes(const Inventory& inventory) {
  std::vector<InventoryNode> nodes = inventory.nodes;
  std::ranges::copy(select_filters(inventory.excluded_nodes), std::back_inserter(nodes));
  return nodes;
}

}  // namespace

StaleFilterGuard::StaleFilterGuard(const Inventory& inventory, Keyring master, bool ejects_silent_filters,
                                   std::function<void(const NodeProblem&)> report_ejection)
    : routes_(inventory, true),
      master_(std::move(master)),
      ejects_silent_filters_(ejects_silent_filters),
      report_ejection_(std::move(report_ejection)),
      poller_(list_guarded_nodes(inventory)) {}

void StaleFilterGuard::check_filters(bool is_final) {
  if (!is_final && get_monotonic_ms() < next_poll_ms_) return;
  const FleetView& view = poller_.poll_nodes(master_, 0, is_final ? kStatusTimeoutMs : kWatchStatusTimeoutMs);
  next_poll_ms_ = get_monotonic_ms() + kWatchPollIntervalMs;
  std::vector<InventoryNode> filters;
  std::vector<NodeProblem> problems;
  for (const NodeStatus& status : view.statuses) {
    const std::optional<std::string> problem = find_authentication_problem(master_, status.report);
    if (!status.node.is_filter && !problem && !server_confirmation_ms_)
      server_confirmation_ms_ = view.monotonic_ms;
    if (!problem) handled_names_.insert(status.node.name);
    if (!status.node.is_filter || handled_names_.contains(status.node.name)) continue;
    if (!status.has_reply() && !ejects_silent_filters_) continue;
    filters.push_back(status.node);
    problems.push_back({status.node.name, *problem});
  }
  if (filters.empty() || !server_confirmation_ms_) return;
  if (!is_final && view.monotonic_ms - *server_confirmation_ms_ < kKeyringPropagationMs) return;
  try {
    eject_filters(filters, problems);
    for (const InventoryNode& filter : filters) handled_names_.insert(filter.name);
  } catch (const std::runtime_error& error) {
    log_warning("cannot take {} out of the path: {}", fmt::join(get_node_names(filters), ", "), error.what());
    next_poll_ms_ += kEjectionRetryIntervalMs;
  }
}

void StaleFilterGuard::eject_filters(const std::vector<InventoryNode>& filters,
                                     const std::vector<NodeProblem>& problems) {
  if (!routes_.can_eject()) {
    log_warning(
        "the servers refuse the cookies of {}, and the inventory has no remove_command; withdraw the route "
        "now",
        fmt::join(get_node_names(filters), ", "));
    return;
  }
  for (size_t index = 0; index < filters.size(); ++index) {
    const Routes::Filters filter(&filters[index], 1);
    // Without the router's state, a restoration is an insertion, which only a filter that was inserted may
    // get.
    const RouteState state = routes_.has_router_state()
                                 ? RouteState::kInPath
                                 : get_route_state(routes_.read_states(filter), filters[index].name);
    state == RouteState::kUnknown ? routes_.remove_filters(filter) : routes_.eject_filters(filter);
    report_ejection_(problems[index]);
  }
}

}  // namespace syntick
