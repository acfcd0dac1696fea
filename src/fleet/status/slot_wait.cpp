#include "fleet/status/slot_wait.hpp"

#include <algorithm>

#include "keyring/schedule.hpp"

namespace syntick {
namespace {

// The readings of equal clocks differ by their rounding.
constexpr int64_t kMinClockSpreadMs = 10;
// For the last poll of `insert`, and a route command over ssh.
constexpr int64_t kRouteChangeMs = 2000;

}  // namespace

int64_t get_slot_wait_ms(const FleetView& view) {
  // Bounds on the offsets, such that a slow reply does not look like skew.
  int64_t min_offset_ms = INT64_MAX;
  int64_t max_offset_ms = INT64_MIN;
  int64_t poll_time_ms = INT64_MAX;
  for (const NodeStatus& status : view.statuses) {
    if (!status.report.is_authenticated()) continue;
    min_offset_ms = std::min(min_offset_ms, status.report.get_max_clock_offset_ms());
    max_offset_ms = std::max(max_offset_ms, status.report.get_min_clock_offset_ms());
    poll_time_ms = std::min(poll_time_ms, status.report.request_time_ms);
  }
  if (max_offset_ms < min_offset_ms) return 0;
  const FleetParameters& parameters = view.master.get_active_key().parameters;
  const int64_t spread_ms = max_offset_ms - min_offset_ms;
  if (spread_ms < kMinClockSpreadMs || spread_ms > parameters.get_max_clock_skew_ms()) return 0;
  const int64_t slot_length_ms = parameters.get_slot_length_ms();
  const int64_t min_time_ms = poll_time_ms + min_offset_ms;
  const int64_t remaining_ms = (get_slot(parameters, min_time_ms) + 1) * slot_length_ms - min_time_ms;
  // A part of even the shortest slot needs no wait.
  const int64_t lead_ms = std::min(kRouteChangeMs, (slot_length_ms - spread_ms) / 2);
  return remaining_ms <= spread_ms + lead_ms ? remaining_ms : 0;
}

}  // namespace syntick
