// Judges a fleet from its nodes' statuses, for every fleet command. Pure.
#pragma once

#include "fleet/rotation/compatibility.hpp"
#include "fleet/routes/route_state.hpp"

namespace syntick {

enum class Severity : uint8_t {
  kWarning,
  kPromiseAtRisk,  // but inserting a filter does not make it worse
  kPlayersAtRisk,  // the node may refuse other nodes' cookies, or issue ones that they refuse
};

struct Finding {
  NodeProblem problem;
  Severity severity;
};

struct FleetHealth {
  std::vector<Finding> findings;
  // The share of new connections that cross a kPlayersAtRisk node, if the router spreads them evenly.
  double share_at_risk = 0;
  // Of the authenticated nodes; indexed like the statuses. The margin is how far a node's clock can move
  // before it differs from another's by more than max_clock_skew_s.
  std::vector<std::optional<int64_t>> clock_margins_ms;
  std::vector<FilterVerdict> filter_verdicts;  // indexed like the statuses; kUnknown for a server

  std::vector<NodeProblem> get_problems(Severity min_severity) const;
  std::vector<NodeProblem> get_warnings() const;
};

// A filter counts as in the path unless `routes` says otherwise.
FleetHealth assess_fleet(const Keyring& master, std::span<const NodeStatus> statuses,
                         const RouteStates& routes = {});

// Never kPlayersAtRisk: inserting a filter is the remedy for a server that sheds.
std::optional<Finding> assess_shedding(const InventoryNode& node, const Traffic<double>& rates);

}  // namespace syntick
