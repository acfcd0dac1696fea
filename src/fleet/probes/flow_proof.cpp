#include "fleet/probes/flow_proof.hpp"

#include <fstream>
#include <ranges>

#include <fmt/format.h>

#include "base/route.hpp"
#include "base/services.hpp"
#include "fleet/nodes/status_client.hpp"
#include "packet/write.hpp"

namespace syntick {
namespace {

// A hash of the ingress port moves at least half of the flows, so it passes at most once in 16 million times.
constexpr size_t kFlowCount = 32;
constexpr size_t kMinUnmovedCount = 24;
// Fewer may be the router's own change of its servers, between a flow's two probes.
constexpr size_t kMinMovedCount = 3;

// An address family has no sessions to lose while the router has no route for it.
bool is_family_in_use(const FleetView& view, const ProbeHistory& history, bool is_ipv4) {
  return std::ranges::any_of(history.services, [&](const ProbedService& service) {
    const auto has_connections = [name = format_service(service.service)](const NodeStatus& status) {
      return status.service_connections.contains(name) && status.service_connections.at(name) > 0;
    };
    return service.endpoint.address.is_ipv4() == is_ipv4 &&
           (service.has_reached_fleet || std::ranges::any_of(view.statuses, has_connections));
  });
}

// Linux's policy 1 reuses a hash that came with the packet, which no probe from the router itself has.
bool is_router_with_packet_hash(const Address& service) {
  int policy = 0;
  std::ifstream(fmt::format("/proc/sys/net/ipv{}/fib_multipath_hash_policy", service.is_ipv4() ? 4 : 6)) >>
      policy;
  if (policy != 1) return false;
  NetlinkSocket socket(NETLINK_ROUTE);
  return look_up_route(socket, {service}).prefix_length == (service.is_ipv4() ? 32 : 128);
}

}  // namespace

bool is_flow_proof_needed(const FleetView& view, size_t excluded_server_count) {
  size_t server_count = 0;
  size_t min_peer_count = SIZE_MAX;
  for (const NodeStatus& status : view.statuses) {
    if (status.node.is_filter || status.is_withdrawn()) continue;
    ++server_count;
    min_peer_count = std::min(min_peer_count, status.current_peer_count);
  }
  return server_count + excluded_server_count > 1 && min_peer_count < std::max<size_t>(server_count, 2) - 1;
}

std::string relay_probe_syns(const InventoryNode& filter, std::span<const Segment> syns) {
  if (is_router_with_packet_hash(syns.front().flow.destination))
    return "this router's fib_multipath_hash_policy is 1, whose hash differs after a filter; set policy 3";
  std::vector<std::vector<uint8_t>> packets;
  for (const Segment& syn : syns) {
    std::vector<uint8_t>& packet = packets.emplace_back(kMaxHeadersSize);
    packet.resize(write_probe_segment(syn, packet.data()));
  }
  const std::string error = relay_probes(filter, packets, kProbePollTimeoutMs);
  if (error.empty()) return "";
  return fmt::format(
      "it relays no probe ({}); it needs syntick 0.4.0, and a route to the service through its interface",
      error);
}

FlowProof::FlowProof(std::span<const size_t> filter_indexes, Relay relay, int64_t start_ms)
    : relay_(std::move(relay)), start_ms_(start_ms) {
  for (const size_t index : filter_indexes) {
    for (const bool is_ipv4 : {true, false}) comparisons_.push_back({index, is_ipv4});
  }
}

std::optional<std::vector<NodeProblem>> FlowProof::update(const FleetView& view,
                                                          const ProbeMonitor& monitor) {
  const ProbeHistory& history = monitor.get_history();
  const size_t old_step_count = count_steps();
  add_flows(history);
  read_records(view);
  const bool is_starting = history.outcomes.empty() && monitor.get_diagnosis().path_problems.empty() &&
                           view.monotonic_ms - start_ms_ < kMaxProbeStartMs;
  if (is_starting || count_steps() > old_step_count) progress_ms_ = view.monotonic_ms;
  // Otherwise a flow that arrives nowhere may have moved to a server that does not report.
  const bool do_all_report =
      history.excluded_server_count == 0 && history.tracker.have_all_reported_since(history.now_ms);
  std::map<size_t, std::string> failures;  // by filter index
  std::map<size_t, std::string> gaps;
  for (size_t index = 0; index < comparisons_.size(); ++index) {
    const Comparison& comparison = comparisons_[index];
    if (!is_family_in_use(view, history, comparison.is_ipv4) && !flows_[!comparison.is_ipv4].empty())
      continue;
    const auto moved_count =
        static_cast<size_t>(std::ranges::count(comparison.is_moved | std::views::values, true));
    const size_t unmoved_count = comparison.is_moved.size() - moved_count;
    if (moved_count >= kMinMovedCount) {
      failures.emplace(
          comparison.filter_index,
          fmt::format("the router sends {} of {} flows to another server when they come from this filter",
                      moved_count, comparison.is_moved.size()));
    } else if (unmoved_count <
               (do_all_report && moved_count == 0 ? kMinUnmovedCount : kFlowCount + 1 - kMinMovedCount)) {
      relay_syns(view, index);
      gaps.emplace(comparison.filter_index, "cannot prove that flows keep their servers: " +
                                                describe_gap(comparison, monitor.get_diagnosis()));
    }
  }
  std::erase_if(gaps, [&](const auto& entry) { return failures.contains(entry.first); });
  if (!gaps.empty() && view.monotonic_ms - progress_ms_ < kProbeCoverageTimeoutMs) return std::nullopt;
  std::vector<NodeProblem> problems;
  failures.merge(gaps);
  for (auto& [index, reason] : failures)
    problems.push_back({view.statuses[index].node.name, std::move(reason)});
  return problems;
}

size_t FlowProof::count_steps() const {
  size_t count = flows_[0].size() + flows_[1].size();
  for (const Comparison& comparison : comparisons_) count += comparison.is_moved.size();
  return count;
}

void FlowProof::add_flows(const ProbeHistory& history) {
  for (const ProbeOutcome& outcome : history.outcomes) {
    if (!outcome.is_sample() || !outcome.server_index || outcome.exchange.start_ms < min_probe_ms_) continue;
    has_nat_ |= outcome.is_translated;
    const Flow& flow = outcome.exchange.request.flow;
    std::vector<KnownFlow>& flows = flows_[flow.is_ipv4()];
    if (!outcome.is_translated && flows.size() < kFlowCount &&
        std::ranges::count(flows, flow, &KnownFlow::flow) == 0)
      flows.push_back({flow, *outcome.server_index});
  }
}

void FlowProof::read_records(const FleetView& view) {
  for (size_t index = 0; index < view.statuses.size(); ++index) {
    const NodeStatus& status = view.statuses[index];
    if (status.node.is_filter || !status.probes || !status.report.is_authenticated()) continue;
    for (const ProbeRecord record : status.probes->records) {
      const auto entry = relayed_syns_.find(record.get_id());
      if (entry == relayed_syns_.end()) continue;
      Comparison& comparison = comparisons_[entry->second.comparison_index];
      const auto& [flow, server_index] = flows_[comparison.is_ipv4][entry->second.flow_index];
      if (record.has_source(flow)) comparison.is_moved[entry->second.flow_index] |= index != server_index;
    }
  }
}

// Repeats those that have not arrived, because a flood may be overloading the servers.
void FlowProof::relay_syns(const FleetView& view, size_t comparison_index) {
  const std::optional<ProbeCredentials> credentials = select_probe_credentials(view);
  if (!credentials) return;
  Comparison& comparison = comparisons_[comparison_index];
  const std::vector<KnownFlow>& flows = flows_[comparison.is_ipv4];
  const SipKey key = derive_probe_key(credentials->key);
  uint32_t stamp = make_probe_stamp(credentials->unix_time_ms, 0);
  std::vector<Segment> syns;
  for (size_t index = 0; index < flows.size(); ++index) {
    if (comparison.is_moved.contains(index)) continue;
    while (!relayed_syns_
                .emplace(ProbeRecord::make_id(stamp, ProbeKind::kServerPath),
                         RelayedSyn{comparison_index, index})
                .second)
      ++stamp;
    syns.push_back(make_probe_syn(key, stamp, ProbeKind::kServerPath, flows[index].flow));
  }
  if (!syns.empty()) comparison.relay_error = relay_(view.statuses[comparison.filter_index].node, syns);
}

std::string FlowProof::describe_gap(const Comparison& comparison, const ProbeDiagnosis& probes) const {
  const char* family = comparison.is_ipv4 ? "IPv4" : "IPv6";
  const size_t flow_count = flows_[comparison.is_ipv4].size();
  if (!comparison.relay_error.empty()) return comparison.relay_error;
  if (flow_count == kFlowCount) {
    return fmt::format(
        "what it forwards does not reach the servers ({} of {} {} probes); check the router, and its own "
        "route to the service",
        flow_count - comparison.is_moved.size(), flow_count, family);
  }
  if (has_nat_) return "this machine's probes cross a NAT; run `insert` on the router, or behind no NAT";
  return probes.path_problems.empty()
             ? fmt::format("too few {} probes reach a server; {}", family, kProbePathAdvice)
             : probes.path_problems.front();
}

}  // namespace syntick
