// What `syntick status` says in words: where the filters are, and whether players get in. Pure.
#pragma once

#include "fleet/probes/probe_diagnosis.hpp"

namespace syntick {

struct PlayerAccess {
  enum class State : uint8_t {
    kIdle,         // no probe opens a connection, and nobody else tries to
    kUnconfirmed,  // SYNs arrive, which may all be forged, and no connection opens, not even a probe's
    kConnecting,
    kFailing,  // probes fail, at one node or all
  };

  State state = State::kIdle;
  double connection_rate = 0;
  bool has_open_path = false;           // some players or probes get in
  std::vector<NodeProblem> problems{};  // for kUnconfirmed and kFailing
};

std::string_view get_name(PlayerAccess::State state);

PlayerAccess assess_player_access(const TrafficSample& traffic, const ProbeDiagnosis& probes);

// The state in `routes`, corrected by the traffic unless the router itself reported it.
RouteState infer_route_state(const FleetView& view, size_t index, const RouteStates& routes,
                             bool is_from_router);

}  // namespace syntick
