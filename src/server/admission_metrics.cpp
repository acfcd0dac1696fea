#include "server/admission_metrics.hpp"

namespace syntick {
namespace {

constexpr const char* kCompletionResults[] = {"valid", "invalid"};

}  // namespace

void add_admission_metrics(MetricRegistry& metrics, const std::vector<const AdmissionCounters*>& workers) {
  const auto sum_counters = [workers](const auto& select_counter) {
    uint64_t sum = 0;
    for (const AdmissionCounters* counters : workers) sum += std::invoke(select_counter, *counters).get();
    return sum;
  };
  metrics.add_labeled_counter("completions", "Cookie validations, by result.", "result", kCompletionResults,
                              [=](size_t index) {
                                return sum_counters(index == 0 ? &AdmissionCounters::valid_completions
                                                               : &AdmissionCounters::invalid_completions);
                              });
  metrics.add_labeled_counter(
      "admission_decisions", "Segments other than SYNs, by the reason for their treatment.", "reason",
      kReasonNames, [=](size_t index) {
        return sum_counters([index](const AdmissionCounters& counters) -> const Counter& {
          return counters.decisions[index];
        });
      });
  metrics.add_counter("connections_accepted", "Connections opened from a cookie.",
                      [=] { return sum_counters(&AdmissionCounters::connections_accepted); });
  metrics.add_counter("cookie_searches", "Searches for the handshake of a segment without a connection.",
                      [=] { return sum_counters(&AdmissionCounters::searches); });
}

}  // namespace syntick
