#include "fleet/probes/summary.hpp"

namespace syntick {

std::string_view get_name(PlayerAccess::State state) {
  constexpr std::string_view kNames[] = {"idle", "unconfirmed", "connecting", "failing"};
  return kNames[static_cast<size_t>(state)];
}

PlayerAccess assess_player_access(const TrafficSample& traffic, const ProbeDiagnosis& probes) {
  constexpr uint64_t kMinAttemptCount = 10;  // fewer may be a scanner's
  PlayerAccess access{.connection_rate = static_cast<double>(traffic.count_connections()) * 1000 /
                                         static_cast<double>(std::max<int64_t>(traffic.duration_ms, 1)),
                      .has_open_path = traffic.count_connections() > 0 ||
                                       (probes.has_opened_connection && probes.is_path_usable),
                      .problems = probes.list_failures()};
  if (!access.problems.empty()) {
    access.state = PlayerAccess::State::kFailing;
  } else if (access.has_open_path) {
    access.state = PlayerAccess::State::kConnecting;
  } else if (traffic.count_flows() >= kMinAttemptCount) {
    access.state = PlayerAccess::State::kUnconfirmed;
    access.problems.push_back({"fleet", "SYNs arrive, but no server opens a connection"});
  }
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
