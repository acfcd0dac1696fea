// Collects a daemon's traffic counts, and reports floods in the log, on stdout, in /status and in /metrics.
#pragma once

#include <functional>

#include <nlohmann/json_fwd.hpp>

#include "node/flood_detector.hpp"

namespace syntick {

class FloodMonitor {
 public:
  using Source = std::function<void(TrafficCounts& totals)>;

  void add_source(Source source) { sources_.push_back(std::move(source)); }
  void set_probe_counter(std::function<uint64_t()> count_probes) { count_probes_ = std::move(count_probes); }
  void set_services(const ServiceSet& services);
  // Takes a sample if one is due. Returns the milliseconds until the next.
  int64_t poll_sources();

  // The ongoing floods.
  nlohmann::json to_json() const;
  // These three are as of the last sample.
  ExcessRates get_excess_rates() const { return detector_.get_excess_rates(); }
  nlohmann::json count_address_packets() const;
  nlohmann::json count_service_handshakes() const;
  // The current totals over all services, by the name of the kind.
  nlohmann::json read_kind_counts();
  std::string format_prometheus();

 private:
  void read_sources();

  std::vector<Source> sources_;
  std::function<uint64_t()> count_probes_;
  FloodDetector detector_;
  int64_t next_sample_ms_ = 0;
};

}  // namespace syntick
