#include "fleet/probes/insertion.hpp"

#include "fleet/probes/probe_monitor.hpp"

namespace syntick {
namespace {

// A route may take this long to have an effect.
constexpr int64_t kRouteConvergenceMs = 3000;
constexpr int64_t kMinOutageMs = 1500;
// Fewer may be one client's retransmissions.
constexpr uint64_t kMinHandshakeCount = 4;

InsertionResult make_failure(std::vector<NodeProblem> problems) {
  return {.kind = InsertionResult::Kind::kFailed, .problems = std::move(problems)};
}

}  // namespace

std::optional<InsertionResult> InsertionCheck::update(const FleetView& view, const ProbeDiagnosis& probes) {
  total_.add_sample(view.traffic);
  for (const NodeStatus& status : view.statuses)
    probe_record_count_ += status.probes ? status.probes->records.size() : 0;
  // Servers that have no counts, as after a change of keys, may well be opening connections.
  bool has_server_counts = false;
  for (size_t index = 0; index < view.statuses.size(); ++index)
    has_server_counts |= !view.statuses[index].node.is_filter && view.traffic.counts[index];
  connectionless_ms_ = view.traffic.count_connections() > 0 || !has_server_counts
                           ? 0
                           : connectionless_ms_ + view.traffic.duration_ms;
  std::vector<NodeProblem> problems = probes.faulty_filters;
  std::ranges::copy(probes.cookie_refusing_servers, std::back_inserter(problems));
  if (!problems.empty()) return make_failure(std::move(problems));

  const std::vector<NodeProblem> other_failures = probes.list_failures();
  const std::string gaps = other_failures.empty() ? probes.describe_gaps()
                                                  : other_failures[0].name + ": " + other_failures[0].reason;
  if (gaps.empty()) {
    return InsertionResult{InsertionResult::Kind::kVerified,
                           "handshakes cross every filter, and every server opens a connection for a cookie"};
  }
  if (probes.is_starting) probe_start_ms_ = view.monotonic_ms;
  const int64_t timeout_ms = probes.is_conclusive() ? kRouteConvergenceMs : kProbeCoverageTimeoutMs;
  if (view.monotonic_ms - start_monotonic_ms_ < timeout_ms) return std::nullopt;
  problems = find_problems_without_probes(view);
  if (problems.empty() && view.monotonic_ms - probe_start_ms_ < timeout_ms) return std::nullopt;
  // The other filters show that the probes take the players' path.
  if (problems.empty() && probes.is_path_usable) {
    for (const std::string& name : probes.bypassed_filter_names)
      problems.push_back({name, "no traffic reaches it, although other filters receive some"});
  }
  return problems.empty() ? InsertionResult{InsertionResult::Kind::kUnverified, gaps}
                          : make_failure(problems);
}

// These verify nothing, but no insertion should outlast them.
std::vector<NodeProblem> InsertionCheck::find_problems_without_probes(const FleetView& view) const {
  uint64_t completion_count = 0;
  for (size_t index = 0; index < view.statuses.size(); ++index)
    completion_count += total_.get_counts(index).completions;
  // A probe counts as a player if the network duplicates its SYN, or if a busy node counts it in one poll and
  // reports it in another.
  const uint64_t miscounted_probe_count = probe_record_count_ / 10;
  const uint64_t flow_count =
      std::max(total_.count_connections(),
               total_.count_flows() - std::min(total_.count_flows(), miscounted_probe_count));
  const bool have_connections_stopped =
      (baseline_.count_connections() >= kMinHandshakeCount && connectionless_ms_ >= kMinOutageMs) ||
      (completion_count >= kMinHandshakeCount + miscounted_probe_count &&
       connectionless_ms_ == total_.duration_ms);
  std::vector<NodeProblem> problems;
  for (size_t index = 0; index < view.statuses.size(); ++index) {
    const InventoryNode& node = view.statuses[index].node;
    if (!node.is_filter) continue;
    if (const FilterVerdict& verdict = view.health.filter_verdicts[index];
        verdict.compatibility == Compatibility::kIncompatible) {
      problems.push_back({node.name, verdict.reason});
    } else if (total_.counts[index] && total_.counts[index]->service_packets == 0 &&
               view.is_enough_for_each_filter(flow_count)) {
      problems.push_back({node.name, "no traffic reaches it, although other nodes receive some"});
    } else if (have_connections_stopped) {
      problems.push_back({node.name, "the servers have stopped opening connections"});
    }
  }
  return problems;
}

}  // namespace syntick
