#include "fleet/rotation/stale_filter_guard.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "base/clock.hpp"
#include "base/log.hpp"
#include "fleet/nodes/status_client.hpp"
#include "fleet/rotation/publication.hpp"

namespace syntick {
namespace {

constexpr int64_t kGuardPollIntervalMs = 250;
constexpr long kGuardStatusTimeoutMs = 500;
constexpr int64_t kEjectionRetryIntervalMs = 2000;

// An excluded filter gets no keyring, so it is the likeliest to be stale.
std::vector<InventoryNode> list_guarded_nodes(const Inventory& inventory) {
  std::vector<InventoryNode> nodes = inventory.nodes;
  std::ranges::copy(select_filters(inventory.excluded_nodes), std::back_inserter(nodes));
  return nodes;
}

// Since the first server activated the new key. Empty if none has it.
std::optional<int64_t> find_key_age_ms(std::span<const NodeStatus> statuses) {
  std::optional<int64_t> max_age_ms;
  for (const NodeStatus& status : statuses) {
    const NodeReport& report = status.report;
    if (status.node.is_filter || !report.is_authenticated()) continue;
    const int64_t age_ms = report.keyring.activation_age_ms + get_unix_time_ms() - report.reply_time_ms;
    max_age_ms = std::max(max_age_ms.value_or(age_ms), age_ms);
  }
  return max_age_ms;
}

}  // namespace

StaleFilterGuard::StaleFilterGuard(const Inventory& inventory, Keyring master,
                                   std::function<void(const NodeProblem&)> report_ejection)
    : routes_(inventory, true),
      master_(std::move(master)),
      report_ejection_(std::move(report_ejection)),
      nodes_(list_guarded_nodes(inventory)) {}

void StaleFilterGuard::check_filters(bool is_final) {
  if (!is_final && get_monotonic_ms() < next_poll_ms_) return;
  // The caller's own poll would also wait for the silent filter, and so delay its ejection.
  if (const std::optional<int64_t> remaining_ms = poll_filters(is_final, kGuardStatusTimeoutMs))
    poll_filters(is_final, std::max(*remaining_ms, kGuardStatusTimeoutMs));
}

std::optional<int64_t> StaleFilterGuard::poll_filters(bool is_final, long timeout_ms) {
  const std::vector<NodeStatus> statuses =
      fetch_statuses(nodes_, derive_status_keys(master_), is_final ? kStatusTimeoutMs : timeout_ms);
  next_poll_ms_ = get_monotonic_ms() + kGuardPollIntervalMs;
  const std::optional<int64_t> key_age_ms = find_key_age_ms(statuses);
  const bool is_overdue = key_age_ms && (is_final || *key_age_ms >= kSourceRereadTimeMs);
  std::optional<int64_t> remaining_ms;
  std::vector<InventoryNode> filters;
  std::vector<NodeProblem> problems;
  for (const NodeStatus& status : statuses) {
    if (!status.node.is_filter || handled_names_.contains(status.node.name)) continue;
    const std::optional<std::string> problem = find_authentication_problem(master_, status.report);
    if (!problem) {
      handled_names_.insert(status.node.name);
    } else if (is_overdue || status.is_connection_refused) {  // without a process, it cannot get the key
      filters.push_back(status.node);
      problems.push_back({status.node.name, *problem});
    } else if (key_age_ms && !status.has_reply()) {
      remaining_ms = kSourceRereadTimeMs - *key_age_ms;
    }
  }
  if (filters.empty()) return remaining_ms;
  try {
    eject_filters(filters, problems);
    for (const InventoryNode& filter : filters) handled_names_.insert(filter.name);
  } catch (const std::runtime_error& error) {
    log_warning("cannot take {} out of the path: {}", fmt::join(get_node_names(filters), ", "), error.what());
    next_poll_ms_ += kEjectionRetryIntervalMs;
  }
  return std::nullopt;
}

bool StaleFilterGuard::has_pending_filter() const {
  return handled_names_.size() < select_filters(nodes_).size();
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
    if (state == RouteState::kUnknown) {
      routes_.remove_filters(filter);
    } else {
      routes_.eject_filters(filter);
    }
    report_ejection_(problems[index]);
  }
}

}  // namespace syntick
