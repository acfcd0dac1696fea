#include "fleet/insertion.hpp"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "fleet/data_path.hpp"

namespace syntick {
namespace {

constexpr int64_t kMinWindowMs = 1000;

std::vector<size_t> list_filter_indexes(const FleetView& view) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < view.statuses.size(); ++index) {
    if (view.statuses[index].node.is_filter) indexes.push_back(index);
  }
  return indexes;
}

InsertionResult make_failure(std::vector<NodeProblem> problems) {
  return {.kind = InsertionResult::Kind::kFailed, .problems = std::move(problems)};
}

InsertionResult make_failure(const FleetView& view, std::span<const size_t> indexes,
                             const std::string& reason) {
  std::vector<NodeProblem> problems;
  for (const size_t index : indexes) problems.push_back({view.statuses[index].node.name, reason});
  return make_failure(std::move(problems));
}

}  // namespace

std::optional<InsertionResult> InsertionCheck::update(const FleetView& view) {
  const std::vector<size_t> filters = list_filter_indexes(view);
  const auto has_traffic = [&](size_t index) { return total_.get_counts(index).service_packets > 0; };
  total_.add_sample(view.traffic);
  if (window_) {
    window_->add_sample(view.traffic);
  } else if (std::ranges::any_of(filters, has_traffic)) {
    window_.emplace();
  }
  const bool is_timed_out = view.monotonic_ms - start_monotonic_ms_ >= kTimeoutMs;
  if (window_ && window_->duration_ms >= kMinWindowMs) {
    const DataPath path(view, filters, baseline_, *window_, SuccessCriterion::kOpened);
    const std::vector<NodeProblem> faults = path.find_faults();
    // Nodes reply at different instants, so one poll alone can show a burst at a filter and not at a server.
    const bool had_faults = std::exchange(had_faults_, !faults.empty());
    if (!faults.empty()) {
      if (had_faults || is_timed_out) return make_failure(faults);
    } else if (!path.get_stalled_servers().empty()) {
      if (is_timed_out) return make_failure(path.get_stalled_servers());
    } else if (path.have_connections_stopped()) {
      if (is_timed_out) return make_failure(view, filters, path.describe_connection_rate());
    } else if (path.have_connections_fallen() && !is_timed_out) {
      // These may all be retransmitted completions from before the insertion, so judge by later ones.
      if (start_monotonic_ms_ + kTimeoutMs - view.monotonic_ms >= kMinWindowMs) window_.emplace();
    } else if (path.get_connection_rate() > 0 && std::ranges::all_of(filters, has_traffic)) {
      return InsertionResult{
          InsertionResult::Kind::kVerified,
          fmt::format("traffic reaches each filter, and the servers open {:.0f} connections/s",
                      path.get_connection_rate())};
    }
  }
  return is_timed_out ? std::optional(conclude_at_timeout(view)) : std::nullopt;
}

InsertionResult InsertionCheck::conclude_at_timeout(const FleetView& view) const {
  const std::vector<size_t> filters = list_filter_indexes(view);
  std::vector<NodeProblem> problems;
  std::vector<size_t> idle_filters;
  for (const size_t index : filters) {
    const NodeStatus& filter = view.statuses[index];

    if (const FilterVerdict& verdict = view.health.filter_verdicts[index];
        verdict.fitness == Fitness::kUnfit) {
      problems.push_back({filter.node.name, verdict.reason});
    }
    if (total_.counts[index] && total_.counts[index]->service_packets == 0) idle_filters.push_back(index);
  }
  if (!problems.empty()) return make_failure(problems);

  const uint64_t flow_count = total_.count_flows();
  const bool is_bypassed = idle_filters.size() == filters.size() && flow_count > 1;
  if (is_bypassed || (!idle_filters.empty() && view.is_enough_for_each_filter(flow_count))) {
    return make_failure(view, idle_filters, "no traffic reaches it, although other nodes receive some");
  }
  if (!window_) {
    const DataPath path(view, filters, baseline_, total_, SuccessCriterion::kOpened);
    if (std::vector<NodeProblem> faults = path.find_faults(); !faults.empty()) return make_failure(faults);
    if (path.have_connections_stopped()) {
      return make_failure(view, filters, "no traffic reaches it, and " + path.describe_connection_rate());
    }
  }
  return {InsertionResult::Kind::kUnverified,
          !window_               ? "there is no traffic to judge by"
          : idle_filters.empty() ? "traffic reaches the filters, but no player tried to connect"
                                 : "there is too little traffic to reach every filter"};
}

}  // namespace syntick
