// The output of `syntick status`, as text or JSON.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "fleet/probes/summary.hpp"

namespace syntick {

struct StatusReport {
  FleetView view;
  RouteStates routes;  // of every filter
  PlayerAccess players;
  std::string probe_gaps;  // why the probes do not prove that players get in

  bool is_healthy() const { return view.health.get_problems(Severity::kPromiseAtRisk).empty(); }
  bool is_verified() const { return is_healthy() && probe_gaps.empty(); }
};

nlohmann::json build_status_json(const StatusReport& report);
std::string format_status(const StatusReport& report);

}  // namespace syntick
