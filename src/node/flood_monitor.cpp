#include "node/flood_monitor.hpp"

#include <poll.h>
#include <unistd.h>

#include <fmt/core.h>

#include "base/clock.hpp"
#include "base/endpoint.hpp"
#include "base/json.hpp"
#include "base/services.hpp"
#include "node/metrics.hpp"

namespace syntick {
namespace {

void report_flood(const Flood& flood) {
  const nlohmann::json event = log_flood(flood);
  // A parent that reads only the "listening" line must not block the node with a full pipe.
  pollfd output{STDOUT_FILENO, POLLOUT, 0};
  if (poll(&output, 1, 0) > 0) print_json_line(event);
}

}  // namespace

void FloodMonitor::set_services(const ServiceSet& services) {
  read_sources();  // the counts so far belong to the previous services
  for (const Flood& flood : detector_.set_services(services)) report_flood(flood);
}

void FloodMonitor::read_sources() {
  TrafficCounts totals{};
  for (const Source& add_counts : sources_) add_counts(totals);
  detector_.update_counts(totals);
  if (count_probes_) detector_.update_probe_count(count_probes_());
}

int64_t FloodMonitor::poll_sources() {
  const int64_t now_ms = get_monotonic_ms();
  if (now_ms >= next_sample_ms_) {
    next_sample_ms_ = now_ms + FloodDetector::kSampleIntervalMs;
    read_sources();
    for (const Flood& flood : detector_.take_sample(now_ms, get_unix_time_ms())) report_flood(flood);
  }
  return next_sample_ms_ - now_ms;
}

nlohmann::json FloodMonitor::to_json() const {
  nlohmann::json floods = nlohmann::json::array();
  for (const auto& [name, kinds] : detector_.get_series()) {
    for (const auto& series : kinds) {
      if (series && series->flood && !series->flood->duration_ms) floods.push_back(*series->flood);
    }
  }
  return floods;
}

nlohmann::json FloodMonitor::count_address_packets() const {
  std::map<std::string, uint64_t> counts;
  for (const auto& [name, kinds] : detector_.get_series()) {
    const bool is_address = kinds[static_cast<size_t>(TrafficKind::kOtherPort)].has_value();
    uint64_t& count = counts[is_address ? name : format_address(parse_service(name).address)];
    for (const auto& series : kinds) count += series ? series->count : 0;
  }
  return counts;
}

nlohmann::json FloodMonitor::count_service_handshakes() const {
  std::map<std::string, uint64_t> counts;
  for (const auto& [name, kinds] : detector_.get_series()) {
    if (const auto& series = kinds[static_cast<size_t>(TrafficKind::kHandshake)])
      counts[name] = series->count;
  }
  return counts;
}

nlohmann::json FloodMonitor::read_kind_counts() {
  read_sources();
  nlohmann::json counts;
  for (uint32_t kind = 0; kind < kFloodKindCount; ++kind) {
    uint64_t count = 0;
    for (const auto& [name, kinds] : detector_.get_series()) count += kinds[kind] ? kinds[kind]->count : 0;
    counts[kTrafficKindNames[kind]] = count;
  }
  return counts;
}

std::string FloodMonitor::format_prometheus() {
  read_sources();
  std::string counts =
      format_metric_header("syntick_traffic_total", "counter", "Packets, by service and kind.");
  std::string rates = format_metric_header("syntick_flood_rate", "gauge",
                                           "Packets per second of a flood; 0 for 5 minutes after its end.");
  std::string peaks = format_metric_header("syntick_flood_peak_rate", "gauge",
                                           "Highest rate of a flood, until 5 minutes after its end.");
  for (const auto& [name, kinds] : detector_.get_series()) {
    for (uint32_t kind = 0; kind < kTrafficKindCount; ++kind) {
      const auto& series = kinds[kind];
      if (!series) continue;
      const std::string labels = fmt::format(R"({{kind="{}",service="{}"}})", kTrafficKindNames[kind], name);
      counts += fmt::format("syntick_traffic_total{} {}\n", labels, series->count);
      if (!series->flood) continue;
      rates += fmt::format("syntick_flood_rate{} {}\n", labels, series->flood->rate);
      peaks += fmt::format("syntick_flood_peak_rate{} {}\n", labels, series->flood->peak_rate);
    }
  }
  return counts + rates + peaks;
}

}  // namespace syntick
