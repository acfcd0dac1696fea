// Keeps the flood reports for `syntick watch`. Fetches samples and writes on a thread, so that no poll waits.
#pragma once

#include <future>

#include "fleet/probes/probe_monitor.hpp"
#include "fleet/reports/composition_counter.hpp"
#include "fleet/reports/report_builder.hpp"

namespace syntick {

class FloodRecorder {
 public:
  explicit FloodRecorder(std::string path);
  FloodRecorder(const FloodRecorder&) = delete;
  FloodRecorder& operator=(const FloodRecorder&) = delete;
  // Stores what is pending.
  ~FloodRecorder();

  // Call after each poll, with the ongoing `floods`.
  void update(const FleetView& view, const RouteStates& routes, const ProbeMonitor& probes,
              std::span<const Flood> floods);

 private:
  std::vector<InventoryNode> select_nodes(const FleetView& view, const RouteStates& routes);
  void write_report(FloodReport report, const std::vector<InventoryNode>& nodes,
                    const std::vector<StatusKey>& keys) noexcept;

  const std::string path_;
  ReportBuilder builder_;
  uint64_t success_count_ = 0;  // of the probes, at the last poll
  uint64_t failure_count_ = 0;
  bool has_changes_ = false;
  int64_t next_write_ms_ = kNeverMs;
  size_t node_offset_ = 0;

  // Only write_report() uses these.
  CompositionCounter counter_;
  std::optional<int64_t> counted_start_ms_;       // identifies the report of `counter_`
  std::map<std::string, uint64_t> next_indexes_;  // of the samples, by node name
  std::string write_error_;

  std::future<void> task_;
};

}  // namespace syntick
