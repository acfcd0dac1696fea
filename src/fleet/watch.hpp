// The decisions of `syntick watch`. Has no clock, socket or process, so that a simulation can drive it.
#pragma once

#include <deque>

#include "fleet/floods.hpp"

namespace syntick {

inline constexpr int64_t kWatchPollIntervalMs = 250;
inline constexpr long kWatchStatusTimeoutMs = 500;
// Nodes reread their sources once a second, so they disagree for that long in any emergency rotation.
inline constexpr int64_t kKeyringPropagationMs = 1200;

// Concerns filters only. A request repeats at each update until `routes` shows its effect.
struct WatchDecisions {
  std::vector<NodeProblem> ejections;
  std::vector<std::string> restorations;
  std::vector<Flood> flood_events;
  bool is_cut_off = false;
};

class Watch {
 public:
  // Call after each poll, with the same nodes in the same order and the latest known `routes`.
  WatchDecisions update(Keyring master, std::vector<NodeStatus> statuses, const RouteStates& routes,
                        int64_t monotonic_ms);

 private:
  struct FilterRecord {
    Fitness fitness = Fitness::kUnknown;
    int64_t fitness_start_ms = 0;
    bool is_in_path = false;
    RouteState state = RouteState::kUnknown;
    uint64_t bypass_flow_count = 0;  // of the other nodes, since the filter's last packet
    std::optional<int64_t> path_fault_start_ms;
    int64_t route_change_ms = 0;
    // A data path cannot be judged outside the path, so a filter that seems fit returns after a backoff.
    int64_t backoff_ms = 0;
    bool is_backing_off = false;
  };

  struct PathFaults {
    std::vector<NodeProblem> filters;
    bool is_total_loss = false;
  };

  void update_record(size_t index, const RouteStates& routes, bool has_restarted);
  PathFaults find_path_faults() const;

  std::optional<FleetView> view_;
  std::vector<FilterRecord> records_;  // indexed like the statuses
  std::deque<TrafficSample> samples_;  // the newest first
  int64_t stable_duration_ms_ = 0;     // since the set of filters in the path changed
  FloodTracker flood_tracker_;
};

}  // namespace syntick
