#include "fleet/probes/probe_monitor.hpp"

#include <ranges>

#include "base/endpoint.hpp"
#include "base/services.hpp"

namespace syntick {
namespace {

// Random flows find each of 600 servers within 4 s at this many per second and server.
constexpr double kDiscoveryRate = 4;
constexpr int64_t kRediscoveryDelayMs = 3500;
constexpr int kMinRediscoveryLossCount = 4;

// Which repeats of a lost flow are controls. Each has others before and after it, so that neither the start
// nor the end of an outage favours the controls.
constexpr bool kIsControlRepeat[] = {false, true, false, false, true, false};
constexpr int64_t kRepeatSpacingMs = 35;
constexpr int64_t kMaxRepeatOffsetMs = 100;
constexpr size_t kMaxRepeatedFlowsPerPoll = 30;  // for each filter
constexpr size_t kSamplesPerIdleControl = 8;
constexpr size_t kMaxIdleControlsPerPoll = 32;

// The connections that a poll newly shows may be this old.
constexpr int64_t kMaxCountLagMs = 750;
constexpr size_t kMinBypassSampleCount = 10;
constexpr uint64_t kMinOverloadShedCount = 25;  // in one poll
constexpr double kMinFloodSynRate = 2000;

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

LossPattern classify_loss(const ProbeOutcome& sample, std::span<const ProbeOutcome> repeats) {
  if (!repeats.front().is_lost()) return LossPattern::kTransient;
  const bool is_persistent = std::ranges::all_of(repeats, [&](const ProbeOutcome& repeat) {
    return repeat.exchange.request.bypasses_filters ||
           (repeat.is_lost() &&
            (repeat.exchange.reply == ProbeReply::kNone) == (sample.exchange.reply == ProbeReply::kNone));
  });
  return is_persistent ? LossPattern::kPersistent : LossPattern::kIntermittent;
}

void record_connection(const ProbeOutcome& outcome, ProbeTarget& target, ProbedNode& server) {
  const ProbeExchange& exchange = outcome.exchange;
  const bool has_succeeded = outcome.result == ProbeResult::kSucceeded;
  OpenFailures& failures = target.failures;
  if (exchange.request.kind == ProbeKind::kControl) {
    target.control_ms = exchange.start_ms;
    if (!has_succeeded) server.control_failure_ms = exchange.start_ms;
    failures.opened_control_count = has_succeeded ? failures.opened_control_count + 1 : 0;
    failures.failed_control_count = has_succeeded ? 0 : failures.failed_control_count + 1;
  } else if (has_succeeded) {
    target.has_opened = true;
    failures = {};
  } else {
    if (failures.cookie_count == 0) failures = {.start_ms = exchange.start_ms};
    ++failures.cookie_count;
    if (failures.failed_control_count == 0) target.flow = exchange.request.flow;
  }
}

}  // namespace

std::optional<ProbeCredentials> select_probe_credentials(const FleetView& view) {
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
  if (!best_key) return std::nullopt;
  // The median, since this machine's clock need not be right.
  std::vector<int64_t> times_ms;
  for (const NodeStatus& status : view.statuses) {
    if (status.report.is_authenticated()) times_ms.push_back(status.report.keyring.unix_time_ms);
  }
  std::ranges::sort(times_ms);
  return ProbeCredentials{*best_key, times_ms[times_ms.size() / 2]};
}

ProbePlan ProbeMonitor::update(const FleetView& view, const RouteStates& routes,
                               const ProbeProgress& progress, int64_t now_ms) {
  history_.now_ms = now_ms;
  update_services(view);
  update_nodes(view, routes);
  std::erase_if(history_.outcomes, [&](const ProbeOutcome& outcome) {
    return outcome.exchange.start_ms < now_ms - kProbeHistoryMs;
  });
  std::erase_if(repeated_flows_,
                [&](const auto& entry) { return entry.second.start_ms < now_ms - kProbeHistoryMs; });

  const std::optional<ProbeCredentials> credentials = select_probe_credentials(view);
  const int64_t unix_time_ms = credentials ? credentials->unix_time_ms : 0;
  std::vector<ProbeOutcome> outcomes;
  for (ProbeOutcome& outcome : history_.tracker.update(
           view.statuses, view.monotonic_ms, now_ms,
           credentials ? credentials->key.fingerprint : Fingerprint{}, unix_time_ms, progress.exchanges)) {
    ++(outcome.result == ProbeResult::kSucceeded ? success_count_ : failure_count_);
    const auto service = std::ranges::find(history_.services, get_destination(outcome.exchange.request.flow),
                                           &ProbedService::endpoint);
    if (service == history_.services.end() || !record_outcome(view, outcome, *service)) continue;
    outcomes.push_back(outcome);
    history_.outcomes.push_back(outcome);
  }
  update_next_hops(view);
  diagnosis_ = diagnose_probes(view, history_, progress.error);
  diagnosis_.is_starting = progress.is_starting;
  if (!credentials) return {};

  ProbePlan plan{.key = derive_probe_key(credentials->key),
                 .clock_offset_ms = unix_time_ms - view.monotonic_ms,
                 .sample_rate = compute_sample_rate(view),
                 .requests = planner_.plan_probes(view, history_, outcomes),
                 .next_hops = next_hops_};
  const std::optional<Endpoint> suspect = select_suspect_service();
  for (const ProbedService& service : history_.services) {
    plan.services.push_back(service.endpoint);
    if (suspect) plan.services.push_back(*suspect);
  }
  plan_repeats(outcomes, plan.requests);
  return plan;
}

void ProbeMonitor::restart_coverage(int64_t now_ms) {
  coverage_start_ms_ = history_.now_ms = now_ms;
  restart_path();
  history_.outcomes.clear();
  history_.addresses.clear();
  for (ProbedNode& node : history_.nodes) {
    node = {.is_filter = node.is_filter, .is_in_path = node.is_in_path, .targets = node.targets};
    for (ProbeTarget& target : node.targets) target = {target.flow};
  }
  planner_ = {};
  first_delivery_ms_ = INT64_MAX;
}

void ProbeMonitor::restart_path() {
  history_.path_change_ms = history_.now_ms;
  next_hops_.clear();
  for (ProbedService& service : history_.services) service.bypass_count = 0;
  // The previous path may have lost them.
  for (ProbedNode& node : history_.nodes) {
    for (ProbeTarget& target : node.targets) target.failures.failed_control_count = 0;
  }
}

void ProbeMonitor::update_services(const FleetView& view) {
  std::vector<ProbedService> services;
  for (const std::string& text : select_probed_services(view)) {
    const Service service = parse_service(text);
    std::vector<uint16_t> ports;
    std::ranges::copy_if(probe_ports_, std::back_inserter(ports),
                         [&](uint16_t port) { return service.has_port(port); });
    const bool has_listener = !ports.empty() || service.first_port == service.last_port;
    if (ports.empty()) ports.push_back(service.first_port);
    for (const uint16_t port : ports) {
      const Endpoint endpoint{service.address, port};
      const auto known = std::ranges::find(history_.services, endpoint, &ProbedService::endpoint);
      ProbedService& entry =
          services.emplace_back(known != history_.services.end() ? *known : ProbedService{service, endpoint});
      entry.service = service;
      entry.has_listener = has_listener;
      entry.is_unknown_to_filters = std::ranges::none_of(view.statuses, [&](const NodeStatus& status) {
        return status.node.is_filter &&
               (!status.report.is_authenticated() || has_address(status.services, service.address));
      });
    }
  }
  if (services.empty()) return;
  const bool has_changed = !std::ranges::equal(services, history_.services, {}, &ProbedService::endpoint,
                                               &ProbedService::endpoint);
  history_.services = std::move(services);
  if (!has_changed) return;
  const auto is_removed = [&](const Flow& flow) {
    return std::ranges::count(history_.services, get_destination(flow), &ProbedService::endpoint) == 0;
  };
  std::erase_if(history_.outcomes,
                [&](const ProbeOutcome& outcome) { return is_removed(outcome.exchange.request.flow); });
  for (ProbedNode& node : history_.nodes)
    std::erase_if(node.targets, [&](const ProbeTarget& target) { return is_removed(target.flow); });
}

void ProbeMonitor::update_nodes(const FleetView& view, const RouteStates& routes) {
  history_.nodes.resize(view.statuses.size());
  for (size_t index = 0; index < view.statuses.size(); ++index) {
    const NodeStatus& status = view.statuses[index];
    ProbedNode& node = history_.nodes[index];
    node.is_filter = status.node.is_filter;
    if (!status.has_reply()) node.silence_ms = history_.now_ms;
    const Traffic<uint64_t> counts = view.traffic.get_counts(index);
    // A node names a flood only after a second or more.
    const bool has_flood_rate = view.rates[index] && view.rates[index]->syns >= kMinFloodSynRate;
    if (counts.shed_syns >= kMinOverloadShedCount || has_flood_rate || !status.floods.empty())
      node.load_ms = history_.now_ms;
    if (counts.queue_overflows > 0) node.overflow_ms = history_.now_ms;
    // One may be a probe's, whose record came with the previous poll.
    const bool is_probed = node.seen_ms > history_.now_ms - kRediscoveryDelayMs;
    if (counts.connections_opened > (is_probed ? 1 : 0)) node.player_connection_ms = history_.now_ms;
    update_players(status, node);
    const bool is_in_path = view.is_in_path(index, routes, node.is_in_path);
    if (std::exchange(node.is_in_path, is_in_path) == is_in_path) continue;
    restart_path();
    if (is_in_path) continue;
    std::erase_if(history_.outcomes, [&](const ProbeOutcome& outcome) {
      return outcome.filter_index == index || outcome.crossed_filter_index == index;
    });
  }
}

void ProbeMonitor::update_players(const NodeStatus& status, ProbedNode& server) const {
  if (!status.report.is_authenticated()) return;
  auto earlier = std::exchange(server.service_connections, status.service_connections);
  for (ProbeTarget& target : server.targets) {
    OpenFailures& failures = target.failures;
    if (failures.cookie_count == 0 || history_.now_ms - failures.start_ms < kMaxCountLagMs) continue;
    const auto later =
        status.service_connections.find(format_service(history_.get_service(target.get_endpoint()).service));
    if (later != status.service_connections.end() && earlier.contains(later->first))
      failures.has_players |= later->second > earlier[later->first];
  }
}

// Returns whether the outcome belongs in the history.
bool ProbeMonitor::record_outcome(const FleetView& view, ProbeOutcome& outcome, ProbedService& service) {
  const ProbeExchange& exchange = outcome.exchange;
  const std::vector<size_t> filters = history_.list_filters_in_path();
  std::vector<size_t> candidates;  // the filters that it may have crossed
  std::ranges::copy_if(filters, std::back_inserter(candidates), [&](size_t index) {
    return outcome.filter_index ? outcome.filter_index == index
                                : !history_.tracker.has_reported_since(index, exchange.start_ms);
  });
  const bool has_bypassed_filters = !filters.empty() && candidates.empty() && outcome.is_syn_at_server &&
                                    exchange.start_ms >= history_.path_change_ms &&
                                    !service.is_unknown_to_filters;
  if (exchange.request.bypasses_filters) {
    if (outcome.filter_index) service.control_route = ControlRoute::kCrossesFilter;
    if (has_bypassed_filters) service.control_route = ControlRoute::kBypassesFilters;
  } else {
    if (outcome.is_sample()) ++service.sample_count;
    service.has_reached_fleet |= outcome.filter_index || outcome.server_index;
    service.has_reply |= service.has_reached_fleet && exchange.reply != ProbeReply::kNone;
  }
  service.has_opened |= exchange.reply == ProbeReply::kConfirmed;
  if (exchange.start_ms < coverage_start_ms_) return false;
  if (exchange.request.purpose == ProbePurpose::kRepeat) {
    record_repeat(outcome);
    return false;
  }
  if (outcome.is_sample() && outcome.filter_index) service.bypass_count = 0;
  if (outcome.is_sample() && has_bypassed_filters) ++service.bypass_count;
  if (candidates.size() == 1 && (outcome.filter_index || !view.statuses[candidates[0]].has_reply()))
    outcome.crossed_filter_index = candidates[0];
  record_node_outcome(outcome, std::ranges::any_of(candidates, [&](size_t index) {
                        return view.health.filter_verdicts[index].compatibility != Compatibility::kCompatible;
                      }));
  return true;
}

void ProbeMonitor::record_node_outcome(const ProbeOutcome& outcome, bool may_have_invalid_cookie) {
  for (const std::optional<size_t> index : {outcome.filter_index, outcome.server_index}) {
    if (!index) continue;
    ProbedNode& node = history_.nodes[*index];
    node.seen_ms = std::max(node.seen_ms, outcome.exchange.start_ms);
    if (outcome.is_sample()) ++node.sample_count;
    const Address& address = outcome.exchange.request.flow.destination;
    if (node.is_filter && std::ranges::count(node.addresses, address) == 0) node.addresses.push_back(address);
  }
  if (!outcome.server_index || outcome.is_lost()) return;
  first_delivery_ms_ = std::min(first_delivery_ms_, outcome.exchange.start_ms);
  ProbedNode& server = history_.nodes[*outcome.server_index];
  const Flow& flow = outcome.exchange.request.flow;
  auto target = std::ranges::find(server.targets, get_destination(flow), &ProbeTarget::get_endpoint);
  if (target == server.targets.end()) target = server.targets.insert(target, {flow});
  if (outcome.is_sample()) {
    // If controls fail too, the cause may be the tuple: a lost RST leaves its connection open.
    if (target->failures.cookie_count == 0 || target->failures.failed_control_count > 0) target->flow = flow;
    std::vector<AddressSamples>& addresses = history_.addresses;
    auto samples = std::ranges::find(addresses, flow.destination, &AddressSamples::address);
    if (samples == addresses.end())
      samples = addresses.insert(samples, {flow.destination, std::vector<double>(history_.nodes.size())});
    ++samples->counts[*outcome.server_index];
    ++samples->total;
  } else if (outcome.result == ProbeResult::kSucceeded ||
             (!may_have_invalid_cookie && outcome.exchange.start_ms >= history_.path_change_ms)) {
    record_connection(outcome, *target, server);
  }
}

void ProbeMonitor::record_repeat(const ProbeOutcome& outcome) {
  const uint64_t id = outcome.exchange.request.repeated_id;
  const auto entry = repeated_flows_.find(id);
  if (entry == repeated_flows_.end()) return record_idle_control(outcome);
  std::vector<ProbeOutcome>& repeats = entry->second.outcomes;
  repeats.push_back(outcome);
  if (repeats.size() < std::size(kIsControlRepeat)) return;
  std::ranges::sort(repeats, {}, [](const ProbeOutcome& repeat) { return repeat.exchange.request.delay_ms; });
  for (ProbeOutcome& sample : std::views::reverse(history_.outcomes)) {
    if (sample.exchange.id != id) continue;
    sample.pattern = classify_loss(sample, repeats);
    int arrival_count = 0;
    for (const ProbeOutcome& repeat : repeats) {
      if (!repeat.exchange.request.bypasses_filters || repeat.exchange.reply == ProbeReply::kNone) continue;
      if (!repeat.is_lost()) ++arrival_count;
      // A server that is not asked, or whose daemon is down, discards a sample's completion unreported.
      if (!repeat.server_index && sample.exchange.reply == ProbeReply::kSynAck)
        sample.result = ProbeResult::kSucceeded;
    }
    sample.controls = static_cast<ControlResult>(arrival_count);
    break;
  }
  repeated_flows_.erase(entry);
}

void ProbeMonitor::record_idle_control(const ProbeOutcome& control) {
  ++history_.idle_control_count;
  const auto samples = std::views::reverse(history_.outcomes);
  const auto sample = std::ranges::find(samples, control.exchange.request.repeated_id,
                                        [](const ProbeOutcome& outcome) { return outcome.exchange.id; });
  // A NAT may give the two different ports.
  if (sample == samples.end() || !sample->server_index || control.filter_index || sample->is_translated)
    return;
  std::deque<ControlServer>& servers = history_.control_servers;
  servers.push_back(!control.server_index                          ? ControlServer::kNone
                    : control.server_index == sample->server_index ? ControlServer::kSame
                                                                   : ControlServer::kOther);
  if (servers.size() > kComparedControlCount) servers.pop_front();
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

// A loss is a filter's if it follows the flow, which overload and noise do not, and spares the flow's
// controls.
void ProbeMonitor::plan_repeats(std::span<const ProbeOutcome> outcomes, std::vector<ProbeRequest>& requests) {
  std::map<std::optional<size_t>, size_t> flow_counts;  // by filter
  size_t control_count = 0;
  for (const ProbeOutcome& outcome : outcomes) {
    if (!outcome.is_sample()) continue;
    const ProbeRequest& sample = outcome.exchange.request;
    // These show whether the router has the controls' rule and keeps flows, before a verdict depends on it.
    const bool is_selected = history_.idle_control_count < kComparedControlCount ||
                             sample.flow.source_port % kSamplesPerIdleControl == 0;
    if (is_selected && outcome.filter_index && !outcome.is_lost() &&
        ++control_count <= kMaxIdleControlsPerPoll)
      requests.push_back(
          {ProbeKind::kServerPath, ProbePurpose::kRepeat, sample.flow, outcome.exchange.id, 0, true});
    if (!outcome.is_lost() || ++flow_counts[outcome.filter_index] > kMaxRepeatedFlowsPerPoll) continue;
    repeated_flows_[outcome.exchange.id] = {history_.now_ms};
    // A full queue loses packets in bursts, so the flows must not repeat in step.
    for (int64_t delay_ms = sample.flow.source_port % kMaxRepeatOffsetMs;
         const bool is_control : kIsControlRepeat) {
      requests.push_back({is_control ? ProbeKind::kServerPath : sample.kind, ProbePurpose::kRepeat,
                          sample.flow, outcome.exchange.id, delay_ms, is_control});
      delay_ms += kRepeatSpacingMs;
    }
  }
}

// It gets half of the samples, because its own share would take too long to show a fault.
std::optional<Endpoint> ProbeMonitor::select_suspect_service() const {
  if (history_.services.size() <= 2) return std::nullopt;
  for (const ProbeOutcome& outcome : std::views::reverse(history_.outcomes)) {
    if (outcome.exchange.start_ms < history_.now_ms - kRediscoveryDelayMs) break;
    if (outcome.is_lost_by_filter()) return get_destination(outcome.exchange.request.flow);
  }
  for (const ProbedNode& node : history_.nodes) {
    for (const ProbeTarget& target : node.targets) {
      if (target.failures.cookie_count > 0 && target.failures.opened_control_count > 0)
        return target.get_endpoint();
    }
  }
  return std::nullopt;
}

double ProbeMonitor::compute_sample_rate(const FleetView& view) const {
  double server_count = 0;
  // A filter's fault is found sooner with more samples. Noise does not count, once repeats have shown it.
  const bool has_losses = std::ranges::count_if(history_.outcomes, [&](const ProbeOutcome& outcome) {
                            return outcome.is_sample() && outcome.is_lost() &&
                                   outcome.pattern != LossPattern::kTransient &&
                                   outcome.exchange.start_ms > history_.now_ms - kRediscoveryDelayMs;
                          }) >= kMinRediscoveryLossCount;
  bool needs_discovery = rate_ == ProbeRate::kBrief;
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
