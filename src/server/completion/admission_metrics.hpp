// The admission metrics of `syntick server` and the simulated server.
#pragma once

#include "admission/rules.hpp"
#include "node/metrics.hpp"

namespace syntick {

struct AdmissionMetricSources {
  std::function<uint64_t(Reason)> get_decision_count;
  std::function<uint64_t(bool is_valid)> get_completion_count;
  std::function<uint64_t()> get_accepted_count;  // connections from a cookie
  std::function<uint64_t()> get_opened_count;    // all connections
  std::function<uint64_t()> get_search_count;
};

void add_admission_metrics(MetricRegistry& metrics, const AdmissionMetricSources& sources);

}  // namespace syntick
