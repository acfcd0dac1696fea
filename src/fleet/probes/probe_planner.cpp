#include "fleet/probes/probe_planner.hpp"

#include <ranges>
#include <set>

namespace syntick {
namespace {

constexpr int64_t kServerProbeIntervalMs = 2000;
constexpr int64_t kLostProbeIntervalMs = 500;
constexpr int64_t kFilterProbeIntervalMs = 500;
// The probes that follow a server's failure at once.
constexpr uint32_t kMaxImmediateRetryCount = 2;
// At once, on one server.
constexpr size_t kMaxUntestedFlowCount = 64;
// After a refused cookie, a burst through its filter measures how many servers refuse. A third are controls.
constexpr size_t kBurstSize = 27;
constexpr int64_t kBurstIntervalMs = 2000;
constexpr int64_t kBurstSpacingMs = 2;

// The flows of the latest samples that crossed the filter, on as many different servers as possible.
// Those to the service of `preferred` come first.
std::vector<Flow> select_flows(const ProbeHistory& history, size_t filter_index, size_t flow_count,
                               const Flow* preferred = nullptr) {
  std::multimap<std::pair<bool, size_t>, Flow> flows_by_rank;
  std::map<std::pair<bool, std::optional<size_t>>, size_t> flow_counts;  // by preference and server
  size_t preferred_count = 0;
  for (const ProbeOutcome& outcome : std::views::reverse(history.outcomes)) {
    if (!outcome.is_sample() || outcome.is_lost() || outcome.crossed_filter_index != filter_index) continue;
    const Flow& flow = outcome.exchange.request.flow;
    const bool is_other_service =
        preferred != nullptr &&
        (flow.destination != preferred->destination || flow.destination_port != preferred->destination_port);
    flows_by_rank.emplace(
        std::pair(is_other_service, flow_counts[{is_other_service, outcome.server_index}]++), flow);
    if (!is_other_service && ++preferred_count == 4 * flow_count) break;
  }
  std::vector<Flow> flows;
  for (const auto& [rank, flow] : flows_by_rank) flows.push_back(flow);
  flows.resize(std::min(flows.size(), flow_count));
  return flows;
}

// Those to the server's services that have yet to open a connection.
std::vector<Flow> list_untested_flows(const ProbeHistory& history, const ProbedNode& server,
                                      bool is_each_target_probed) {
  std::vector<Flow> flows;
  for (const ProbeTarget& target : server.targets) {
    if (target.has_opened || flows.size() == kMaxUntestedFlowCount) continue;
    const ProbedService& service =
        *std::ranges::find(history.services, target.service, &ProbedService::service);
    if (!service.is_whole_range_searched() && (is_each_target_probed || !service.has_opened))
      flows.push_back(target.flow);
  }
  return flows;
}

// A burst on such a failure's service would show nothing, and displace that on another service.
bool is_explained_by_controls(const ProbeHistory& history, const ProbeOutcome& outcome) {
  if (!outcome.server_index) return false;
  const OpenFailures& failures = history.nodes[*outcome.server_index].failures;
  return failures.have_controls_failed() && !failures.is_for_other_service(outcome.exchange.request.flow);
}

}  // namespace

std::vector<ProbeRequest> ConnectionProbePlanner::plan_probes(const FleetView& view,
                                                              const ProbeHistory& history,
                                                              std::span<const ProbeOutcome> new_outcomes) {
  std::set<size_t> retried_servers;
  std::map<size_t, Flow> refused_flows;  // by filter
  for (const ProbeOutcome& outcome : new_outcomes) {
    if (outcome.exchange.request.kind != ProbeKind::kConnection ||
        outcome.result == ProbeResult::kSucceeded || outcome.is_lost() ||
        (outcome.server_index && view.statuses[*outcome.server_index].is_draining)) {
      continue;
    }
    if (outcome.crossed_filter_index && !is_explained_by_controls(history, outcome))
      refused_flows.emplace(*outcome.crossed_filter_index, outcome.exchange.request.flow);
    if (outcome.server_index &&
        history.nodes[*outcome.server_index].failures.cookie_count <= kMaxImmediateRetryCount)
      retried_servers.insert(*outcome.server_index);
  }

  std::vector<ProbeRequest> requests;
  const auto add_request = [&](ProbeKind kind, const Flow& flow, int64_t delay_ms = 0) {
    requests.push_back({.kind = kind, .purpose = ProbePurpose::kTarget, .flow = flow, .delay_ms = delay_ms});
  };
  // Polls come a little early or late.
  const auto is_due = [&](int64_t last_ms, int64_t interval_ms) {
    return history.now_ms - last_ms >= interval_ms * 9 / 10;
  };
  const bool is_each_target_probed = history.is_each_target_probed();
  schedules_.resize(history.nodes.size());
  for (size_t index = 0; index < schedules_.size(); ++index) {
    const ProbedNode& node = history.nodes[index];
    NodeSchedule& schedule = schedules_[index];
    const bool was_lost = history.now_ms - node.seen_ms > kServerProbeIntervalMs + kLostProbeIntervalMs &&
                          history.now_ms - node.seen_ms < 2 * kServerProbeIntervalMs;
    const OpenFailures& failures = node.failures;
    const std::vector<Flow> untested_flows = list_untested_flows(history, node, is_each_target_probed);
    const bool has_result =
        !was_lost && (failures.cookie_count == 0
                          ? node.has_opened() && untested_flows.empty()
                          : failures.cookie_count > kMaxImmediateRetryCount &&
                                (failures.are_controls_opened() || failures.have_controls_failed()));
    if (!node.targets.empty() && !view.statuses[index].is_draining &&
        (retried_servers.contains(index) ||
         is_due(schedule.probe_ms, has_result ? kServerProbeIntervalMs : kLostProbeIntervalMs))) {
      schedule.probe_ms = history.now_ms;
      const size_t round = ++schedule.round_count;
      const auto add_connection = [&](const Flow& flow) {
        add_request(ProbeKind::kConnection, flow, static_cast<int64_t>(requests.size()) / 4);
      };
      if (failures.cookie_count > 0) {
        // Under a limit on their source, the first of the two would always be the one to succeed.
        const Flow& flow = std::ranges::find(node.targets, failures.service, &ProbeTarget::service)->flow;
        add_request(ProbeKind::kConnection, flow, round % 2 == 0 ? 0 : kBurstSpacingMs);
        add_request(ProbeKind::kControl, flow, round % 2 == 0 ? kBurstSpacingMs : 0);
      } else if (!untested_flows.empty()) {
        std::ranges::for_each(untested_flows, add_connection);
      } else {
        add_connection(node.targets[(index + round) % node.targets.size()].flow);
      }
    } else if (node.is_in_path && refused_flows.contains(index) &&
               is_due(schedule.burst_ms, kBurstIntervalMs)) {
      schedule.burst_ms = history.now_ms;
      int64_t position = 0;
      for (const Flow& flow : select_flows(history, index, kBurstSize, &refused_flows.at(index))) {
        // The flows cycle through the servers, so a fixed stride could send every control to the same one.
        add_request((position + position / 3) % 3 == 2 ? ProbeKind::kControl : ProbeKind::kConnection, flow,
                    position * kBurstSpacingMs);
        ++position;
      }
    } else if (node.is_in_path && is_due(schedule.probe_ms, kFilterProbeIntervalMs)) {
      for (const Flow& flow : select_flows(history, index, 1)) {
        schedule.probe_ms = history.now_ms;
        add_request(ProbeKind::kConnection, flow);
      }
    }
  }
  return requests;
}

}  // namespace syntick
