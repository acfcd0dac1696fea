// Judges the effect of an insertion from the probes and polls that follow it. Pure.
#pragma once

#include "fleet/probes/probe_diagnosis.hpp"

namespace syntick {

struct InsertionResult {
  enum class Kind : uint8_t { kVerified, kUnverified, kFailed };

  Kind kind;
  std::string explanation{};            // for kVerified and kUnverified
  std::vector<NodeProblem> problems{};  // for kFailed
};

class InsertionCheck {
 public:
  // `baseline` is the traffic just before the route command, which ended at `start_monotonic_ms`.
  InsertionCheck(TrafficSample baseline, int64_t start_monotonic_ms)
      : baseline_(std::move(baseline)), start_monotonic_ms_(start_monotonic_ms) {}

  // Takes each view after the route command, with the diagnosis of the probes since then. Returns the result
  // once it is known.
  std::optional<InsertionResult> update(const FleetView& view, const ProbeDiagnosis& probes);

 private:
  std::vector<NodeProblem> find_problems_without_probes(const FleetView& view) const;

  TrafficSample baseline_;
  int64_t start_monotonic_ms_;
  int64_t probe_start_ms_ = start_monotonic_ms_;
  TrafficSample total_;  // since the route command
  uint64_t probe_record_count_ = 0;
  int64_t connectionless_ms_ = 0;  // since a server last opened a connection
};

}  // namespace syntick
