#include "fleet/status/floods.hpp"

#include <algorithm>
#include <array>

#include "node/flood_detector.hpp"

namespace syntick {
namespace {

// How long a flood lasts after the nodes that reported it have stopped replying.
constexpr int64_t kSilentReporterTimeoutMs = 30'000;
// Bridges the moment in which a route change moves a flood between the servers and the filters.
constexpr int64_t kFloodEndDelayMs = 1000;
// A new process loads its BPF programs, and then needs 1 to 2 s to detect a flood.
constexpr int64_t kMinFirstReportUptimeMs = 1000;
constexpr int64_t kMaxFirstReportUptimeMs = 10'000;

std::span<const Flood> get_floods(const NodeStatus& status) {
  return status.report.is_authenticated() ? status.floods : std::span<const Flood>();
}

std::map<FloodKey, uint64_t> get_excess_rates(const NodeStatus& status) {
  std::map<FloodKey, uint64_t> rates;
  if (!status.report.is_authenticated()) return rates;
  for (const auto& [service, kinds] : status.excess_rates) {
    for (uint32_t kind = 0; kind < kFloodKindCount; ++kind) {
      if (const auto entry = kinds.find(kTrafficKindNames[kind]); entry != kinds.end())
        rates[{static_cast<TrafficKind>(kind), service}] = entry->second;
    }
  }
  return rates;
}

// Over the servers or over the filters, whichever is more. Each starts at the time of a node's report.
std::map<FloodKey, Flood> sum_excess_rates(std::span<const NodeStatus> statuses) {
  std::map<FloodKey, std::array<uint64_t, 2>> role_sums;
  std::map<FloodKey, Flood> sums;
  for (const NodeStatus& status : statuses) {
    for (const auto& [key, rate] : get_excess_rates(status)) {
      role_sums[key][status.is_filter ? 1 : 0] += rate;
      const uint64_t sum = std::ranges::max(role_sums[key]);
      sums[key] = {key.first, key.second, sum, sum, status.report.keyring.unix_time_ms};
    }
  }
  return sums;
}

// Whether a node that reported a flood `report_age_ms` ago would still report it if it went on.
bool can_confirm_flood_end(const NodeStatus& status, int64_t report_age_ms) {
  const bool has_restarted = status.uptime_ms < report_age_ms + kMinFirstReportUptimeMs;
  return status.report.is_authenticated() && (!has_restarted || status.uptime_ms >= kMaxFirstReportUptimeMs);
}

}  // namespace

std::vector<Flood> sum_floods(std::span<const NodeStatus> statuses) {
  std::map<FloodKey, std::array<Flood, 2>> sums;  // of servers, of filters
  for (const NodeStatus& status : statuses) {
    for (const Flood& flood : get_floods(status)) {
      auto& role_sums = sums[{flood.kind, flood.service}];
      Flood& sum = role_sums[status.is_filter ? 1 : 0];
      sum.rate += flood.rate;
      sum.peak_rate += flood.peak_rate;
      int64_t& start_ms = role_sums[0].start_unix_time_ms;
      if (start_ms == 0 || flood.start_unix_time_ms < start_ms) start_ms = flood.start_unix_time_ms;
    }
  }
  std::vector<Flood> floods;
  for (const auto& [key, role_sums] : sums) {
    const auto& [servers, filters] = role_sums;
    floods.push_back({.kind = key.first,
                      .service = key.second,
                      .rate = std::max(servers.rate, filters.rate),
                      .peak_rate = std::max(servers.peak_rate, filters.peak_rate),
                      .start_unix_time_ms = servers.start_unix_time_ms});
  }
  return floods;
}

std::vector<Flood> list_fleet_floods(std::span<const NodeStatus> statuses,
                                     const std::set<FloodKey>& ongoing_keys) {
  std::map<FloodKey, Flood> sums = sum_excess_rates(statuses);
  std::map<TrafficKind, double> total_rates;
  std::map<TrafficKind, double> max_rates;
  for (const auto& [key, sum] : sums) {
    total_rates[sum.kind] += static_cast<double>(sum.rate);
    max_rates[sum.kind] = std::max(max_rates[sum.kind], static_cast<double>(sum.rate));
  }
  std::vector<Flood> floods = sum_floods(statuses);
  for (Flood& flood : floods) {
    // Some of the nodes may be below the threshold.
    if (const auto sum = sums.extract({flood.kind, flood.service}); sum && flood.rate > 0)
      flood.rate = std::max(flood.rate, sum.mapped().rate);
    flood.peak_rate = std::max(flood.peak_rate, flood.rate);
  }
  for (const auto& [key, sum] : sums) {
    if (FloodDetector::is_flood_rate(static_cast<double>(sum.rate), total_rates[sum.kind],
                                     max_rates[sum.kind], ongoing_keys.contains(key)))
      floods.push_back(sum);
  }
  return floods;
}

std::vector<Flood> FloodTracker::update(const FleetView& view) {
  std::vector<Flood> events;
  std::set<FloodKey> ongoing_keys;
  for (const auto& [key, entry] : entries_) ongoing_keys.insert(key);
  for (const Flood& flood : list_fleet_floods(view.statuses, ongoing_keys)) {
    const auto [iterator, is_new] =
        entries_.try_emplace({flood.kind, flood.service}, Entry{flood, view.monotonic_ms});
    Entry& entry = iterator->second;
    if (is_new) events.push_back(flood);
    entry.flood.rate = flood.rate;
    entry.flood.peak_rate = std::max(entry.flood.peak_rate, flood.peak_rate);
    entry.last_monotonic_ms = view.monotonic_ms;
    entry.reporter_names.clear();
  }
  for (const NodeStatus& status : view.statuses) {
    for (const Flood& flood : get_floods(status)) {
      entries_.at({flood.kind, flood.service}).reporter_names.insert(status.node.name);
    }
  }
  // A flood that no node names has the nodes with an excess as its reporters.
  for (auto& [key, entry] : entries_) {
    if (!entry.reporter_names.empty()) continue;
    for (const NodeStatus& status : view.statuses) {
      if (status.excess_rates.contains(key.second)) entry.reporter_names.insert(status.node.name);
    }
  }
  std::erase_if(entries_, [&](const auto& item) {
    const Entry& entry = item.second;
    const int64_t report_age_ms = view.monotonic_ms - entry.last_monotonic_ms;
    const bool is_end_confirmed = std::ranges::any_of(view.statuses, [&](const NodeStatus& status) {
      return entry.reporter_names.contains(status.node.name) && can_confirm_flood_end(status, report_age_ms);
    });
    if (report_age_ms < (is_end_confirmed ? kFloodEndDelayMs : kSilentReporterTimeoutMs)) return false;
    events.push_back(entry.flood);
    events.back().rate = 0;
    events.back().duration_ms = entry.last_monotonic_ms - entry.start_monotonic_ms;
    return true;
  });
  return events;
}

std::vector<Flood> FloodTracker::list_floods() const {
  std::vector<Flood> floods;
  for (const auto& [key, entry] : entries_) floods.push_back(entry.flood);
  return floods;
}

}  // namespace syntick
