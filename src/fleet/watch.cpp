#include "fleet/watch.hpp"

#include <algorithm>
#include <utility>

#include "fleet/data_path.hpp"

namespace syntick {
namespace {

constexpr int64_t kFitDelayMs = 2000;
constexpr int64_t kMinBackoffMs = 10'000;
constexpr int64_t kMaxBackoffMs = 320'000;
constexpr int64_t kBackoffResetMs = 60'000;
constexpr int64_t kWindowMs = 1000;
constexpr int64_t kSparseWindowMs = 5000;  // finds only a total loss
constexpr int64_t kBaselineDurationMs = 5000;
constexpr size_t kMaxSampleCount = 64;

}  // namespace

WatchDecisions Watch::update(Keyring master, std::vector<NodeStatus> statuses, const RouteStates& routes,
                             int64_t monotonic_ms) {
  const std::optional<FleetView> previous = std::move(view_);
  view_ = make_view(std::move(master), std::move(statuses), monotonic_ms, previous ? &*previous : nullptr);
  const FleetView& view = *view_;
  records_.resize(view.statuses.size());
  if (view.traffic.duration_ms > 0) samples_.push_front(view.traffic);
  if (samples_.size() > kMaxSampleCount) samples_.pop_back();
  stable_duration_ms_ += view.traffic.duration_ms;
  for (size_t index = 0; index < records_.size(); ++index) {
    if (!view.statuses[index].node.is_filter) continue;
    update_record(index, routes,
                  previous && view.statuses[index].uptime_ms < previous->statuses[index].uptime_ms);
  }

  WatchDecisions decisions{.ejections = {},
                           .restorations = {},
                           .flood_events = flood_tracker_.update(view),
                           .is_cut_off = is_cut_off(view.statuses)};
  const PathFaults path_faults = decisions.is_cut_off ? PathFaults() : find_path_faults();
  for (size_t index = 0; index < records_.size(); ++index) {
    FilterRecord& record = records_[index];
    const std::string& name = view.statuses[index].node.name;
    const int64_t fitness_duration_ms = monotonic_ms - record.fitness_start_ms;
    const auto path_fault = std::ranges::find(path_faults.filters, name, &NodeProblem::name);
    if (path_fault == path_faults.filters.end()) {
      record.path_fault_start_ms.reset();
    } else if (!record.path_fault_start_ms) {
      record.path_fault_start_ms = monotonic_ms;
    }
    // Nodes reply at different instants, so one poll alone can show a burst at a filter and not at a server.
    // A partial loss can be told from failed servers only once it fills the window.
    const bool is_path_fault_confirmed = monotonic_ms - record.path_fault_start_ms.value_or(monotonic_ms) >=
                                         (path_faults.is_total_loss ? 1 : kWindowMs);
    if (record.is_in_path && record.fitness == Fitness::kUnfit &&
        fitness_duration_ms >= kKeyringPropagationMs) {
      decisions.ejections.push_back({name, view.health.filter_verdicts[index].reason});
    } else if (is_path_fault_confirmed && record.fitness != Fitness::kUnfit) {
      decisions.ejections.push_back(*path_fault);
    } else if (record.state == RouteState::kEjected && record.fitness == Fitness::kFit &&
               fitness_duration_ms >= kFitDelayMs &&
               (!record.is_backing_off || monotonic_ms - record.route_change_ms >= record.backoff_ms)) {
      decisions.restorations.push_back(name);
    }
  }
  return decisions;
}

void Watch::update_record(size_t index, const RouteStates& routes, bool has_restarted) {
  const FleetView& view = *view_;
  FilterRecord& record = records_[index];
  const Fitness fitness = view.health.filter_verdicts[index].fitness;
  if (std::exchange(record.fitness, fitness) != fitness) record.fitness_start_ms = view.monotonic_ms;

  const RouteState state = get_route_state(routes, view.statuses[index].node.name);
  // A filter of unknown state that has had traffic stays in the path through a pause in that traffic.
  const bool may_be_in_path =
      view.is_in_path(index, routes) || (state == RouteState::kUnknown && record.is_in_path);
  // A route that someone withdrew by hand must not be ejected, because its restoration would insert it.
  if (const auto& rates = view.rates[index]) {
    record.bypass_flow_count =
        rates->service_packets > 0 ? 0 : record.bypass_flow_count + view.traffic.count_flows();
  }
  const bool has_state_changed = std::exchange(record.state, state) != state;
  if (has_state_changed) record.bypass_flow_count = 0;
  const bool is_in_path = may_be_in_path && !view.is_enough_for_each_filter(record.bypass_flow_count);
  if (std::exchange(record.is_in_path, is_in_path) != is_in_path) {
    stable_duration_ms_ = 0;
    if (is_in_path) record.route_change_ms = view.monotonic_ms;
  }
  // Its losses have a known cause, and must not be blamed on the other filters.
  if (is_in_path && fitness == Fitness::kUnfit) stable_duration_ms_ = 0;
  if (is_in_path && view.monotonic_ms - record.route_change_ms >= kBackoffResetMs) record.backoff_ms = 0;

  // This also times an ejection by another watch, or by one that has ended.
  if (state == RouteState::kEjected && has_state_changed) {
    record.route_change_ms = view.monotonic_ms;
    record.is_backing_off = fitness != Fitness::kUnfit;
    if (record.is_backing_off)
      record.backoff_ms = std::clamp(2 * record.backoff_ms, kMinBackoffMs, kMaxBackoffMs);
  }
  const bool is_silent = !view.statuses[index].has_reply() && !is_cut_off(view.statuses);
  if (fitness == Fitness::kUnfit || is_silent || (has_restarted && view.statuses[index].has_reply())) {
    record.is_backing_off = false;  // the cause is visible, and so is its repair
  }
}

Watch::PathFaults Watch::find_path_faults() const {
  std::vector<size_t> filter_indexes;
  for (size_t index = 0; index < records_.size(); ++index) {
    if (records_[index].is_in_path) filter_indexes.push_back(index);
  }
  for (const int64_t window_duration_ms : {kWindowMs, kSparseWindowMs}) {
    TrafficSample window;
    TrafficSample baseline;
    for (const TrafficSample& sample : samples_) {
      if (baseline.duration_ms >= kBaselineDurationMs) break;
      (window.duration_ms < window_duration_ms ? window : baseline).add_sample(sample);
    }
    if (window.duration_ms < window_duration_ms || window.duration_ms > stable_duration_ms_) break;
    const DataPath path(*view_, filter_indexes, baseline, window, SuccessCriterion::kDelivered);
    PathFaults faults{path.find_faults(), path.is_total_loss()};
    if (!faults.filters.empty() || !faults.is_total_loss) return faults;
  }
  return {};
}

}  // namespace syntick
