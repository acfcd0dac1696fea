#include "fleet/probes/probe_planner.hpp"

#include <ranges>
#include <set>

namespace syntick {
namespace {

constexpr int64_t kServerProbeIntervalMs = 2000;
constexpr int64_t kLostProbeIntervalMs = 500;
constexpr int64_t kFilterProbeIntervalMs = 500;
// In this many intervals, each service gets a connection through each filter.
constexpr size_t kMaxFilterRoundCount = 8;
// The probes that follow a server's failure at once.
constexpr uint32_t kMaxImmediateRetryCount = 2;
// At once, on one server.
constexpr size_t kMaxUntestedFlowCount = 64;
// After a refused cookie, a burst through its filter measures how many servers refuse. A third are controls.
constexpr size_t kBurstSize = 27;
constexpr int64_t kBurstIntervalMs = 2000;
constexpr int64_t kBurstSpacingMs = 2;

// Polls come a little early or late.
bool is_due(const ProbeHistory& history, int64_t last_ms, int64_t interval_ms) {
  return history.now_ms - last_ms >= interval_ms * 9 / 10;
}

// Both kinds cross the filter, so that they meet the same losses and differ only in the cookie.
ProbeRequest make_paired_request(const Flow& flow, bool is_control, int64_t delay_ms) {
  return {.kind = is_control ? ProbeKind::kControl : ProbeKind::kConnection,
          .purpose = ProbePurpose::kPair,
          .flow = flow,
          .delay_ms = delay_ms};
}

// The flows of the latest samples that crossed the filter, on as many different servers as possible.
// Those to `preferred_service` come first.
std::vector<Flow> select_flows(const ProbeHistory& history, size_t filter_index, size_t flow_count,
                               const Endpoint& preferred_service) {
  std::multimap<std::pair<bool, size_t>, Flow> flows_by_rank;
  std::map<std::pair<bool, std::optional<size_t>>, size_t> flow_counts;  // by preference and server
  size_t preferred_count = 0;
  for (const ProbeOutcome& outcome : std::views::reverse(history.outcomes)) {
    if (!outcome.is_sample() || outcome.is_lost() || outcome.crossed_filter_index != filter_index) continue;
    const Flow& flow = outcome.exchange.request.flow;
    if (!history.get_service(get_destination(flow)).has_listener) continue;
    const bool is_other_service = get_destination(flow) != preferred_service;
    flows_by_rank.emplace(
        std::pair(is_other_service, flow_counts[{is_other_service, outcome.server_index}]++), flow);
    if (!is_other_service && ++preferred_count == 4 * flow_count) break;
  }
  std::vector<Flow> flows;
  for (const auto& [rank, flow] : flows_by_rank) flows.push_back(flow);
  flows.resize(std::min(flows.size(), flow_count));
  return flows;
}

// At most two, so that the probes themselves stay below a limit on their source: the one that needs a verdict
// most, and the one that has waited longest.
std::set<const ProbeTarget*> select_failing_targets(const ProbedNode& server, int64_t now_ms,
                                                    bool& lacks_verdict) {
  const ProbeTarget* oldest = nullptr;
  const ProbeTarget* undecided = nullptr;
  const auto get_urgency = [](const ProbeTarget* target) {
    return std::pair(target->failures.opened_control_count > 0, target->has_opened);
  };
  for (const ProbeTarget& target : server.targets) {
    const OpenFailures& failures = target.failures;
    if (failures.cookie_count == 0) continue;
    if (oldest == nullptr || target.control_ms < oldest->control_ms) oldest = &target;
    const bool has_verdict = failures.cookie_count > kMaxImmediateRetryCount &&
                             (server.opens_only_controls(target, now_ms) || failures.have_controls_failed());
    if (!has_verdict && (undecided == nullptr || get_urgency(&target) > get_urgency(undecided)))
      undecided = &target;
  }
  lacks_verdict = undecided != nullptr;
  if (oldest == nullptr) return {};
  return {oldest, lacks_verdict ? undecided : oldest};
}

}  // namespace

std::vector<ProbeRequest> ConnectionProbePlanner::plan_probes(const FleetView& view,
                                                              const ProbeHistory& history,
                                                              std::span<const ProbeOutcome> new_outcomes) {
  std::set<size_t> retried_servers;
  std::map<size_t, Endpoint> refused_services;  // by filter
  for (const ProbeOutcome& outcome : new_outcomes) {
    const ProbeRequest& request = outcome.exchange.request;
    if (request.kind != ProbeKind::kConnection || outcome.result == ProbeResult::kSucceeded ||
        outcome.is_lost())
      continue;
    const Endpoint service = get_destination(request.flow);
    if (outcome.server_index) {
      if (view.statuses[*outcome.server_index].is_draining) continue;
      const ProbedNode& server = history.nodes[*outcome.server_index];
      const OpenFailures& failures =
          std::ranges::find(server.targets, service, &ProbeTarget::get_endpoint)->failures;
      if (failures.cookie_count <= kMaxImmediateRetryCount) retried_servers.insert(*outcome.server_index);
      // Where controls fail, only a service whose own controls open is worth a burst.
      if (server.may_limit_source(history.now_ms) && failures.opened_control_count < 2) continue;
    }
    if (outcome.crossed_filter_index) refused_services.emplace(*outcome.crossed_filter_index, service);
  }

  requests_.clear();
  schedules_.resize(history.nodes.size());
  for (size_t index = 0; index < schedules_.size(); ++index) {
    NodeSchedule& schedule = schedules_[index];
    if (!history.nodes[index].is_in_path) {
      if (!view.statuses[index].is_draining)
        plan_server_probes(history, index, retried_servers.contains(index));
    } else if (refused_services.contains(index) && is_due(history, schedule.burst_ms, kBurstIntervalMs)) {
      schedule.burst_ms = history.now_ms;
      for (int64_t position = 0;
           const Flow& flow : select_flows(history, index, kBurstSize, refused_services.at(index))) {
        // The flows cycle through the servers, so a fixed stride could send every control to the same one.
        requests_.push_back(
            make_paired_request(flow, (position + position / 3) % 3 == 2, position * kBurstSpacingMs));
        ++position;
      }
    } else if (is_due(history, schedule.probe_ms, kFilterProbeIntervalMs)) {
      for (size_t count = 0; count * kMaxFilterRoundCount < history.services.size(); ++count) {
        const Endpoint& service = history.services[schedule.round_count++ % history.services.size()].endpoint;
        for (const Flow& flow : select_flows(history, index, 1, service)) {
          schedule.probe_ms = history.now_ms;
          add_connection(flow);
        }
      }
    }
  }
  return std::move(requests_);
}

void ConnectionProbePlanner::plan_server_probes(const ProbeHistory& history, size_t index, bool is_retry) {
  const ProbedNode& server = history.nodes[index];
  NodeSchedule& schedule = schedules_[index];
  std::vector<Flow> untested_flows;
  std::vector<Flow> working_flows;
  for (const ProbeTarget& target : server.targets) {
    const ProbedService& service = history.get_service(target.get_endpoint());
    if (target.failures.cookie_count > 0 || !service.has_listener) continue;
    const bool is_untested = !target.has_opened && (!service.has_opened || history.is_each_target_probed());
    (is_untested ? untested_flows : working_flows).push_back(target.flow);
  }
  bool lacks_verdict = false;
  const std::set<const ProbeTarget*> failing_targets =
      select_failing_targets(server, history.now_ms, lacks_verdict);
  const int64_t unseen_ms = history.now_ms - server.seen_ms;
  const bool was_lost =
      unseen_ms > kServerProbeIntervalMs + kLostProbeIntervalMs && unseen_ms < 2 * kServerProbeIntervalMs;
  const bool is_urgent = was_lost || lacks_verdict || !untested_flows.empty() ||
                         (failing_targets.empty() && !server.has_opened());
  if (server.targets.empty() ||
      (!is_retry &&
       !is_due(history, schedule.probe_ms, is_urgent ? kLostProbeIntervalMs : kServerProbeIntervalMs)))
    return;
  schedule.probe_ms = history.now_ms;
  const size_t round = ++schedule.round_count;
  for (const ProbeTarget* target : failing_targets) {
    // Under a limit on their source, the first of the two would always be the one to succeed.
    requests_.push_back(make_paired_request(target->flow, round % 2 == 0, 0));
    requests_.push_back(make_paired_request(target->flow, round % 2 != 0, kBurstSpacingMs));
  }
  for (const Flow& flow : untested_flows | std::views::take(kMaxUntestedFlowCount)) add_connection(flow);
  if (untested_flows.empty() && !lacks_verdict && !working_flows.empty())
    add_connection(working_flows[(index + round) % working_flows.size()]);
}

void ConnectionProbePlanner::add_connection(const Flow& flow) {
  requests_.push_back({.kind = ProbeKind::kConnection,
                       .purpose = ProbePurpose::kTarget,
                       .flow = flow,
                       .delay_ms = static_cast<int64_t>(requests_.size()) / 4});
}

}  // namespace syntick
