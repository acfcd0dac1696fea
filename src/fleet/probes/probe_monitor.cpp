#include "fleet/probes/probe_monitor.hpp"

#include <ranges>
#include <set>

#include "base/endpoint.hpp"
#include "base/services.hpp"

namespace syntick {
namespace {

// Random flows find each of 600 servers within 4 s at this many per second and server.
constexpr double kDiscoveryRate = 4;
constexpr int64_t kRediscoveryDelayMs = 3500;
constexpr int kMinRediscoveryLossCount = 4;

// The first shows a server that cannot report, and the second whether replies reach this machine at all.
constexpr ProbeKind kRepeatKinds[] = {ProbeKind::kConnection, ProbeKind::kServerPath, ProbeKind::kPath,
                                      ProbeKind::kPath, ProbeKind::kPath};
constexpr int64_t kRepeatSpacingMs = 35;
constexpr size_t kMaxRepeatedFlowsPerPoll = 20;  // for each filter

constexpr double kMinBaselineSampleCount = 30;
// The connections that a poll newly shows may be this old.
constexpr int64_t kMaxCountLagMs = 750;
constexpr size_t kMinBypassSampleCount = 10;
constexpr uint32_t kMaxUnconfirmedSampleCount = 10;  // before the next port of a range is tried
// In a single poll, a probe whose record came with another poll looks like a player's SYN.
constexpr uint32_t kMinSynPollCount = 4;
constexpr uint64_t kMinOverloadShedCount = 25;  // in one poll

// The key that most nodes hold.
std::optional<StatusKey> select_probe_key(const FleetView& view) {
  std::optional<StatusKey> best_key;
  int64_t best_count = 0;
  for (const StatusKey& key : derive_status_keys(view.master)) {
    const int64_t count = std::ranges::count_if(view.statuses, [&](const NodeStatus& status) {
      return status.probes && status.report.is_authenticated_by(key.fingerprint);
    });
    if (count == 0 || count < best_count) continue;
    best_key = key;
    best_count = count;
  }
  return best_key;
}

// The median, since this machine's clock need not be right. At least one node is authenticated.
int64_t get_fleet_unix_time_ms(const FleetView& view) {
  std::vector<int64_t> times_ms;
  for (const NodeStatus& status : view.statuses) {
    if (status.report.is_authenticated()) times_ms.push_back(status.report.keyring.unix_time_ms);
  }
  std::ranges::sort(times_ms);
  return times_ms[times_ms.size() / 2];
}

bool has_address(std::span<const std::string> services, const Address& address) {
  return std::ranges::any_of(services,
                             [&](const std::string& text) { return parse_service(text).address == address; });
}

// Those of most servers, without the ports that the servers have ahead of the filters. An address that a
// filter lacks is probed, because the filter's host drops its packets if the router diverts them.
std::vector<std::string> select_probed_services(const FleetView& view) {
  std::map<std::vector<std::string>, size_t> server_counts;
  const NodeStatus* filter = nullptr;
  for (const NodeStatus& status : view.statuses) {
    if (status.report.is_authenticated() && status.is_filter) filter = &status;
    if (status.report.is_authenticated() && !status.is_filter) ++server_counts[status.services];
  }
  if (server_counts.empty()) return {};
  const std::vector<std::string>& services =
      std::ranges::max_element(server_counts, {}, [](const auto& entry) { return entry.second; })->first;
  if (filter == nullptr || find_uncovered_service(filter->services, services)) return services;
  std::vector<std::string> selected = filter->services;
  std::ranges::copy_if(services, std::back_inserter(selected), [&](const std::string& text) {
    return !has_address(filter->services, parse_service(text).address);
  });
  return selected;
}

// The ports of a range on which half of the servers listen, or else as many as on any. The best comes first.
std::vector<uint16_t> select_listening_ports(const FleetView& view, const Service& service) {
  struct Votes {
    size_t server_count = 0;
    size_t first_position_count = 0;
  };
  const std::string name = format_service(service);
  std::map<uint16_t, Votes> votes_by_port;
  size_t server_count = 0;
  size_t max_count = 0;
  for (const NodeStatus& status : view.statuses) {
    const auto entry = status.listening_ports.find(name);
    if (!status.report.is_authenticated() || status.is_draining || entry == status.listening_ports.end() ||
        entry->second.empty()) {
      continue;
    }
    ++server_count;
    ++votes_by_port[entry->second.front()].first_position_count;
    for (const uint16_t port : entry->second)
      max_count = std::max(max_count, ++votes_by_port[port].server_count);
  }
  std::vector<uint16_t> ports;
  for (const auto& [port, votes] : votes_by_port) {
    if (service.has_port(port) && votes.server_count >= std::min(max_count, (server_count + 1) / 2))
      ports.push_back(port);
  }
  std::ranges::sort(ports, std::greater(), [&](uint16_t port) {
    return std::tuple(votes_by_port[port].server_count, votes_by_port[port].first_position_count, -port);
  });
  // A self-test covers an arbitrary listener and no router's ACL, so its port comes after the lowest.
  const auto lowest = std::ranges::max_element(
      ports, {}, [&](uint16_t port) { return std::pair(votes_by_port[port].server_count, -port); });
  if (lowest != ports.end()) std::rotate(ports.begin(), lowest, lowest + 1);
  return ports;
}

// Whether the outcome shows that a port of a range is not in use, and not that it has a fault.
bool should_advance_port(const ProbedService& service, const ProbeOutcome& outcome, bool keeps_first_port) {
  if (service.has_opened) return false;
  if (outcome.result == ProbeResult::kRefused) return !service.opened_ports.contains(service.port);
  // A server's firewall may drop the connections of an internal listener. Only a control tells that from a
  // refused cookie. A brief command reports the configured first port; `watch` must find a port that opens.
  return !service.listening_ports.empty() &&
         !(keeps_first_port && service.port == service.service.first_port) &&
         outcome.exchange.request.kind == ProbeKind::kControl && outcome.result != ProbeResult::kSucceeded;
}

LossPattern classify_loss(const ProbeOutcome& sample, std::span<const ProbeOutcome> repeats) {
  const bool is_server_path = sample.exchange.request.kind == ProbeKind::kServerPath;
  bool is_first = true;
  bool is_return_path_lost = false;
  for (const ProbeOutcome& repeat : repeats) {
    if ((repeat.exchange.request.kind == ProbeKind::kServerPath) != is_server_path) {
      is_return_path_lost |= repeat.result == ProbeResult::kUnanswered;
    } else if (!repeat.is_lost()) {
      return is_first ? LossPattern::kTransient : LossPattern::kIntermittent;
    } else {
      is_first = false;
    }
  }
  return is_return_path_lost && sample.exchange.reply == ProbeReply::kNone ? LossPattern::kReturnPath
                                                                           : LossPattern::kPersistent;
}

}  // namespace

ProbePlan ProbeMonitor::update(const FleetView& view, const RouteStates& routes,
                               const ProbeProgress& progress, int64_t now_ms) {
  history_.now_ms = now_ms;
  update_services(view);
  for (ProbedService& service : history_.services) update_port(view, service);
  update_nodes(view, routes);
  update_address_traffic(view);
  std::erase_if(history_.outcomes, [&](const ProbeOutcome& outcome) {
    return outcome.exchange.start_ms < now_ms - kProbeHistoryMs;
  });
  std::erase_if(repeated_flows_,
                [&](const auto& entry) { return entry.second.start_ms < now_ms - kProbeHistoryMs; });

  const std::optional<StatusKey> key = select_probe_key(view);
  const int64_t unix_time_ms = key ? get_fleet_unix_time_ms(view) : 0;
  std::vector<ProbeOutcome> outcomes;
  const std::vector<size_t> filters = history_.list_filters_in_path();
  if (filters.empty()) history_.unfiltered_ms = now_ms;
  history_.insertion_ms = filters.empty() ? INT64_MAX : std::min(history_.insertion_ms, now_ms);
  for (ProbeOutcome& outcome :
       history_.tracker.update(view.statuses, view.monotonic_ms, now_ms,
                               key ? key->fingerprint : Fingerprint{}, unix_time_ms, progress.exchanges)) {
    ++(outcome.result == ProbeResult::kSucceeded ? success_count_ : failure_count_);
    const auto service = std::ranges::find_if(history_.services, [&](const ProbedService& candidate) {
      return candidate.is_destination_of(outcome.exchange.request.flow);
    });
    if (service == history_.services.end() || !record_service_outcome(view, outcome, *service) ||
        outcome.exchange.start_ms < coverage_start_ms_) {
      continue;
    }
    if (outcome.exchange.request.purpose == ProbePurpose::kRepeat) {
      record_repeat(outcome);
      continue;
    }
    std::vector<size_t> candidates;
    std::ranges::copy_if(filters, std::back_inserter(candidates), [&](size_t index) {
      return outcome.filter_index ? outcome.filter_index == index
                                  : !history_.tracker.has_reported_since(index, outcome.exchange.start_ms);
    });
    if (candidates.size() == 1 && (outcome.filter_index || !view.statuses[candidates[0]].has_reply()))
      outcome.crossed_filter_index = candidates[0];
    const auto is_doubtful = [&](size_t index) {
      return view.health.filter_verdicts[index].compatibility != Compatibility::kCompatible;
    };
    record_crossing(outcome, !filters.empty() && candidates.empty(), *service);
    record_node_outcome(outcome, *service, std::ranges::any_of(candidates, is_doubtful));
    outcomes.push_back(outcome);
    history_.outcomes.push_back(outcome);
  }
  update_baseline();
  update_next_hops(view);
  diagnosis_ = diagnose_probes(view, history_, progress.error);
  if (!key) return {};

  ProbePlan plan{.key = derive_probe_key(*key),
                 .clock_offset_ms = unix_time_ms - view.monotonic_ms,
                 .sample_rate = compute_sample_rate(view),
                 .requests = planner_.plan_probes(view, history_, outcomes),
                 .next_hops = next_hops_};
  const std::optional<Endpoint> suspect = select_suspect_service();
  for (const ProbedService& service : history_.services) {
    plan.services.push_back({service.service.address, service.port});
    if (suspect) plan.services.push_back(*suspect);
  }
  plan_repeats(outcomes, plan.requests);
  return plan;
}

void ProbeMonitor::restart_coverage(int64_t now_ms) {
  coverage_start_ms_ = history_.path_change_ms = now_ms;
  history_.outcomes.clear();
  history_.addresses.clear();
  for (ProbedNode& node : history_.nodes) {
    node = {.is_filter = node.is_filter, .is_in_path = node.is_in_path, .targets = node.targets};
    for (ProbeTarget& target : node.targets) target.has_opened = false;
  }
  reset_crossings();
  planner_ = {};
  first_delivery_ms_ = INT64_MAX;
  next_hops_.clear();
}

void ProbeMonitor::update_services(const FleetView& view) {
  std::vector<ProbedService> services;
  for (const std::string& text : select_probed_services(view)) {
    const Service service = parse_service(text);
    const auto known = std::ranges::find(history_.services, service, &ProbedService::service);
    services.push_back(known != history_.services.end()
                           ? *known
                           : ProbedService{.service = service,
                                           .port = service.first_port,
                                           .is_new = !history_.services.empty()});
    services.back().is_unknown_to_filters =
        std::ranges::none_of(view.statuses, [&](const NodeStatus& status) {
          return status.node.is_filter &&
                 (!status.report.is_authenticated() || has_address(status.services, service.address));
        });
    services.back().has_had_connections |= std::ranges::any_of(view.statuses, [&](const NodeStatus& status) {
      const auto count = status.service_connections.find(text);
      return !status.node.is_filter && count != status.service_connections.end() && count->second > 0;
    });
    services.back().is_new |=
        services.back().is_unknown_to_filters && has_address(new_services_, service.address);
  }
  if (services.empty()) return;
  const bool has_changed =
      !std::ranges::equal(services, history_.services, {}, &ProbedService::service, &ProbedService::service);
  history_.services = std::move(services);
  if (!has_changed) return;
  const auto is_removed = [&](const Service& service) {
    return std::ranges::count(history_.services, service, &ProbedService::service) == 0;
  };
  for (ProbedNode& node : history_.nodes) {
    std::erase_if(node.targets, [&](const ProbeTarget& target) { return is_removed(target.service); });
    if (is_removed(node.failures.service)) node.failures = {};
  }
}

// A refusal cannot tell an unused port from a fault, so the servers' listeners decide. A port that has opened
// a connection is kept while it has one, or its faults would go unseen, until a lower port gets a listener.
void ProbeMonitor::update_port(const FleetView& view, ProbedService& service) {
  if (service.service.first_port == service.service.last_port) return;
  std::vector<uint16_t> ports = select_listening_ports(view, service.service);
  if (ports.empty() || std::ranges::is_permutation(ports, service.listening_ports)) return;
  const auto move_to_front = [&](uint16_t port) {
    if (const auto entry = std::ranges::find(ports, port); entry != ports.end())
      std::rotate(ports.begin(), entry, entry + 1);
  };
  move_to_front(service.service.first_port);
  const uint16_t lowest_port = ports.front();
  for (const uint16_t port : std::views::reverse(service.opened_ports)) move_to_front(port);
  if (std::ranges::count(service.listening_ports, lowest_port) == 0) move_to_front(lowest_port);
  service.listening_ports = ports;
  service.refused_port_count = 0;
  change_port(service, ports.front());
}

// What the previous port's connections showed must not be compared with the new port's controls.
void ProbeMonitor::change_port(ProbedService& service, uint16_t port) {
  if (service.port == port) return;
  std::erase_if(history_.outcomes, [&](const ProbeOutcome& outcome) {
    return service.is_destination_of(outcome.exchange.request.flow);
  });
  for (ProbedNode& node : history_.nodes) {
    std::erase_if(node.targets, [&](const ProbeTarget& target) { return target.service == service.service; });
    if (node.failures.service == service.service) node.failures = {};
  }
  service.port = port;
  service.has_opened = false;
  service.is_port_unconfirmed = service.has_reply && !service.opened_ports.contains(port);
  service.unconfirmed_sample_count = 0;
}

// After a failure. Once all listening ports have failed, the probes stay on the best, to count its failures.
void ProbeMonitor::advance_port(ProbedService& service) {
  const std::vector<uint16_t>& ports = service.listening_ports;
  ++service.refused_port_count;
  if (ports.empty()) {
    service.port = service.port == service.service.last_port ? service.service.first_port : service.port + 1;
  } else {
    change_port(service, ports[service.is_searched() ? service.refused_port_count : 0]);
  }
}

void ProbeMonitor::update_nodes(const FleetView& view, const RouteStates& routes) {
  history_.nodes.resize(view.statuses.size());
  for (size_t index = 0; index < view.statuses.size(); ++index) {
    const NodeStatus& status = view.statuses[index];
    ProbedNode& node = history_.nodes[index];
    node.is_filter = status.node.is_filter;
    if (status.has_reply() || status.is_connection_refused || node.host_reply_ms == kNeverMs)
      node.host_reply_ms = history_.now_ms;
    if (node.host_reply_ms != history_.now_ms) node.host_silence_ms = history_.now_ms;
    const Traffic<uint64_t> counts = view.traffic.get_counts(index);
    if (!status.probes && counts.shed_syns > 0) node.shedding_ms = history_.now_ms;
    if (counts.shed_syns >= kMinOverloadShedCount) history_.overload_ms = history_.now_ms;
    // The network may duplicate a probe's SYN, which then counts as a player's.
    const size_t max_duplicate_count = status.probes ? (status.probes->records.size() + 19) / 20 : 0;
    node.syn_poll_count = counts.syns > max_duplicate_count ? node.syn_poll_count + 1 : 0;
    if (node.syn_poll_count >= kMinSynPollCount) node.steady_traffic_ms = history_.now_ms;
    // One may be a probe's, whose record came with the previous poll.
    const bool is_probed = node.seen_ms > history_.now_ms - kRediscoveryDelayMs;
    if (!status.node.is_filter && counts.connections_opened > (is_probed ? 1 : 0)) {
      history_.player_connection_ms = view.monotonic_ms - view.traffic.duration_ms;
      node.player_connection_ms = history_.now_ms;
    }
    update_players(status, node.player_connection_ms == history_.now_ms, node);
    const bool is_in_path = view.is_in_path(index, routes, node.is_in_path);
    if (std::exchange(node.is_in_path, is_in_path) == is_in_path) continue;
    history_.path_change_ms = history_.now_ms;
    next_hops_.clear();
    reset_crossings();
    if (is_in_path) continue;
    std::erase_if(history_.outcomes, [&](const ProbeOutcome& outcome) {
      return outcome.filter_index == index || outcome.crossed_filter_index == index;
    });
  }
}

// A server that counts no connections by service is judged by `has_any_player`.
void ProbeMonitor::update_players(const NodeStatus& status, bool has_any_player, ProbedNode& server) const {
  if (!status.report.is_authenticated()) return;
  auto earlier = std::exchange(server.service_connections, status.service_connections);
  OpenFailures& failures = server.failures;
  if (failures.cookie_count == 0) return;
  const auto later = status.service_connections.find(format_service(failures.service));
  if (later == status.service_connections.end()) {
    failures.has_players |= has_any_player;
  } else if (history_.now_ms - failures.start_ms >= kMaxCountLagMs && earlier.contains(later->first)) {
    failures.has_players |= later->second > earlier[later->first];
  }
}

void ProbeMonitor::update_address_traffic(const FleetView& view) {
  std::set<std::string> active_addresses;
  bool has_counts = false;
  for (size_t index = 0; index < view.statuses.size(); ++index) {
    const NodeStatus& status = view.statuses[index];
    ProbedNode& node = history_.nodes[index];
    if (!status.address_packets || !status.report.is_authenticated()) continue;
    has_counts |= node.is_in_path;
    auto earlier = std::exchange(node.address_packets, status.address_packets);
    if (!earlier) continue;
    for (const auto& [address, count] : *status.address_packets) {
      if (count > (*earlier)[address]) active_addresses.insert(address);
    }
  }
  for (ProbedService& service : history_.services) {
    if (!has_counts || active_addresses.contains(format_address(service.service.address)))
      service.traffic_ms = history_.now_ms;
  }
}

// Returns false if the outcome says nothing about the fleet.
bool ProbeMonitor::record_service_outcome(const FleetView& view, const ProbeOutcome& outcome,
                                          ProbedService& service) {
  if (service.is_port_unconfirmed && !outcome.server_index) {
    if (outcome.is_sample() && ++service.unconfirmed_sample_count == kMaxUnconfirmedSampleCount)
      advance_port(service);
    return false;
  }
  service.is_port_unconfirmed = false;
  if (outcome.is_sample()) ++service.sample_count;
  service.has_reached_fleet |= outcome.filter_index || outcome.server_index;
  service.has_reply |= service.has_reached_fleet && outcome.exchange.reply != ProbeReply::kNone;
  const int64_t start_ms = outcome.exchange.start_ms;
  if (start_ms < history_.insertion_ms && outcome.is_syn_at_server && !outcome.filter_index &&
      !is_passed_by_filter(outcome.exchange.request.kind)) {
    service.was_reached_directly = true;
    history_.direct_arrival_ms = std::max(history_.direct_arrival_ms, start_ms);
  }
  // A record may be that of another command's probe with the same id, unless the filters counted a packet
  // too.
  if (outcome.exchange.reply != ProbeReply::kNone ||
      (outcome.has_reached_fleet() && service.traffic_ms >= start_ms)) {
    service.arrival_ms = std::max(service.arrival_ms, start_ms);
    service.outage_start_ms = INT64_MAX;
    service.outage_sample_count = 0;
  } else {
    service.outage_start_ms = std::min(service.outage_start_ms, start_ms);
    service.last_loss_ms = std::max(service.last_loss_ms, start_ms);
    if (outcome.is_sample()) ++service.outage_sample_count;
  }
  service.has_opened |= outcome.exchange.reply == ProbeReply::kConfirmed;
  if (service.has_opened) service.opened_ports.insert(service.port);
  if (should_advance_port(service, outcome, rate_ == ProbeRate::kBrief) && outcome.server_index &&
      !view.statuses[*outcome.server_index].is_draining) {
    advance_port(service);
    if (!service.listening_ports.empty() && !service.is_destination_of(outcome.exchange.request.flow))
      return false;
  }
  // This machine may have no route to the service, unless a filter that does not reply explains the silence.
  return service.has_reached_fleet ||
         (std::ranges::none_of(history_.services, &ProbedService::has_reached_fleet) &&
          std::ranges::any_of(history_.list_filters_in_path(), [&](size_t index) {
            return !view.statuses[index].has_reply() || outcome.exchange.reply == ProbeReply::kSynAck;
          }));
}

void ProbeMonitor::record_crossing(const ProbeOutcome& outcome, bool have_filters_reported,
                                   ProbedService& service) const {
  if (!outcome.is_sample() || outcome.exchange.start_ms < history_.path_change_ms) return;
  if (outcome.filter_index) {
    service.bypass_count = 0;
  } else if (have_filters_reported && outcome.is_syn_at_server && !service.is_unknown_to_filters) {
    ++service.bypass_count;
  }
}

void ProbeMonitor::reset_crossings() {
  for (ProbedService& service : history_.services) service.bypass_count = 0;
}

void ProbeMonitor::record_node_outcome(const ProbeOutcome& outcome, const ProbedService& service,
                                       bool may_have_invalid_cookie) {
  for (const std::optional<size_t> index : {outcome.filter_index, outcome.server_index}) {
    if (!index) continue;
    ProbedNode& node = history_.nodes[*index];
    node.seen_ms = std::max(node.seen_ms, outcome.exchange.start_ms);
    if (outcome.is_sample()) ++node.sample_count;
  }
  if (!outcome.server_index || outcome.is_lost()) return;
  first_delivery_ms_ = std::min(first_delivery_ms_, outcome.exchange.start_ms);
  ProbedNode& server = history_.nodes[*outcome.server_index];
  const Flow& flow = outcome.exchange.request.flow;
  auto target = std::ranges::find(server.targets, service.service, &ProbeTarget::service);
  if (target == server.targets.end()) target = server.targets.insert(target, {service.service, flow});
  if (outcome.is_sample()) {
    target->flow = flow;
    std::vector<AddressSamples>& addresses = history_.addresses;
    auto samples = std::ranges::find(addresses, flow.destination, &AddressSamples::address);
    if (samples == addresses.end())
      samples = addresses.insert(samples, {flow.destination, std::vector<double>(history_.nodes.size())});
    ++samples->counts[*outcome.server_index];
    ++samples->total;
  }
  const bool has_succeeded = outcome.result == ProbeResult::kSucceeded;
  if (!has_succeeded && may_have_invalid_cookie) return;
  const ProbeKind kind = outcome.exchange.request.kind;
  target->has_opened |= has_succeeded && kind == ProbeKind::kConnection;
  OpenFailures& failures = server.failures;
  // One service that works must not hide another that does not.
  if (!opens_connection(kind) || (failures.cookie_count > 0 && failures.service != service.service)) return;
  if (service.is_whole_range_searched() || (kind == ProbeKind::kConnection && has_succeeded)) {
    failures = {};
  } else if (kind == ProbeKind::kControl) {
    failures.opened_control_count = has_succeeded ? failures.opened_control_count + 1 : 0;
    failures.failed_control_count = has_succeeded ? 0 : failures.failed_control_count + 1;
  } else {
    if (failures.cookie_count == 0)
      failures = {.service = service.service, .start_ms = outcome.exchange.start_ms};
    ++failures.cookie_count;
  }
}

void ProbeMonitor::record_repeat(const ProbeOutcome& outcome) {
  const uint64_t id = outcome.exchange.request.repeated_id;
  const auto entry = repeated_flows_.find(id);
  if (entry == repeated_flows_.end()) return;
  std::vector<ProbeOutcome>& repeats = entry->second.outcomes;
  repeats.push_back(outcome);
  if (repeats.size() < std::size(kRepeatKinds)) return;
  std::ranges::sort(repeats, {}, [](const ProbeOutcome& repeat) { return repeat.exchange.request.delay_ms; });
  for (ProbeOutcome& sample : std::views::reverse(history_.outcomes)) {
    if (sample.exchange.id != id) continue;
    sample.pattern = classify_loss(sample, repeats);
    // A server that is not asked, or whose daemon is down, discards a sample's completion unreported.
    const bool has_server_answered = repeats[1].exchange.reply == ProbeReply::kSynAck &&
                                     (repeats[1].filter_index || history_.list_filters_in_path().empty());
    if ((repeats[0].result == ProbeResult::kSucceeded && !repeats[0].server_index) ||
        (history_.excluded_server_count > 0 && has_server_answered && !repeats[1].server_index))
      sample.result = ProbeResult::kSucceeded;
    break;
  }
  repeated_flows_.erase(entry);
}

void ProbeMonitor::update_baseline() {
  double sample_count = 0;
  double failure_count = 0;
  for (const ProbeOutcome& outcome : history_.outcomes) {
    if (!outcome.is_sample() || outcome.exchange.start_ms < history_.path_change_ms) continue;
    ++sample_count;
    if (outcome.is_lost()) ++failure_count;
  }
  if (sample_count < kMinBaselineSampleCount) return;
  if (history_.list_filters_in_path().empty()) {
    history_.baseline_loss_share = failure_count / sample_count;
  } else if (exceeds_share(sample_count - failure_count, sample_count,
                           1 - history_.baseline_loss_share / 2)) {
    history_.baseline_loss_share = 0;
  }
}

// A router may divert only what arrives on its uplinks.
void ProbeMonitor::update_next_hops(const FleetView& view) {
  const std::vector<size_t> filters = history_.list_filters_in_path();
  const auto has_only_players = [&](size_t index) {
    return history_.nodes[index].seen_ms < history_.path_change_ms &&
           view.traffic.get_counts(index).syns > 0 && history_.is_bypassed(index, kMinBypassSampleCount);
  };
  if (!next_hops_.empty() || filters.empty() || !std::ranges::all_of(filters, has_only_players)) return;
  for (const size_t index : filters)
    next_hops_.push_back(parse_address(view.statuses[index].node.route_address));
  history_.path_change_ms = history_.now_ms;
}

// Losses that follow a flow are a fault, and losses that do not are overload or noise.
void ProbeMonitor::plan_repeats(std::span<const ProbeOutcome> outcomes, std::vector<ProbeRequest>& requests) {
  std::map<std::optional<size_t>, size_t> flow_counts;  // by filter
  for (const ProbeOutcome& outcome : outcomes) {
    if (!outcome.is_sample() || !outcome.is_lost()) continue;
    if (++flow_counts[outcome.filter_index] > kMaxRepeatedFlowsPerPoll) continue;
    const ProbeRequest& sample = outcome.exchange.request;
    repeated_flows_[outcome.exchange.id] = {history_.now_ms};
    int64_t delay_ms = 0;
    for (const ProbeKind kind : kRepeatKinds) {
      requests.push_back({kind == ProbeKind::kPath ? sample.kind : kind, ProbePurpose::kRepeat, sample.flow,
                          outcome.exchange.id, delay_ms});
      delay_ms += kRepeatSpacingMs;
    }
  }
}

// It gets half of the samples, because its own share would take too long to show a fault.
std::optional<Endpoint> ProbeMonitor::select_suspect_service() const {
  if (history_.services.size() <= 2) return std::nullopt;
  for (const ProbeOutcome& outcome : std::views::reverse(history_.outcomes)) {
    const ProbeExchange& exchange = outcome.exchange;
    if (exchange.start_ms < history_.now_ms - kRediscoveryDelayMs) break;
    if (outcome.pattern == LossPattern::kPersistent && !outcome.has_reached_fleet())
      return Endpoint{exchange.request.flow.destination, exchange.request.flow.destination_port};
  }
  for (const ProbedService& service : history_.services) {
    if (service.outage_sample_count >= 2 && service.outage_start_ms > history_.now_ms - kProbeHistoryMs)
      return Endpoint{service.service.address, service.port};
  }
  return std::nullopt;
}

double ProbeMonitor::compute_sample_rate(const FleetView& view) const {
  double server_count = 0;
  // Losses are blamed on a filter only once the servers are known to receive.
  const bool has_losses = std::ranges::count_if(history_.outcomes, [&](const ProbeOutcome& outcome) {
                            return outcome.pattern == LossPattern::kPersistent &&
                                   outcome.exchange.start_ms > history_.now_ms - kRediscoveryDelayMs;
                          }) >= kMinRediscoveryLossCount;
  bool needs_discovery = has_losses || rate_ == ProbeRate::kBrief;
  for (size_t index = 0; index < view.statuses.size(); ++index) {
    const NodeStatus& status = view.statuses[index];
    if (status.node.is_filter) continue;
    ++server_count;
    const int64_t seen_ms = history_.nodes[index].seen_ms;
    needs_discovery |= status.probes && !status.is_draining &&
                       seen_ms < history_.now_ms - kRediscoveryDelayMs &&
                       std::max(seen_ms, first_delivery_ms_) > history_.now_ms - kProbeHistoryMs;
  }
  const auto filter_count = static_cast<double>(std::max<size_t>(history_.list_filters_in_path().size(), 1));
  const size_t target_count =
      rate_ == ProbeRate::kBrief ? history_.services.size() : history_.addresses.size();
  const double pair_count =
      std::min(server_count * static_cast<double>(target_count), kMaxDiscoveredPairCount);
  const ProbeRate rate = has_losses ? std::max(rate_, ProbeRate::kAfterLosses) : rate_;
  return std::max(static_cast<double>(rate) * filter_count,
                  needs_discovery ? kDiscoveryRate * std::max(server_count, pair_count) : 0);
}

}  // namespace syntick
