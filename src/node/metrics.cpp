#include "node/metrics.hpp"

#include <cmath>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

namespace syntick {
namespace {

// Whole numbers print without a fraction, so that counts stay integers for JSON consumers.
nlohmann::json to_json_number(double value) {
  if (std::abs(value) < 0x1p53 && value == std::trunc(value)) return static_cast<int64_t>(value);
  return value;
}

}  // namespace

std::string format_metric_header(std::string_view name, std::string_view type, std::string_view help) {
  return fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
}

void MetricRegistry::add_counter(std::string name, std::string help, std::function<uint64_t()> read) {
  metrics_.push_back({.name = std::move(name),
                      .help = std::move(help),
                      .read_counter = [read = std::move(read)](size_t) { return read(); }});
}

void MetricRegistry::add_labeled_counter(std::string name, std::string help, std::string label,
                                         std::span<const char* const> label_values,
                                         std::function<uint64_t(size_t)> read) {
  metrics_.push_back({std::move(name),
                      std::move(help),
                      std::move(label),
                      {label_values.begin(), label_values.end()},
                      std::move(read)});
}

void MetricRegistry::add_gauge(std::string name, std::string help, std::function<double()> read) {
  metrics_.push_back({.name = std::move(name), .help = std::move(help), .read_gauge = std::move(read)});
}

nlohmann::json MetricRegistry::to_json() const {
  nlohmann::json values = nlohmann::json::object();
  for (const Metric& metric : metrics_) {
    nlohmann::json& value = values[metric.name];
    if (metric.read_gauge) {
      value = to_json_number(metric.read_gauge());
    } else if (metric.label.empty()) {
      value = metric.read_counter(0);
    }
    for (size_t index = 0; index < metric.label_values.size(); ++index) {
      value[metric.label_values[index]] = metric.read_counter(index);
    }
  }
  return values;
}

std::string MetricRegistry::format_prometheus() const {
  std::string text;
  for (const Metric& metric : metrics_) {
    const std::string name = fmt::format("syntick_{}{}", metric.name, metric.read_gauge ? "" : "_total");
    text += format_metric_header(name, metric.read_gauge ? "gauge" : "counter", metric.help);
    if (metric.read_gauge) {
      text += fmt::format("{} {}\n", name, metric.read_gauge());
    } else if (metric.label.empty()) {
      text += fmt::format("{} {}\n", name, metric.read_counter(0));
    }
    for (size_t index = 0; index < metric.label_values.size(); ++index) {
      text += fmt::format("{}{{{}=\"{}\"}} {}\n", name, metric.label, metric.label_values[index],
                          metric.read_counter(index));
    }
  }
  return text;
}

}  // namespace syntick
