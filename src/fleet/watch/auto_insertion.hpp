// When `auto_insert` puts a filter in the path, and takes it out. Pure. journal/auto-insertion.md has the
// reasons.
#pragma once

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
};

enum class PathAction : uint8_t { kNone, kInsert, kRemove };

PathAction decide_path_action(const PathFacts& facts);

class FloodTimer {
 public:
  explicit FloodTimer(int64_t min_quiet_ms) : min_quiet_ms_(min_quiet_ms), quiet_ms_(min_quiet_ms) {}

  // Call after each poll. The nodes name a flood only after 1.5 s, so this also judges the latest counts.
  FloodPhase update(const FleetView& view, const RouteStates& routes, bool has_named_flood);
  // Whether another watch may have found the fleet quiet by now.
  bool may_be_quiet(int64_t now_ms) const { return now_ms - flood_ms_ >= min_quiet_ms_ / 2; }
  // What the latest kFlood was based on, or how long kQuiet takes.
  const std::string& get_flood_reason() const { return flood_reason_; }
  int64_t get_quiet_ms() const { return quiet_ms_; }

 private:
  std::string find_flood(const FleetView& view, bool has_named_flood);

  int64_t min_quiet_ms_;
  int64_t quiet_ms_;
  int64_t flood_ms_ = kNeverMs;
  int64_t hold_start_ms_ = kNeverMs;
  double excess_rate_ = 0;  // at the previous poll
  RouteStates routes_;      // the same
  std::string flood_reason_;
};

}  // namespace syntick
