// Turns the polls of `syntick watch` into the report of the current flood, apart from its composition. Pure.
#pragma once

#include <deque>

#include "fleet/reports/flood_report.hpp"
#include "fleet/status/view.hpp"

namespace syntick {

struct PollRecord {
  int64_t unix_time_ms;
  PlayerCounts counts;  // since the previous poll
  bool is_filtered;
  Denials<uint64_t> denials{};  // since the previous poll
};

// Leaves out the probes.
PollRecord make_poll_record(const FleetView& view, const RouteStates& routes, int64_t unix_time_ms);

class ReportBuilder {
 public:
  // Continues `latest` if its flood goes on.
  explicit ReportBuilder(std::optional<FloodReport> latest = {}) : report_(std::move(latest)) {}

  // Call after each poll, with the ongoing `floods`. Returns whether the report has changed.
  bool update(const PollRecord& poll, std::span<const Flood> floods);
  const std::optional<FloodReport>& get_report() const { return report_; }

 private:
  void start_report(int64_t start_ms);
  void add_floods(std::span<const Flood> floods);
  void add_poll(const PollRecord& poll);

  std::optional<FloodReport> report_;
  bool is_open_ = false;
  // Those in no report. A flood is named after its onset, which harms the players most.
  std::deque<PollRecord> recent_polls_;
  PlayerCounts second_;  // the current one
};

}  // namespace syntick
