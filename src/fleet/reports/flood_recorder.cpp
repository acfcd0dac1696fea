#include "fleet/reports/flood_recorder.hpp"

#include <algorithm>
#include <utility>

#include "base/clock.hpp"
#include "base/log.hpp"
#include "fleet/nodes/sample_client.hpp"
#include "fleet/reports/report_file.hpp"

namespace syntick {
namespace {

// A node's ring holds at least this long.
constexpr int64_t kReportWriteIntervalMs = 2000;
// The router spreads a flood evenly, so a few nodes in turn show all of it.
constexpr size_t kMaxSampledNodeCount = 4;

std::optional<FloodReport> read_latest_report(const std::string& path) try {
  const std::vector<FloodReport> reports = read_reports(path);
  return reports.empty() ? std::nullopt : std::optional(reports.back());
} catch (const std::runtime_error& error) {
  log_warning("{}", error.what());
  return std::nullopt;
}

}  // namespace

FloodRecorder::FloodRecorder(std::string path)
    : path_(std::move(path)), builder_(read_latest_report(path_)) {}

FloodRecorder::~FloodRecorder() {
  if (task_.valid()) task_.wait();
  if (has_changes_) write_report(*builder_.get_report(), {}, {});
}

void FloodRecorder::update(const FleetView& view, const RouteStates& routes, const ProbeMonitor& probes,
                           std::span<const Flood> floods) {
  PollRecord poll = make_poll_record(view, routes, get_unix_time_ms());
  poll.counts.failed_probe_count =
      probes.get_failure_count() - std::exchange(failure_count_, probes.get_failure_count());
  poll.counts.probe_count = poll.counts.failed_probe_count + probes.get_success_count() -
                            std::exchange(success_count_, probes.get_success_count());
  has_changes_ |= builder_.update(poll, floods);
  const bool is_busy = task_.valid() && task_.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
  if (!has_changes_ || is_busy || (!floods.empty() && view.monotonic_ms < next_write_ms_)) return;
  has_changes_ = false;
  next_write_ms_ = view.monotonic_ms + kReportWriteIntervalMs;
  task_ = std::async(std::launch::async, &FloodRecorder::write_report, this, *builder_.get_report(),
                     select_nodes(view, routes), derive_status_keys(view.master));
}

// The filters in the path, which see every packet, or else the servers.
std::vector<InventoryNode> FloodRecorder::select_nodes(const FleetView& view, const RouteStates& routes) {
  std::vector<InventoryNode> filters;
  std::vector<InventoryNode> servers;
  for (size_t index = 0; index < view.statuses.size(); ++index) {
    const NodeStatus& status = view.statuses[index];
    if (!status.report.is_authenticated()) continue;
    if (view.is_in_path(index, routes)) filters.push_back(status.node);
    if (!status.node.is_filter) servers.push_back(status.node);
  }
  const std::vector<InventoryNode>& candidates = filters.empty() ? servers : filters;
  std::vector<InventoryNode> nodes;
  while (nodes.size() < std::min(candidates.size(), kMaxSampledNodeCount))
    nodes.push_back(candidates[node_offset_++ % candidates.size()]);
  return nodes;
}

void FloodRecorder::write_report(FloodReport report, const std::vector<InventoryNode>& nodes,
                                 const std::vector<StatusKey>& keys) noexcept {
  std::string error;
  try {
    if (std::exchange(counted_start_ms_, report.start_unix_time_ms) != report.start_unix_time_ms)
      counter_ = CompositionCounter(report.composition);
    for (const InventoryNode& node : nodes) {
      SampleBatch batch{next_indexes_[node.name]};
      try {
        batch = fetch_samples(node, keys, batch.next_index);
      } catch (const std::runtime_error&) {
        continue;  // it is overloaded, or runs 0.3.0
      }
      next_indexes_[node.name] = batch.next_index;
      std::erase_if(batch.samples, [&](const PacketSample& sample) {
        return sample.unix_time_us / 1000 < report.start_unix_time_ms;
      });
      counter_.add_samples(batch.samples, report.components);
    }
    report.composition = counter_.get_composition();
    store_report(path_, report);
  } catch (const std::exception& exception) {
    error = exception.what();
  }
  if (std::exchange(write_error_, error) != error && !error.empty())
    log_warning("cannot store the flood's report: {}", error);
}

}  // namespace syntick
