#include "fleet/watch/auto_insertion.hpp"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "node/flood_detector.hpp"

namespace syntick {
namespace {

// Allows for retransmissions, and for the nodes' replies being read at different times.
constexpr double kSlackFactor = 1.5;
// One poll at this rate is enough. A lower one needs two, so that a scanner's burst is no flood.
constexpr double kCertainFloodRate = 10 * FloodDetector::kStartRate;
// Floods that follow each other within this many quiet times are pulses of one attack.
constexpr int64_t kMaxPulseGapFactor = 8;
constexpr auto kSynIndex = static_cast<uint32_t>(TrafficKind::kSyn);

// The packets per second that no connection explains. One that crosses a filter and a server counts once.
double compute_excess_rate(const FleetView& view, uint32_t kind) {
  double packet_rates[2]{};  // of the servers, of the filters
  double connection_rate = 0;
  for (size_t index = 0; index < view.statuses.size(); ++index) {
    if (!view.traffic.counts[index] || !view.rates[index]) continue;
    const Traffic<double>& rates = *view.rates[index];
    packet_rates[view.statuses[index].node.is_filter ? 1 : 0] +=
        std::max(rates.kinds[kind], kind == kSynIndex ? rates.syns : 0);
    connection_rate += rates.connections_opened;
  }
  return std::ranges::max(packet_rates) -
         kSlackFactor * FloodDetector::kPacketsPerHandshake[kind] * connection_rate;
}

// Such packets may be of no kind that a node names, or too few of each.
bool do_filters_drop_flood(const FleetView& view) {
  double drop_rate = 0;
  for (size_t index = 0; index < view.statuses.size(); ++index) {
    if (view.statuses[index].node.is_filter && view.traffic.counts[index] && view.rates[index])
      drop_rate += view.rates[index]->drops;
  }
  return drop_rate >= FloodDetector::kStartRate / 2;
}

// A filter that passes a flood only adds a bottleneck to it: the servers together drop far more packets than
// one filter forwards.
bool can_reduce_flood(const NodeStatus& filter, TrafficKind kind) {
  if (kind == TrafficKind::kAck || kind == TrafficKind::kRst) return filter.can_screen;
  return kind != TrafficKind::kOtherPort || filter.limits_other_ports;
}

bool do_most_servers_time_out(const FleetView& view) {
  int64_t balance = 0;
  for (const NodeStatus& status : view.statuses) {
    if (!status.node.is_filter && !status.is_withdrawn())
      balance += !status.has_reply() && !status.is_connection_refused ? 1 : -1;
  }
  return balance > 0;
}

}  // namespace

PathAction decide_path_action(const PathFacts& facts) {
  if (!facts.keeps_flows) return PathAction::kNone;
  const bool is_available = facts.state == RouteState::kEjected || facts.state == RouteState::kAbsent;
  if (facts.phase == FloodPhase::kFlood && is_available && facts.is_fit && facts.reduces_flood)
    return PathAction::kInsert;
  return facts.phase == FloodPhase::kQuiet && facts.state == RouteState::kInPath ? PathAction::kRemove
                                                                                 : PathAction::kNone;
}

void FloodTimer::find_floods(const FleetView& view, std::span<const Flood> named_floods) {
  constexpr const char* kPacketNames[kFloodKindCount] = {"SYNs", "ACKs", "RSTs", "SYN-ACKs",
                                                         "SYNs to other ports"};
  evidence_ = {};
  // The heaviest floods leave the servers no time to report them, and any filter may help against those.
  if (do_most_servers_time_out(view)) evidence_[kSynIndex] = "most servers have stopped replying";
  for (const Flood& flood : named_floods)
    evidence_[static_cast<size_t>(flood.kind)] = "the nodes report: " + describe_flood(flood);
  for (uint32_t kind = 0; kind < kFloodKindCount; ++kind) {
    const double rate = compute_excess_rate(view, kind);
    const double previous_rate = std::exchange(excess_rates_[kind], rate);
    if (rate >= kCertainFloodRate || std::min(rate, previous_rate) >= FloodDetector::kStartRate)
      evidence_[kind] = fmt::format("{:.0f} {} per second belong to no connection", rate, kPacketNames[kind]);
  }
}

std::string FloodTimer::find_insertion_reason(const NodeStatus& filter) const {
  for (uint32_t kind = 0; kind < kFloodKindCount; ++kind) {
    if (!evidence_[kind].empty() && can_reduce_flood(filter, static_cast<TrafficKind>(kind)))
      return evidence_[kind];
  }
  return "";
}

FloodPhase FloodTimer::update(const FleetView& view, const RouteStates& routes,
                              std::span<const Flood> named_floods) {
  const int64_t now_ms = view.monotonic_ms;
  if (hold_start_ms_ == kNeverMs || is_cut_off(view.statuses)) hold_start_ms_ = now_ms;
  // A filter that has just entered the path has a reason to be there, and a silent one may be absorbing a
  // flood.
  for (const NodeStatus& status : view.statuses) {
    if (get_route_state(routes, status.node.name) != RouteState::kInPath) continue;
    if (get_route_state(routes_, status.node.name) != RouteState::kInPath ||
        !status.report.is_authenticated())
      hold_start_ms_ = now_ms;
  }
  routes_ = routes;
  find_floods(view, named_floods);
  if (std::ranges::all_of(evidence_, &std::string::empty) && !do_filters_drop_flood(view))
    return now_ms - hold_start_ms_ >= quiet_ms_ ? FloodPhase::kQuiet : FloodPhase::kHold;
  hold_start_ms_ = now_ms;
  const int64_t gap_ms = now_ms - std::exchange(flood_ms_, now_ms);
  quiet_ms_ = gap_ms > kMaxPulseGapFactor * min_quiet_ms_ ? min_quiet_ms_ : std::max(quiet_ms_, 2 * gap_ms);
  return FloodPhase::kFlood;
}

}  // namespace syntick
