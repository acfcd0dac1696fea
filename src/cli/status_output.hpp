// The output of `syntick status`, as text or JSON.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "fleet/summary.hpp"

namespace syntick {

struct StatusReport {
  FleetView view;
  RouteStates routes;  // of every filter
  PlayerAccess players;

  bool is_healthy() const { return view.health.get_problems(Severity::kPromiseAtRisk).empty(); }
};

nlohmann::json build_status_json(const StatusReport& report);
std::string format_status(const StatusReport& report);

}  // namespace syntick
