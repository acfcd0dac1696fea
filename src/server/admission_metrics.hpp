// The admission metrics that every server backend exports.
#pragma once

#include <vector>

#include "admission/admission.hpp"
#include "node/metrics.hpp"

namespace syntick {

// Registers completions, admission_decisions, connections_accepted and cookie_searches, summed over
// `workers`, which must outlive the registry's last read.
void add_admission_metrics(MetricRegistry& metrics, const std::vector<const AdmissionCounters*>& workers);

}  // namespace syntick
