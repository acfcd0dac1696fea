#include "fleet/watch/flow_safety.hpp"

#include <algorithm>

namespace syntick {
namespace {

// What a poll shows outlasts the onset of a flood that silences the servers, and the first proof after a
// removal.
constexpr int64_t kObservationValidityMs = 10'000;
constexpr int64_t kProofValidityMs = 60'000;
constexpr int64_t kProofIntervalMs = 15'000;
constexpr int64_t kProofRetryIntervalMs = 2000;
constexpr int64_t kMinUnmovedControlCount = 32;

// For a filter in the path, the probes cross it and their controls do not. Empty if a removal is safe, and
// nothing while the first controls are under way.
std::optional<std::string> find_removal_problem(const ProbeMonitor& monitor, bool is_proven) {
  const ProbeDiagnosis& probes = monitor.get_diagnosis();
  if (probes.do_filters_move_flows) return "the router sends flows to other servers through a filter";
  if (is_proven || std::ranges::count(monitor.get_history().control_servers, ControlServer::kSame) >=
                       kMinUnmovedControlCount)
    return "";
  if (!probes.control_problem.empty()) return probes.control_problem;
  return probes.path_problems.empty() ? std::nullopt : std::optional(probes.path_problems.front());
}

}  // namespace

FlowVerdicts FlowSafety::update(const FleetView& view, const RouteStates& routes,
                                const ProbeMonitor& monitor) {
  const bool needs_proof =
      !has_stable_flow_hash_ && is_flow_proof_needed(view, monitor.get_history().excluded_server_count);
  std::vector<size_t> unproven_indexes;
  for (size_t index = 0; index < view.statuses.size(); ++index) {
    const NodeStatus& status = view.statuses[index];
    if (!status.node.is_filter || !status.report.is_authenticated()) continue;
    Evidence& evidence = evidence_[status.node.name];
    const RouteState state = get_route_state(routes, status.node.name);
    if (!needs_proof || status.is_tunnel) {
      evidence = {.expiry_ms = view.monotonic_ms + kObservationValidityMs};
    } else if (state == RouteState::kInPath) {
      const std::optional<std::string> problem = find_removal_problem(monitor, evidence.is_proven);
      evidence.problem = problem.value_or("");
      evidence.expiry_ms = problem == "" ? view.monotonic_ms + kObservationValidityMs : kNeverMs;
    } else if (status.is_ready && (state == RouteState::kEjected || state == RouteState::kAbsent)) {
      unproven_indexes.push_back(index);
    }
  }
  continue_proof(view, std::move(unproven_indexes), monitor);

  FlowVerdicts verdicts;
  for (const auto& [name, evidence] : evidence_) {
    if (view.monotonic_ms < evidence.expiry_ms) verdicts.safe_names.insert(name);
    if (!evidence.problem.empty()) verdicts.problems[name] = evidence.problem;
  }
  return verdicts;
}

void FlowSafety::continue_proof(const FleetView& view, std::vector<size_t> filter_indexes,
                                const ProbeMonitor& monitor) {
  const int64_t now_ms = view.monotonic_ms;
  if (filter_indexes != proof_indexes_) {
    proof_indexes_ = std::move(filter_indexes);
    proof_.reset();
    next_proof_ms_ = now_ms;
  }
  if (proof_indexes_.empty() || now_ms < next_proof_ms_) return;
  // An earlier probe may have crossed a filter that has left the path since.
  if (!proof_) proof_.emplace(proof_indexes_, relay_, now_ms).ignore_earlier_probes();
  const std::optional<std::vector<NodeProblem>> problems = proof_->update(view, monitor);
  if (!problems) return;
  proof_.reset();
  next_proof_ms_ = now_ms + (problems->empty() ? kProofIntervalMs : kProofRetryIntervalMs);
  for (const size_t index : proof_indexes_)
    evidence_[view.statuses[index].node.name] = {.expiry_ms = now_ms + kProofValidityMs, .is_proven = true};
  for (const NodeProblem& problem : *problems) evidence_[problem.name] = {.problem = problem.reason};
}

}  // namespace syntick
