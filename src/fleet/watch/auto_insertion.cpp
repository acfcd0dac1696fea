#include "fleet/watch/auto_insertion.hpp"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "node/flood_detector.hpp"

namespace syntick {
namespace {

// Allows for retransmissions, and for the nodes' replies being read at different times.
constexpr double kMaxSynsPerConnection = 1.5;
// One poll at this rate is enough. A lower one needs two, so that a scanner's burst is no flood.
constexpr double kCertainFloodRate = 10 * FloodDetector::kStartRate;
// Floods that follow each other within this many quiet times are pulses of one attack.
constexpr int64_t kMaxPulseGapFactor = 8;

// The SYNs per second that open no connection. One that crosses a filter and a server counts once.
double compute_excess_syn_rate(const FleetView& view) {
  double syn_rates[2]{};  // of the servers, of the filters
  double connection_rate = 0;
  for (size_t index = 0; index < view.statuses.size(); ++index) {
    if (!view.traffic.counts[index] || !view.rates[index]) continue;
    syn_rates[view.statuses[index].node.is_filter ? 1 : 0] += view.rates[index]->syns;
    connection_rate += view.rates[index]->connections_opened;
  }
  return std::ranges::max(syn_rates) - kMaxSynsPerConnection * connection_rate;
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
  if (facts.phase == FloodPhase::kFlood && is_available && facts.is_fit) return PathAction::kInsert;
  return facts.phase == FloodPhase::kQuiet && facts.state == RouteState::kInPath ? PathAction::kRemove
                                                                                 : PathAction::kNone;
}

// Returns the evidence, or an empty string.
std::string FloodTimer::find_flood(const FleetView& view, bool has_named_flood) {
  const double rate = compute_excess_syn_rate(view);
  const double previous_rate = std::exchange(excess_rate_, rate);
  if (rate >= kCertainFloodRate || std::min(rate, previous_rate) >= FloodDetector::kStartRate)
    return fmt::format("{:.0f} SYNs/s open no connection", rate);
  if (has_named_flood) return "the nodes report a flood";
  // The heaviest floods leave the servers no time to report them.
  return do_most_servers_time_out(view) ? "most servers have stopped replying" : "";
}

FloodPhase FloodTimer::update(const FleetView& view, const RouteStates& routes, bool has_named_flood) {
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
  std::string reason = find_flood(view, has_named_flood);
  if (reason.empty()) return now_ms - hold_start_ms_ >= quiet_ms_ ? FloodPhase::kQuiet : FloodPhase::kHold;
  flood_reason_ = std::move(reason);
  hold_start_ms_ = now_ms;
  const int64_t gap_ms = now_ms - std::exchange(flood_ms_, now_ms);
  quiet_ms_ = gap_ms > kMaxPulseGapFactor * min_quiet_ms_ ? min_quiet_ms_ : std::max(quiet_ms_, 2 * gap_ms);
  return FloodPhase::kFlood;
}

}  // namespace syntick
