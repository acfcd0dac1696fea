#include "fleet/probes/probe_diagnosis.hpp"

#include <fmt/format.h>

#include "base/endpoint.hpp"
#include "base/services.hpp"
#include "fleet/probes/faulty_filters.hpp"

namespace syntick {
namespace {

// A loss of a tenth looks like noise in this many samples once in 60,000 times.
constexpr uint64_t kMinFilterSampleCount = 130;
constexpr uint64_t kMinServiceSampleCount = 20;
constexpr int kMinExcludedSampleCount = 20;
constexpr uint32_t kMinFailedOpenCount = 3;
constexpr double kMinUnattributedLossCount = 4;
constexpr double kMaxNoiseShare = 0.015;  // no reason to look for a fault
constexpr double kMaxHarmlessLossShare = 0.05;
constexpr double kIdleServerShare = 0.125;  // of the mean
constexpr uint32_t kMinBypassCount = 10;
// A limit that is fit for players admits a connection at least this often.
constexpr int64_t kMaxLimitIntervalMs = 3000;
constexpr int64_t kPlayerSampleMs = 1250;  // by when a server's counts show players
constexpr size_t kMaxListedNameCount = 5;

void check_services(const ProbeHistory& history, ProbeDiagnosis& diagnosis) {
  std::vector<std::string> unreached_services;
  std::vector<std::string> unanswered_services;
  for (const ProbedService& service : history.services) {
    diagnosis.is_path_usable |= service.has_reply;
    if (service.control_route == ControlRoute::kCrossesFilter) {
      diagnosis.control_problem = fmt::format(
          "control probes to {} cross a filter, so some faults of a filter are not found; have "
          "the "
          "router divert nothing with DSCP {} from this machine's interface",
          format_endpoint(service.endpoint), kControlDscp);
    }
    if (service.has_reply || service.sample_count < kMinServiceSampleCount) continue;
    (service.has_reached_fleet ? unanswered_services : unreached_services)
        .push_back(format_endpoint(service.endpoint));
  }
  if (!unreached_services.empty()) {
    diagnosis.path_problems.push_back(fmt::format("no probe to {} reaches a node; {}",
                                                  fmt::join(unreached_services, " or "), kProbePathAdvice));
  }
  // Otherwise the cause may be a filter that sends nothing at all.
  const bool is_server_reached = std::ranges::any_of(history.outcomes, [](const ProbeOutcome& outcome) {
    return outcome.result == ProbeResult::kUnanswered;
  });
  if (!unanswered_services.empty() && is_server_reached) {
    diagnosis.path_problems.push_back(fmt::format("probes reach {}, but no reply comes back; {}",
                                                  fmt::join(unanswered_services, " and "), kProbePathAdvice));
  }
}

// The router diverts each address on its own, and each service has its own listener and firewall rules.
void check_each_service(const ProbeHistory& history, ProbeDiagnosis& diagnosis) {
  for (const ProbedService& service : history.services) {
    if (service.bypass_count >= kMinBypassCount) {
      diagnosis.path_problems.push_back(
          fmt::format("probes to {} reach the servers without crossing a filter; check that the filters "
                      "announce its address, or {}",
                      format_endpoint(service.endpoint), kProbePathAdvice));
    } else if (!service.has_listener) {
      diagnosis.path_problems.push_back(
          fmt::format("no port of {} is in the inventory's probe_ports; add those on which players connect",
                      format_service(service.service)));
    } else if (!service.has_opened || service.bypass_count > 0) {
      diagnosis.unverified_services.push_back(format_endpoint(service.endpoint));
      const bool is_pending = service.has_reply || service.sample_count < kMinServiceSampleCount;
      if (is_pending && diagnosis.is_path_usable) ++diagnosis.awaited_node_count;
    }
  }
}

void check_filters(const FleetView& view, const ProbeHistory& history, ProbeDiagnosis& diagnosis) {
  const std::vector<size_t> filters = history.list_filters_in_path();
  std::vector<std::string> bypassed_names;
  for (const size_t index : filters) {
    const ProbedNode& filter = history.nodes[index];
    const std::string& name = view.statuses[index].node.name;
    // The router diverts each address on its own.
    const bool lacks_address = std::ranges::any_of(history.services, [&](const ProbedService& service) {
      return service.has_reply && service.bypass_count == 0 && !service.is_unknown_to_filters &&
             std::ranges::count(filter.addresses, service.endpoint.address) == 0;
    });
    if (history.is_bypassed(index, kMinFilterSampleCount)) {
      bypassed_names.push_back(name);
    } else if (filter.sample_count < kMinFilterSampleCount || lacks_address) {
      diagnosis.uncovered_names.push_back(name);
    }
  }
  diagnosis.do_filters_move_flows = history.do_filters_move_flows();
  if (history.idle_control_count < kComparedControlCount &&
      std::ranges::any_of(
          history.outcomes,
          [](const ProbeOutcome& outcome) { return outcome.filter_index && !outcome.is_lost(); }))
    ++diagnosis.awaited_node_count;
  diagnosis.bypassed_filter_names = bypassed_names;
  if (bypassed_names.empty()) return;
  if (bypassed_names.size() == filters.size()) diagnosis.is_path_usable = false;
  diagnosis.path_problems.push_back(fmt::format("probes reach the servers without crossing {}; {}",
                                                fmt::join(bypassed_names, ", "), kProbePathAdvice));
}

// Whether the server has opened a connection for each of its services that the probes can use.
bool has_opened_each_service(const NodeStatus& status, const ProbedNode& server,
                             const ProbeHistory& history) {
  if (!history.is_each_target_probed()) return server.has_opened();
  return server.has_opened() && std::ranges::all_of(history.services, [&](const ProbedService& service) {
           const auto target =
               std::ranges::find(server.targets, service.endpoint, &ProbeTarget::get_endpoint);
           return (target != server.targets.end() && target->has_opened) || !service.has_reply ||
                  !service.has_listener ||
                  find_uncovered_service(std::array{format_service(service.service)}, status.services);
         });
}

// Returns false if the failures have no verdict yet.
bool check_target(const std::string& name, const ProbedNode& server, const ProbeTarget& target,
                  const ProbeHistory& history, ProbeDiagnosis& diagnosis) {
  const OpenFailures& failures = target.failures;
  if (failures.cookie_count < kMinFailedOpenCount) return false;
  const std::string service = format_endpoint(target.get_endpoint());
  if (server.opens_only_controls(target, history.now_ms)) {
    diagnosis.cookie_refusing_servers.push_back(
        {name, fmt::format("opens connections, but none for a cookie, on {}", service)});
    return true;
  }
  if (!failures.have_controls_failed()) return false;
  // Players are counted for a whole port range, and may be those of another port that admits the probes.
  const Service& range = history.get_service(target.get_endpoint()).service;
  const bool has_working_port = std::ranges::any_of(server.targets, [&](const ProbeTarget& other) {
    return other.has_opened && other.failures.cookie_count == 0 &&
           history.get_service(other.get_endpoint()).service == range;
  });
  if (failures.has_players && !has_working_port) {
    diagnosis.path_problems.push_back(
        fmt::format("{} opens players' connections but no probe's; its accept queue is full, or its firewall "
                    "must allow {}",
                    name, format_address(target.flow.source)));
    return true;
  }
  // A server that opens other connections may only be limiting the probes' source.
  const bool has_connections = server.has_opened() || server.player_connection_ms > failures.start_ms;
  if (history.now_ms - failures.start_ms < (has_connections ? kMaxLimitIntervalMs : kPlayerSampleMs))
    return false;
  diagnosis.failing_servers.push_back(
      {name,
       fmt::format(
           "opens no connection, with or without a cookie, on {}; check its application, then its firewall",
           service)});
  return true;
}

void check_connections(const NodeStatus& status, const ProbedNode& server, const ProbeHistory& history,
                       ProbeDiagnosis& diagnosis) {
  bool has_failures = false;
  bool has_verdict = false;
  for (const ProbeTarget& target : server.targets) {
    if (target.failures.cookie_count == 0) continue;
    has_failures = true;
    has_verdict |= check_target(status.node.name, server, target, history, diagnosis);
  }
  if (has_verdict) return;
  diagnosis.has_unexplained_failures |= has_failures;
  diagnosis.has_opened_connection |= !has_failures && server.has_opened();
  if (has_failures || !has_opened_each_service(status, server, history))
    diagnosis.uncovered_names.push_back(status.node.name);
}

bool is_idle_share(double own_count, double total, double server_count) {
  return own_count <= kIdleServerShare * total / server_count &&
         exceeds_share(total - own_count, total, 1 - 1 / server_count, 8 + std::log(server_count));
}

void check_servers(const FleetView& view, const ProbeHistory& history, ProbeDiagnosis& diagnosis) {
  double server_count = 0;
  int64_t last_seen_ms = kNeverMs;
  for (size_t index = 0; index < view.statuses.size(); ++index) {
    if (view.statuses[index].node.is_filter) continue;
    ++server_count;
    last_seen_ms = std::max(last_seen_ms, history.nodes[index].seen_ms);
  }
  const bool has_reply = std::ranges::any_of(history.services, &ProbedService::has_reply);
  for (size_t index = 0; index < view.statuses.size(); ++index) {
    const NodeStatus& status = view.statuses[index];
    const ProbedNode& server = history.nodes[index];
    if (status.node.is_filter || status.is_draining) continue;
    bool is_idle = server.seen_ms != kNeverMs && server.seen_ms < last_seen_ms - kProbeHistoryMs;
    bool may_be_idle = false;
    double own_count = 0;
    double total = 0;
    for (const AddressSamples& samples : history.addresses) {
      is_idle |= is_idle_share(samples.counts[index], samples.total, server_count);
      may_be_idle |= samples.counts[index] <= std::max(1.0, kIdleServerShare * samples.total / server_count);
      own_count += samples.counts[index];
      total += samples.total;
    }
    is_idle |= is_idle_share(own_count, total, server_count);
    if (!has_reply || !history.tracker.has_reported_since(index, history.now_ms)) {
      diagnosis.uncovered_names.push_back(status.node.name);
    } else if (is_idle) {
      diagnosis.idle_servers.push_back(
          {status.node.name,
           "is idle: the router sends it next to nothing for a service address; check its BGP session, "
           "and the router's limit on ECMP paths"});
    } else {
      check_connections(status, server, history, diagnosis);
      if (may_be_idle &&
          server_count * static_cast<double>(history.addresses.size()) <= kMaxDiscoveredPairCount)
        ++diagnosis.awaited_node_count;
    }
  }
}

// A server with an even share of one service's flows would have left more samples without a record.
void check_silent_servers(const FleetView& view, const ProbeHistory& history, ProbeDiagnosis& diagnosis) {
  if (std::ranges::none_of(view.statuses, &NodeStatus::is_silent_server)) return;
  double total = 0;
  double recorded_count = 0;
  for (const ProbeOutcome& outcome : history.outcomes) {
    if (!outcome.is_sample()) continue;
    ++total;
    if (outcome.server_index || outcome.pattern == LossPattern::kTransient) ++recorded_count;
  }
  const auto server_count = std::ranges::count(history.nodes, false, &ProbedNode::is_filter);
  diagnosis.are_silent_servers_unrouted = exceeds_share(
      recorded_count, total, 1 - 1 / static_cast<double>(server_count * history.services.size()));
  // Otherwise some are known to be routed.
  if (std::ranges::none_of(
          history.outcomes,
          [](const ProbeOutcome& outcome) { return outcome.pattern == LossPattern::kPersistent; }) &&
      diagnosis.path_problems.empty() && std::ranges::any_of(view.statuses, [](const NodeStatus& status) {
        return status.is_silent_server() && !status.is_withdrawn();
      }))
    ++diagnosis.awaited_node_count;
}

void check_losses(const ProbeHistory& history, ProbeDiagnosis& diagnosis) {
  double sample_count = 0;
  double lost_count = 0;
  double persistent_count = 0;
  bool has_unreached_service = false;
  double unreached_flow_count = 0;                             // whose controls are known
  std::map<std::optional<size_t>, double> unexplained_counts;  // by filter
  // Only some of the samples that an excluded server receives are repeated, which shows that they arrived.
  const bool are_untested_losses_excluded =
      history.excluded_server_count > 0 &&
      std::ranges::count_if(history.outcomes, [&](const ProbeOutcome& outcome) {
        return outcome.pattern != LossPattern::kUntested && !outcome.is_lost() &&
               outcome.exchange.start_ms >= history.path_change_ms;
      }) >= kMinExcludedSampleCount;
  for (const ProbeOutcome& outcome : history.outcomes) {
    if (!outcome.is_sample()) continue;
    // This machine or the router may have no route to a service yet. If so, the controls are lost too.
    const ProbedService& service = history.get_service(get_destination(outcome.exchange.request.flow));
    if (!service.has_reached_fleet) {
      diagnosis.has_unexplained_failures |= outcome.is_lost_by_filter();
      has_unreached_service = true;
      if (outcome.pattern != LossPattern::kUntested) ++unreached_flow_count;
      continue;
    }
    if (outcome.exchange.start_ms < history.path_change_ms) continue;
    ++sample_count;
    // A restarting daemon loses records, and no packets. So does a server that is not asked.
    const bool is_certain = outcome.exchange.reply == ProbeReply::kNone ||
                            outcome.pattern == LossPattern::kPersistent ||
                            (history.excluded_server_count == 0 &&
                             history.tracker.have_all_reported_since(outcome.exchange.start_ms));
    if (!outcome.is_lost()) continue;
    if (!is_certain && outcome.pattern == LossPattern::kUntested && are_untested_losses_excluded) continue;
    if (is_certain) ++lost_count;
    if (outcome.pattern == LossPattern::kPersistent) ++persistent_count;
    if (outcome.pattern != LossPattern::kTransient) ++unexplained_counts[outcome.filter_index];
  }
  const auto filter_count = static_cast<double>(history.list_filters_in_path().size());
  diagnosis.has_unexplained_failures |=
      has_unreached_service && filter_count > 0 && unreached_flow_count < kMinUnattributedLossCount;
  for (const auto& [filter_index, count] : unexplained_counts) {
    diagnosis.has_unexplained_failures |=
        persistent_count > 0 || count > kMaxNoiseShare * sample_count / (filter_index ? filter_count : 1);
  }
  // A lost reply would look like a connection that was not opened.
  if (lost_count > kMaxHarmlessLossShare * sample_count) {
    for (auto* servers : {&diagnosis.cookie_refusing_servers, &diagnosis.failing_servers}) {
      for (const NodeProblem& server : std::exchange(*servers, {}))
        diagnosis.uncovered_names.push_back(server.name);
    }
  }
  if (!diagnosis.faulty_filters.empty() || std::ranges::none_of(history.services, &ProbedService::has_reply))
    return;
  if (persistent_count >= kMinUnattributedLossCount ||
      exceeds_share(lost_count, sample_count, kMaxHarmlessLossShare)) {
    diagnosis.unattributed_loss = fmt::format(
        "{} of {} probes were lost; look for a dead or overloaded node or link", lost_count, sample_count);
  }
}

}  // namespace

std::vector<NodeProblem> ProbeDiagnosis::list_failures() const {
  std::vector<NodeProblem> failures = faulty_filters;
  std::ranges::copy(cookie_refusing_servers, std::back_inserter(failures));
  std::ranges::copy(failing_servers, std::back_inserter(failures));
  if (!unattributed_loss.empty()) failures.push_back({"fleet", unattributed_loss});
  return failures;
}

std::string ProbeDiagnosis::describe_gaps() const {
  if (!path_problems.empty()) return path_problems.front();
  std::vector<std::string> names = uncovered_names;
  for (const NodeProblem& server : idle_servers) names.push_back(server.name);
  if (names.empty()) {
    if (!has_opened_connection) return "no probe opened a connection";
    if (!unverified_services.empty()) return "no probe has verified " + unverified_services.front();
    return has_unexplained_failures ? "some probes were lost" : "";
  }
  const size_t omitted_count = names.size() - std::min(names.size(), kMaxListedNameCount);
  names.resize(names.size() - omitted_count);
  return fmt::format("too few probes are known to have crossed {}{}", fmt::join(names, ", "),
                     omitted_count == 0 ? "" : fmt::format(" and {} more", omitted_count));
}

bool ProbeDiagnosis::is_conclusive() const {
  if (!faulty_filters.empty()) return true;
  return !has_unexplained_failures &&
         (awaited_node_count == 0 || (!is_path_usable && !path_problems.empty()));
}

ProbeDiagnosis diagnose_probes(const FleetView& view, const ProbeHistory& history,
                               const std::string& send_error) {
  ProbeDiagnosis diagnosis;
  if (!send_error.empty()) diagnosis.path_problems.push_back(send_error);
  diagnosis.faulty_filters = select_faulty_filters(view, history);
  check_services(history, diagnosis);
  check_filters(view, history, diagnosis);
  check_each_service(history, diagnosis);
  check_servers(view, history, diagnosis);
  check_silent_servers(view, history, diagnosis);
  check_losses(history, diagnosis);
  std::vector<std::string> probed_services;
  for (const ProbedService& service : history.services)
    probed_services.push_back(format_service(service.service));
  for (size_t index = 0; index < view.statuses.size(); ++index) {
    const NodeStatus& status = view.statuses[index];
    if (!status.node.is_filter && !diagnosis.unprobed_service)
      diagnosis.unprobed_service = find_uncovered_service(status.services, probed_services);
    if (std::ranges::count(diagnosis.uncovered_names, status.node.name) == 0) continue;
    if (history.tracker.has_reported_since(index, history.now_ms)) ++diagnosis.awaited_node_count;
  }
  return diagnosis;
}

}  // namespace syntick
