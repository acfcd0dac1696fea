// Selects the probes that open a connection, of which applications should see few. Pure.
#pragma once

#include "fleet/probes/probe_history.hpp"

namespace syntick {

class ConnectionProbePlanner {
 public:
  // `new_outcomes` are those that `history` got since the last call.
  std::vector<ProbeRequest> plan_probes(const FleetView& view, const ProbeHistory& history,
                                        std::span<const ProbeOutcome> new_outcomes);

 private:
  struct NodeSchedule {
    int64_t probe_ms = kNeverMs;
    int64_t burst_ms = kNeverMs;
    size_t round_count = 0;
  };

  void plan_server_probes(const ProbeHistory& history, size_t index, bool is_retry);
  void add_connection(const Flow& flow);

  std::vector<NodeSchedule> schedules_;  // indexed like the statuses
  std::vector<ProbeRequest> requests_;
};

}  // namespace syntick
