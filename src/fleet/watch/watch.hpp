// The decisions of `syntick watch`. Has no clock, socket or process, so that a simulation can drive it.
#pragma once

#include "fleet/probes/probe_diagnosis.hpp"
#include "fleet/status/floods.hpp"
#include "fleet/watch/auto_insertion.hpp"
#include "fleet/watch/flow_safety.hpp"

namespace syntick {

// Nodes reread their sources once a second, so they disagree for that long in any emergency rotation.
inline constexpr int64_t kKeyringPropagationMs = 1200;

// Concerns filters only. A request repeats at each update until `routes` shows its effect.
struct WatchDecisions {
  std::vector<NodeProblem> ejections{};
  std::vector<std::string> restorations{};
  // Those of `auto_insert`. They use the same two commands, which leave the operator's removal in force.
  std::vector<NodeProblem> insertions{};
  std::vector<NodeProblem> removals{};
  std::vector<std::string> idle_names{};  // of the ejected filters that only wait for a flood
  std::vector<Flood> flood_events{};
  bool is_cut_off = false;
};

class Watch {
 public:
  // Call after each poll, with the same nodes in the same order and the latest known `routes`.
  WatchDecisions update(const FleetView& view, const RouteStates& routes, const ProbeDiagnosis& probes,
                        const FlowVerdicts& flows = {});
  // Call when the list of nodes may have changed. The current floods are kept.
  void reset_nodes() { records_.clear(); }
  // Whether `routes` come from the router, and not from a record of the commands that were run.
  void set_has_router_state(bool has_router_state) { has_router_state_ = has_router_state; }
  // The operator's latest commands. An inserted filter whose route is absent at first has rebooted
  // unobserved.
  void set_recorded_routes(RouteStates routes) { recorded_routes_ = std::move(routes); }
  // Turns `auto_insert` on, or off if `quiet_ms` is empty.
  void set_auto_insertion(std::optional<int64_t> quiet_ms);
  std::vector<Flood> list_floods() const { return flood_tracker_.list_floods(); }

 private:
  struct FilterRecord {
    Compatibility compatibility = Compatibility::kUnknown;
    int64_t compatibility_start_ms = 0;
    int64_t incompatible_ms = kNeverMs;  // the last poll at which it was
    int64_t compatible_ms = kNeverMs;    // the same
    int64_t refused_ms = kNeverMs;       // the same for most servers' refusing cookies
    int64_t probe_fault_ms = kNeverMs;   // the same for its being blamed by probes
    bool is_in_path = false;
    RouteState state = RouteState::kUnknown;
    uint64_t bypass_flow_count = 0;  // of the other nodes, since the filter's last packet
    int64_t route_change_ms = 0;
    int64_t routed_ms = kNeverMs;     // the last poll at which the router had its route
    bool has_failed_in_path = false;  // it fell silent at about that time
    bool has_lost_route = false;      // since then, without a block
    // No probe reaches a filter outside the path, so one that seems sound returns after a backoff.
    int64_t backoff_ms = 0;
    bool is_backing_off = false;
    int64_t uptime_ms = 0;

    bool is_in_backoff(int64_t now_ms) const {
      return is_backing_off && now_ms - route_change_ms < backoff_ms;
    }
  };

  void update_record(const FleetView& view, size_t index, const RouteStates& routes);
  void decide_path(const FleetView& view, size_t index, FloodPhase phase, const FlowVerdicts& flows,
                   WatchDecisions& decisions) const;

  std::vector<FilterRecord> records_;  // indexed like the statuses
  RouteStates recorded_routes_;
  FloodTracker flood_tracker_;
  std::optional<FloodTimer> flood_timer_;  // with `auto_insert`
  bool has_router_state_ = true;
};

}  // namespace syntick
