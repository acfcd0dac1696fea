#include "fleet/watch/watch.hpp"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

namespace syntick {
namespace {

constexpr int64_t kRestorationDelayMs = 2000;
// A flood may silence the servers, without which no filter can be judged.
constexpr int64_t kCompatibilityValidityMs = 10'000;
constexpr int64_t kMinBackoffMs = 10'000;
constexpr int64_t kMaxBackoffMs = 320'000;
constexpr int64_t kBackoffResetMs = 60'000;
// For this long after a removal, a filter's counts still show its earlier traffic.
constexpr int64_t kRemovalLagMs = 1000;
// In an orderly shutdown, a filter may reply for this long after it has withdrawn its route.
constexpr int64_t kMaxShutdownMs = 5000;

bool do_most_servers_refuse_cookies(const FleetView& view, const ProbeDiagnosis& probes) {
  int64_t balance = 0;
  for (const NodeStatus& status : view.statuses) {
    if (status.node.is_filter || !status.report.is_authenticated() || status.is_draining) continue;
    const bool refuses_probes =
        std::ranges::count(probes.cookie_refusing_servers, status.node.name, &NodeProblem::name) != 0;
    balance += !status.is_ready || refuses_probes ? 1 : -1;
  }
  return balance > 0;
}

}  // namespace

void Watch::set_auto_insertion(std::optional<int64_t> quiet_ms) {
  flood_timer_ = quiet_ms ? std::optional(FloodTimer(*quiet_ms)) : std::nullopt;
}

WatchDecisions Watch::update(const FleetView& view, const RouteStates& routes, const ProbeDiagnosis& probes,
                             const FlowVerdicts& flows) {
  records_.resize(view.statuses.size());
  WatchDecisions decisions{.flood_events = flood_tracker_.update(view),
                           .is_cut_off = is_cut_off(view.statuses)};
  const FloodPhase phase =
      flood_timer_ ? flood_timer_->update(view, routes, flood_tracker_.list_floods()) : FloodPhase::kHold;
  const bool are_cookies_refused = do_most_servers_refuse_cookies(view, probes);
  for (size_t index = 0; index < records_.size(); ++index) {
    if (!view.statuses[index].node.is_filter) continue;
    update_record(view, index, routes);
    FilterRecord& record = records_[index];
    const std::string& name = view.statuses[index].node.name;
    const int64_t compatibility_duration_ms = view.monotonic_ms - record.compatibility_start_ms;
    const auto probe_fault = std::ranges::find(probes.faulty_filters, name, &NodeProblem::name);
    if (record.state == RouteState::kRemoved && view.monotonic_ms - record.routed_ms < kRemovalLagMs)
      continue;
    if (record.compatibility == Compatibility::kIncompatible) {
      // In a crash loop, every poll may find another process that is starting while its program answers.
      const NodeStatus& status = view.statuses[index];
      const bool is_starting = !status.is_ready && status.uptime_ms < kKeyringPropagationMs;
      const bool is_in_path = record.is_in_path || probe_fault != probes.faulty_filters.end();
      if (is_in_path && !is_starting && compatibility_duration_ms >= kKeyringPropagationMs)
        decisions.ejections.push_back({name, view.health.filter_verdicts[index].reason});
    } else if (probe_fault != probes.faulty_filters.end()) {
      record.probe_fault_ms = view.monotonic_ms;
      if (!decisions.is_cut_off) decisions.ejections.push_back(*probe_fault);
    } else if (are_cookies_refused) {
      // The cause is visible, and so is its repair.
      record.compatibility_start_ms = record.refused_ms = view.monotonic_ms;
      record.is_backing_off = false;
    } else if (flood_timer_) {
      decide_path(view, index, phase, flows, decisions);
    } else if ((record.state == RouteState::kEjected || record.has_lost_route) &&
               record.compatibility == Compatibility::kCompatible &&
               compatibility_duration_ms >= kRestorationDelayMs && !record.is_in_backoff(view.monotonic_ms)) {
      decisions.restorations.push_back(name);
    }
  }
  return decisions;
}

void Watch::decide_path(const FleetView& view, size_t index, FloodPhase phase, const FlowVerdicts& flows,
                        WatchDecisions& decisions) const {
  const FilterRecord& record = records_[index];
  const NodeStatus& status = view.statuses[index];
  const std::string& name = status.node.name;
  const int64_t now_ms = view.monotonic_ms;
  const bool is_withdrawn_by_hand =
      record.state == RouteState::kAbsent && !record.has_lost_route &&
      (record.routed_ms != kNeverMs || get_route_state(recorded_routes_, name) == RouteState::kRemoved);
  const std::string reason = flood_timer_->find_insertion_reason(status);
  const PathFacts facts{
      .phase = phase,
      .state = is_withdrawn_by_hand ? RouteState::kRemoved : record.state,
      .is_fit = status.is_ready && status.report.is_authenticated() && !record.is_in_backoff(now_ms) &&
                now_ms - record.compatible_ms <= kCompatibilityValidityMs &&
                now_ms - std::max(record.incompatible_ms, record.refused_ms) >= kRestorationDelayMs,
      .keeps_flows = flows.safe_names.contains(name),
      .reduces_flood = !reason.empty()};
  const PathAction action = decide_path_action(facts);
  if (action == PathAction::kInsert) decisions.insertions.push_back({name, reason});
  if (action == PathAction::kRemove)
    decisions.removals.push_back(
        {name, fmt::format("no flood for {} s", flood_timer_->get_quiet_ms() / 1000)});
  if (record.state == RouteState::kEjected && now_ms - record.compatible_ms <= kCompatibilityValidityMs &&
      !record.is_in_backoff(now_ms) && !flows.problems.contains(name))
    decisions.idle_names.push_back(name);
}

void Watch::update_record(const FleetView& view, size_t index, const RouteStates& routes) {
  FilterRecord& record = records_[index];
  const Compatibility compatibility = view.health.filter_verdicts[index].compatibility;
  if (std::exchange(record.compatibility, compatibility) != compatibility)
    record.compatibility_start_ms = view.monotonic_ms;
  if (compatibility == Compatibility::kIncompatible) record.incompatible_ms = view.monotonic_ms;
  if (compatibility == Compatibility::kCompatible) record.compatible_ms = view.monotonic_ms;

  const RouteState state = get_route_state(routes, view.statuses[index].node.name);
  const bool may_be_in_path = view.is_in_path(index, routes, record.is_in_path);
  // A route that someone withdrew by hand must not be ejected, because its restoration would insert it.
  // A filter that drops everything counts no packet either, so the router's state takes precedence.
  if (const auto& rates = view.rates[index]; rates && (!has_router_state_ || state != RouteState::kInPath)) {
    record.bypass_flow_count =
        rates->service_packets > 0 ? 0 : record.bypass_flow_count + view.traffic.count_flows();
  }
  if (record.state == RouteState::kUnknown && state == RouteState::kAbsent)
    record.has_failed_in_path =
        get_route_state(recorded_routes_, view.statuses[index].node.name) == RouteState::kInPath;
  const bool has_state_changed = std::exchange(record.state, state) != state;
  if (has_state_changed) record.bypass_flow_count = 0;
  const bool is_in_path = may_be_in_path && !view.is_enough_for_each_filter(record.bypass_flow_count);
  if (!std::exchange(record.is_in_path, is_in_path) && is_in_path) record.route_change_ms = view.monotonic_ms;
  if (is_in_path && view.monotonic_ms - record.route_change_ms >= kBackoffResetMs) record.backoff_ms = 0;

  // This also times an ejection by another watch, or by one that has ended.
  if (state == RouteState::kEjected && has_state_changed) {
    record.route_change_ms = view.monotonic_ms;
    // The repair may have come while the route command ran.
    const bool is_idle = flood_timer_ && flood_timer_->may_be_quiet(view.monotonic_ms) &&
                         view.monotonic_ms - record.probe_fault_ms > kMinBackoffMs;
    record.is_backing_off = !is_idle && view.monotonic_ms - record.incompatible_ms > kRestorationDelayMs;
    if (record.is_backing_off)
      record.backoff_ms = std::clamp(2 * record.backoff_ms, kMinBackoffMs, kMaxBackoffMs);
  }
  const int64_t uptime_ms = view.statuses[index].uptime_ms;
  const bool has_restarted = uptime_ms < std::exchange(record.uptime_ms, uptime_ms);
  const bool is_silent = !view.statuses[index].has_reply() && !is_cut_off(view.statuses);
  // A reboot ends a filter's announcement. One that is withdrawn while the filter replies is the operator's.
  if (state == RouteState::kInPath) record.routed_ms = view.monotonic_ms;
  if (is_silent && view.monotonic_ms - record.routed_ms <= kMaxShutdownMs) record.has_failed_in_path = true;
  if (state == RouteState::kRemoved || (state == RouteState::kInPath && !is_silent))
    record.has_failed_in_path = false;
  record.has_lost_route = has_router_state_ && record.has_failed_in_path && state == RouteState::kAbsent;
  if (compatibility == Compatibility::kIncompatible || is_silent ||
      (has_restarted && view.statuses[index].has_reply())) {
    record.is_backing_off = false;  // the cause is visible, and so is its repair
  }
}

}  // namespace syntick
