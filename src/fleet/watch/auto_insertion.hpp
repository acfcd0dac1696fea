// When `auto_insert` puts a filter in the path, and takes it out. Pure. journal/auto-insertion.md has the
// reasons.
#pragma once

#include <array>
#include <span>

#include "fleet/probes/probe_history.hpp"

namespace syntick {

enum class FloodPhase : uint8_t {
  kFlood,
  kHold,  // nothing changes, so that two watches whose views differ cannot undo each other's work
  kQuiet,
};

struct PathFacts {
  FloodPhase phase;
  RouteState state;
  bool is_fit;       // it passes the checks of a restoration
  bool keeps_flows;  // a change of its route ends no session
  bool reduces_flood = true;
};

enum class PathAction : uint8_t { kNone, kInsert, kRemove };

PathAction decide_path_action(const PathFacts& facts);

class FloodTimer {
 public:
  explicit FloodTimer(int64_t min_quiet_ms) : min_quiet_ms_(min_quiet_ms), quiet_ms_(min_quiet_ms) {}

  // Call after each poll. The nodes name a flood only after 1.5 s, so this also judges the latest counts.
  FloodPhase update(const FleetView& view, const RouteStates& routes, std::span<const Flood> named_floods);
  // Why `filter` would reduce the flood of the latest update(), or an empty string if it would not.
  std::string find_insertion_reason(const NodeStatus& filter) const;
  // Whether another watch may have found the fleet quiet by now.
  bool may_be_quiet(int64_t now_ms) const { return now_ms - flood_ms_ >= min_quiet_ms_ / 2; }
  int64_t get_quiet_ms() const { return quiet_ms_; }

 private:
  void find_floods(const FleetView& view, std::span<const Flood> named_floods);

  int64_t min_quiet_ms_;
  int64_t quiet_ms_;
  int64_t flood_ms_ = kNeverMs;
  int64_t hold_start_ms_ = kNeverMs;
  // These are of the latest poll. The arrays are indexed by TrafficKind.
  RouteStates routes_;
  std::array<double, kFloodKindCount> excess_rates_{};
  std::array<std::string, kFloodKindCount> evidence_;  // empty without a flood
};

}  // namespace syntick
