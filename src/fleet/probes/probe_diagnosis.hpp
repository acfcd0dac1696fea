// What the recent probes say about the fleet. Pure.
#pragma once

#include "fleet/probes/probe_history.hpp"

namespace syntick {

// Ends every message about probes that cannot take the players' path.
inline constexpr std::string_view kProbePathAdvice =
    "give this machine a player's route to the service, or set probe_interface or probe_namespace in the "
    "inventory";

struct ProbeDiagnosis {
  std::vector<NodeProblem> faulty_filters;
  std::vector<NodeProblem> cookie_refusing_servers;  // they open connections only without a cookie
  std::vector<NodeProblem> failing_servers;          // they open none
  std::vector<NodeProblem> idle_servers;             // the router sends them next to nothing
  std::string unattributed_loss;                     // players fail, and no node is known to be the cause
  std::vector<std::string> path_problems;            // why probes do not take the players' path
  std::vector<std::string> uncovered_names;          // the nodes through which too few probes have succeeded
  std::vector<std::string> bypassed_filter_names;
  std::string control_problem;  // why losses at a filter cannot be told from those behind it
  std::vector<std::string>
      unverified_services;  // no probe has opened a connection, or the latest crossed no filter
  std::optional<std::string> unprobed_service{};  // that a server has ahead of the filters
  size_t awaited_node_count = 0;             // the nodes and services about which more probes would tell more
  bool is_path_usable = false;               // for at least one service
  bool are_silent_servers_unrouted = false;  // the servers that reply receive all probes
  bool do_filters_move_flows = false;
  bool has_opened_connection = false;
  bool has_unexplained_failures = false;  // more probes may find a fault
  bool is_starting = false;               // so this time counts against no timeout

  std::vector<NodeProblem> list_failures() const;
  // Why the probes do not prove that players get in through every node. Empty if they do.
  std::string describe_gaps() const;
  // Whether more probes would add nothing.
  bool is_conclusive() const;
};

// `send_error` is why some or all probes cannot be sent.
ProbeDiagnosis diagnose_probes(const FleetView& view, const ProbeHistory& history,
                               const std::string& send_error);

}  // namespace syntick
