// Judges the effect of an insertion from the polls that follow it. Pure.
#pragma once

#include "fleet/view.hpp"

namespace syntick {

struct InsertionResult {
  enum class Kind : uint8_t { kVerified, kUnverified, kFailed };

  Kind kind;
  std::string explanation{};            // for kVerified and kUnverified
  std::vector<NodeProblem> problems{};  // for kFailed
};

class InsertionCheck {
 public:
  // Leaves time to undo the insertion within 5 s.
  static constexpr int64_t kTimeoutMs = 3000;

  // `baseline` is the traffic just before the route command, which ended at `start_monotonic_ms`.
  InsertionCheck(TrafficSample baseline, int64_t start_monotonic_ms)
      : baseline_(std::move(baseline)), start_monotonic_ms_(start_monotonic_ms) {}

  // Takes each view after the route command. Returns the result once it is known.
  std::optional<InsertionResult> update(const FleetView& view);

 private:
  InsertionResult conclude_at_timeout(const FleetView& view) const;

  TrafficSample baseline_;
  int64_t start_monotonic_ms_;
  TrafficSample total_;  // since the route command
  // Since the first poll that found traffic at a filter. Leaves out the handshakes that were in flight.
  std::optional<TrafficSample> window_;
  bool had_faults_ = false;  // at the previous poll
};

}  // namespace syntick
