// What `syntick status` says in words: where the filters are, and whether players get in. Pure.
#pragma once

#include "fleet/view.hpp"

namespace syntick {

struct PlayerAccess {
  enum class State : uint8_t {
    kIdle,         // no handshake is attempted, or too few nodes replied
    kUnconfirmed,  // SYNs arrive, which may all be forged, and no connection opens
    kConnecting,
    kFailing,  // handshakes complete and do not become connections, on one node or all
  };

  State state = State::kIdle;
  double connection_rate = 0;
  std::vector<NodeProblem> problems{};  // for kFailing
};

std::string_view get_name(PlayerAccess::State state);

PlayerAccess assess_player_access(const FleetView& view, const RouteStates& routes);

// The state in `routes`, corrected by the traffic unless the router itself reported it.
RouteState infer_route_state(const FleetView& view, size_t index, const RouteStates& routes,
                             bool is_from_router);

}  // namespace syntick
