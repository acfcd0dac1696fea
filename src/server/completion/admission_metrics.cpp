#include "server/completion/admission_metrics.hpp"

namespace syntick {

void add_admission_metrics(MetricRegistry& metrics, const AdmissionMetricSources& sources) {
  constexpr const char* kCompletionResults[] = {"valid", "invalid"};
  metrics.add_labeled_counter("completions", "Cookie validations, by result.", "result", kCompletionResults,
                              [sources](size_t index) { return sources.get_completion_count(index == 0); });
  metrics.add_labeled_counter(
      "admission_decisions", "Segments other than SYNs, by the reason for their treatment.", "reason",
      kReasonNames,
      [sources](size_t index) { return sources.get_decision_count(static_cast<Reason>(index)); });
  metrics.add_counter("connections_accepted", "Connections opened from a cookie.",
                      sources.get_accepted_count);
  metrics.add_counter("connections_opened",
                      "Connections opened from a cookie or by the host's own handshake.",
                      sources.get_opened_count);
  metrics.add_counter("cookie_searches", "Searches for the handshake of a segment without a connection.",
                      sources.get_search_count);
}

}  // namespace syntick
