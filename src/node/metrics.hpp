// One registration gives both an entry in "counters" of /status and a series in /metrics.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

namespace syntick {

// The HELP and TYPE lines of the Prometheus text format.
std::string format_metric_header(std::string_view name, std::string_view type, std::string_view help);

// Register before Node::run. The read functions run on the main thread, so they read only atomics such as
// Counter. The counter "packets" is exported as syntick_packets_total, the gauge "connections_open" as
// syntick_connections_open.
class MetricRegistry {
 public:
  void add_counter(std::string name, std::string help, std::function<uint64_t()> read);
  // One series for each of `label_values`; `read` takes the value's index.
  void add_labeled_counter(std::string name, std::string help, std::string label,
                           std::span<const char* const> label_values, std::function<uint64_t(size_t)> read);
  void add_gauge(std::string name, std::string help, std::function<double()> read);

  nlohmann::json to_json() const;
  std::string format_prometheus() const;

 private:
  struct Metric {
    std::string name;
    std::string help;
    std::string label{};
    std::vector<std::string> label_values{};
    std::function<uint64_t(size_t)> read_counter{};
    std::function<double()> read_gauge{};
  };

  std::vector<Metric> metrics_;
};

}  // namespace syntick
