#include "node/flood_detector.hpp"

#include <algorithm>
#include <utility>

#include "base/endpoint.hpp"
#include "base/services.hpp"

namespace syntick {
namespace {

// In sample intervals. The judged window is 1 s long and 0.5 s old, so that its SYNs have had a round trip in
// which to complete.
constexpr size_t kWindowLength = 4;
constexpr size_t kWindowAge = 2;
constexpr size_t kOldestAge = kWindowAge + kWindowLength;
constexpr int64_t kEndDelayMs = 1000;

bool is_ongoing(const FloodDetector::Series& series) { return series.flood && !series.flood->duration_ms; }

void add_sample(FloodDetector::Series& series) {
  series.samples.insert(series.samples.begin(), series.count);
  series.samples.resize(kOldestAge + 1, series.count);
}

const Flood& end_flood(FloodDetector::Series& series) {
  series.flood->rate = 0;
  series.flood->duration_ms = series.last_seen_monotonic_ms - series.start_monotonic_ms;
  return *series.flood;
}

}  // namespace

std::vector<Flood> FloodDetector::set_services(const ServiceSet& services) {
  SeriesMap removed = std::exchange(series_, {});
  for (uint32_t index = 0; index < kMaxServices; ++index) {
    const Service& service = services.services[index];
    for (uint32_t kind = 0; kind < kTrafficKindCount; ++kind) {
      series_by_index_[index][kind] = nullptr;
      if (service.first_port == 0) continue;
      const std::string name = static_cast<TrafficKind>(kind) == TrafficKind::kOtherPort
                                   ? format_address(service.address)
                                   : format_service(service);
      std::optional<Series>& series = series_[name][kind];
      if (!series) series = std::exchange(removed[name][kind], std::nullopt).value_or(Series{});
      series_by_index_[index][kind] = &*series;
    }
  }
  std::vector<Flood> ended;
  for (auto& [name, kinds] : removed) {
    for (std::optional<Series>& series : kinds) {
      if (series && is_ongoing(*series)) ended.push_back(end_flood(*series));
    }
  }
  return ended;
}

void FloodDetector::update_counts(const TrafficCounts& totals) {
  for (uint32_t index = 0; index < kMaxServices; ++index) {
    for (uint32_t kind = 0; kind < kTrafficKindCount; ++kind) {
      const uint64_t total = totals.counts[index][kind];
      const uint64_t previous = previous_totals_.counts[index][kind];
      Series* const series = series_by_index_[index][kind];
      if (series != nullptr && total > previous) series->count += total - previous;
    }
  }
  previous_totals_ = totals;
}

double FloodDetector::get_rate(const Series& series, size_t newer_age, size_t older_age) const {
  return 1000 * static_cast<double>(series.samples[newer_age] - series.samples[older_age]) /
         static_cast<double>(sample_times_ms_[newer_age] - sample_times_ms_[older_age]);
}

// The rate that three of the window's four intervals reach: a single burst is no flood, nor a single gap its
// end.
double FloodDetector::get_excess_rate(const SeriesMap::mapped_type& service, uint32_t kind) const {
  std::array<double, kWindowLength> rates{};
  for (size_t offset = 0; offset < kWindowLength; ++offset)
    rates[offset] = get_rate(*service[kind], kWindowAge + offset, kWindowAge + offset + 1);
  std::ranges::sort(rates);
  const std::optional<Series>& handshakes = service[static_cast<size_t>(TrafficKind::kHandshake)];
  // The lower of the two, because the window at a reconnect storm's onset is only partly full.
  const double rate = std::min(rates[1], get_rate(*service[kind], kWindowAge, kOldestAge));
  const double handshake_rate =
      handshakes ? get_rate(*handshakes, 0, kOldestAge) * kOldestAge / kWindowLength : 0;
  return std::max(0.0, rate - kPacketsPerHandshake[kind] * handshake_rate);
}

ExcessRates FloodDetector::get_excess_rates() const {
  ExcessRates rates;
  if (sample_times_ms_.empty()) return rates;
  const double probe_rate = get_rate(probes_, 0, kOldestAge) * kOldestAge / kWindowLength;
  for (uint32_t kind = 0; kind < kFloodKindCount; ++kind) {
    std::map<std::string, double> service_rates;
    double total_rate = 0;
    for (const auto& [name, kinds] : series_) {
      if (kinds[kind] && !kinds[kind]->samples.empty())
        total_rate += service_rates[name] = get_excess_rate(kinds, kind);
    }
    // Probes are not counted by service.
    const double share = total_rate > probe_rate ? 1 - probe_rate / total_rate : 0;
    for (const auto& [name, rate] : service_rates) {
      if (share * rate >= 1) rates[name][kTrafficKindNames[kind]] = static_cast<uint64_t>(share * rate);
    }
  }
  return rates;
}

// A flood that is spread thinly counts by its total, and is named on the services that get the most.
bool FloodDetector::is_flood_rate(double rate, double total_rate, double max_rate, bool is_ongoing) {
  const double hysteresis = is_ongoing ? 0.5 : 1;
  return total_rate >= hysteresis * kStartRate && rate >= hysteresis * std::min(kStartRate, max_rate / 2);
}

std::optional<Flood> FloodDetector::update_flood(const std::string& service, uint32_t kind, Series& series,
                                                 bool is_flooded, int64_t unix_time_ms) const {
  const int64_t now_ms = sample_times_ms_[0];
  const auto rate = static_cast<uint64_t>(get_rate(series, 0, kWindowLength));
  if (is_flooded) series.last_seen_monotonic_ms = sample_times_ms_[kWindowAge];
  const int64_t quiet_ms = sample_times_ms_[kWindowAge] - series.last_seen_monotonic_ms;
  if (is_ongoing(series)) {
    series.flood->rate = rate;
    series.flood->peak_rate = std::max(series.flood->peak_rate, rate);
    return quiet_ms >= kEndDelayMs ? std::optional(end_flood(series)) : std::nullopt;
  }
  if (quiet_ms >= kRetentionMs) series.flood.reset();
  if (!is_flooded) return std::nullopt;
  series.start_monotonic_ms = sample_times_ms_[kOldestAge - 1];
  const auto judged_rate = static_cast<uint64_t>(get_rate(series, kWindowAge, kOldestAge));
  series.flood = Flood{static_cast<TrafficKind>(kind), service, rate, std::max(rate, judged_rate),
                       unix_time_ms - (now_ms - series.start_monotonic_ms)};
  return series.flood;
}

std::vector<Flood> FloodDetector::take_sample(int64_t monotonic_ms, int64_t unix_time_ms) {
  // A new series, like a new node, starts with a history without traffic.
  sample_times_ms_.insert(sample_times_ms_.begin(), monotonic_ms);
  while (sample_times_ms_.size() <= kOldestAge)
    sample_times_ms_.push_back(sample_times_ms_.back() - kSampleIntervalMs);
  sample_times_ms_.resize(kOldestAge + 1);
  add_sample(probes_);
  for (auto& [name, kinds] : series_) {
    for (std::optional<Series>& series : kinds) {
      if (series) add_sample(*series);
    }
  }

  std::vector<Flood> changes;
  for (uint32_t kind = 0; kind < kFloodKindCount; ++kind) {
    double total_rate = 0;
    double max_rate = 0;
    for (const auto& [name, kinds] : series_) {
      const double rate = kinds[kind] ? get_excess_rate(kinds, kind) : 0;
      total_rate += rate;
      max_rate = std::max(max_rate, rate);
    }
    for (auto& [name, kinds] : series_) {
      if (!kinds[kind]) continue;
      const bool is_flooded =
          is_flood_rate(get_excess_rate(kinds, kind), total_rate, max_rate, is_ongoing(*kinds[kind]));
      if (auto change = update_flood(name, kind, *kinds[kind], is_flooded, unix_time_ms))
        changes.push_back(std::move(*change));
    }
  }
  return changes;
}

}  // namespace syntick
