#include "fleet/summary.hpp"

#include <fmt/core.h>

#include "fleet/data_path.hpp"

namespace syntick {

std::string_view get_name(PlayerAccess::State state) {
  constexpr std::string_view kNames[] = {"idle", "unconfirmed", "connecting", "failing"};
  return kNames[static_cast<size_t>(state)];
}

PlayerAccess assess_player_access(const FleetView& view, const RouteStates& routes) {
  PlayerAccess access;
  std::vector<size_t> filter_indexes;
  bool has_attempts = false;
  for (size_t index = 0; index < view.statuses.size(); ++index) {
    const Traffic<uint64_t> counts = view.traffic.get_counts(index);
    has_attempts |= counts.syns + counts.completions > 0;
    if (view.statuses[index].node.is_filter) {
      if (view.traffic.counts[index] && (counts.service_packets > 0 || view.is_in_path(index, routes)))
        filter_indexes.push_back(index);
    } else if (counts.connections_opened == 0 && counts.completions >= kMinHandshakeCount) {
      access.problems.push_back(
          {view.statuses[index].node.name, "validates cookies, but opens no connection"});
    }
  }
  const TrafficSample no_baseline;
  const DataPath path(view, filter_indexes, no_baseline, view.traffic, SuccessCriterion::kOpened);
  if (access.problems.empty()) access.problems = path.find_faults();
  access.connection_rate = path.get_connection_rate();
  access.state = !access.problems.empty()     ? PlayerAccess::State::kFailing
                 : access.connection_rate > 0 ? PlayerAccess::State::kConnecting
                 : has_attempts               ? PlayerAccess::State::kUnconfirmed
                                              : PlayerAccess::State::kIdle;
  return access;
}

RouteState infer_route_state(const FleetView& view, size_t index, const RouteStates& routes,
                             bool is_from_router) {
  const RouteState state = get_route_state(routes, view.statuses[index].node.name);
  if (is_from_router || !view.traffic.counts[index]) return state;
  if (view.traffic.counts[index]->service_packets > 0) return RouteState::kInPath;
  const bool may_be_in_path = state == RouteState::kInPath || state == RouteState::kUnknown;
  return may_be_in_path && view.is_enough_for_each_filter(view.traffic.count_flows()) ? RouteState::kAbsent
                                                                                      : state;
}

}  // namespace syntick
