// Decides from packet counts when a flood starts and ends (docs/admin.md#floods). Has no clock and no output.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "node/flood.hpp"

namespace syntick {

class FloodDetector {
 public:
  static constexpr int64_t kSampleIntervalMs = 250;
  // In packets per second that real connections do not explain. Far above background scanning, and a small
  // fraction of what one core handles.
  static constexpr double kStartRate = 2000;
  // What a real connection may cause of each kind: its SYN, its RST, and segments of the session that it
  // replaces.
  static constexpr double kPacketsPerHandshake[kFloodKindCount] = {1, 2, 1, 0, 0};
  // Longer than any scrape interval, so that Prometheus sees every pulse.
  static constexpr int64_t kRetentionMs = 300'000;

  struct Series {
    uint64_t count = 0;
    std::vector<uint64_t> samples{};  // of `count`, newest first
    std::optional<Flood> flood{};     // current, or ended within kRetentionMs
    int64_t start_monotonic_ms = 0;
    int64_t last_seen_monotonic_ms = 0;
  };
  // By Flood::service, then by kind.
  using SeriesMap = std::map<std::string, std::array<std::optional<Series>, kTrafficKindCount>>;

  // Returns the floods that end because their service is gone.
  std::vector<Flood> set_services(const ServiceSet& services);
  // `totals` are cumulative, by the indexes of the latest set_services().
  void update_counts(const TrafficCounts& totals);
  // Call every kSampleIntervalMs, after update_counts(). Returns the floods that have just started or ended.
  std::vector<Flood> take_sample(int64_t monotonic_ms, int64_t unix_time_ms);

  const SeriesMap& get_series() const { return series_; }

  // `total` is cumulative. Call before take_sample().
  void update_probe_count(uint64_t total) { probes_.count = total; }
  // As of the last sample, and without the probes, whose sum over a fleet may exceed kStartRate.
  ExcessRates get_excess_rates() const;
  // Whether one service's excess `rate` of a kind is a flood, given the sum and the maximum of all services'.
  static bool is_flood_rate(double rate, double total_rate, double max_rate, bool is_ongoing);

 private:
  // Packets per second between two samples; age 0 is the newest.
  double get_rate(const Series& series, size_t newer_age, size_t older_age) const;
  double get_excess_rate(const SeriesMap::mapped_type& service, uint32_t kind) const;
  std::optional<Flood> update_flood(const std::string& service, uint32_t kind, Series& series,
                                    bool is_flooded, int64_t unix_time_ms) const;

  SeriesMap series_;
  Series probes_;
  Series* series_by_index_[kMaxServices][kTrafficKindCount]{};
  TrafficCounts previous_totals_{};
  std::vector<int64_t> sample_times_ms_;  // newest first
};

}  // namespace syntick
