#include "fleet/watch/watch_metrics.hpp"

#include <set>

#include <fmt/format.h>

#include "node/metrics.hpp"

namespace syntick {

// Node names need no escaping, because the inventory restricts their characters.
void WatchMetrics::record_poll(const FleetView& view, const std::optional<RouteStates>& routes,
                               const ProbeMonitor& probes, bool is_master_outdated, int64_t unix_time_ms) {
  text_.clear();
  std::string name;
  const auto start_metric = [&](std::string_view suffix, std::string_view help) {
    name = fmt::format("syntick_watch_{}", suffix);
    text_ += format_metric_header(name, name.ends_with("_total") ? "counter" : "gauge", help);
  };
  const auto add_sample = [&](auto value, std::string_view labels = "") {
    text_ += fmt::format("{}{} {}\n", name, labels, +value);
  };

  start_metric("last_poll_timestamp_seconds", "When the nodes were last polled.");
  add_sample(static_cast<double>(unix_time_ms) / 1000);
  start_metric("cut_off", "1 while fewer than half of the servers reply, and no route is changed.");
  add_sample(is_cut_off(view.statuses));
  start_metric("filter_route", "1 for the state of each filter's route.");
  for (const NodeStatus& status : view.statuses) {
    for (const RouteState state : {RouteState::kInPath, RouteState::kEjected, RouteState::kRemoved,
                                   RouteState::kAbsent, RouteState::kIdle, RouteState::kUnknown}) {
      if (!status.node.is_filter) break;
      add_sample((routes ? get_route_state(*routes, status.node.name) : RouteState::kUnknown) == state,
                 fmt::format(R"({{node="{}",state="{}"}})", status.node.name, get_name(state)));
    }
  }
  start_metric("route_commands_failing", "1 while the route commands fail, and the routes are unknown.");
  add_sample(!routes);
  start_metric("route_changes_total", "Changes of a filter's route, and route commands that failed.");
  for (size_t index = 0; const char* action : RouteEvent::kKindNames)
    add_sample(route_event_counts_.at(index++), fmt::format(R"({{action="{}"}})", action));

  const std::vector<NodeProblem> failures = probes.get_diagnosis().list_failures();
  start_metric("probes_total", "Finished probes.");
  add_sample(probes.get_success_count(), R"({result="succeeded"})");
  add_sample(probes.get_failure_count(), R"({result="failed"})");
  start_metric("probes_available", "1 while probes take the players' path.");
  add_sample(probes.get_diagnosis().is_path_usable && !is_master_outdated);
  start_metric("probes_failing", "1 while probes show that some players cannot connect.");
  add_sample(!failures.empty());
  start_metric("node_failing", "1 for a node at which probes fail.");
  std::set<std::string_view> failing_names;
  for (const NodeProblem& failure : failures) failing_names.insert(failure.name);
  for (const NodeStatus& status : view.statuses) {
    add_sample(failing_names.contains(status.node.name),
               fmt::format(R"({{node="{}",role="{}"}})", status.node.name, status.node.get_role_name()));
  }
}

}  // namespace syntick
