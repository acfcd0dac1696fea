#include "node/metrics.hpp"

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

namespace syntick {
namespace {

TEST(MetricRegistry, OneRegistrationGivesJsonAndPrometheusText) {
  static constexpr const char* kOutcomes[] = {"good", "bad"};
  MetricRegistry metrics;
  metrics.add_counter("bytes", "Bytes.", [] { return UINT64_MAX; });
  metrics.add_labeled_counter("packets", "Packets.", "outcome", kOutcomes,
                              [](size_t index) { return index * 7; });
  metrics.add_gauge("open", "Open.", [] { return 4e6; });
  metrics.add_gauge("delay_seconds", "Delay.", [] { return 0.25; });

  EXPECT_EQ(
      metrics.to_json().dump(),
      R"({"bytes":18446744073709551615,"delay_seconds":0.25,"open":4000000,"packets":{"bad":7,"good":0}})");
  EXPECT_EQ(metrics.format_prometheus(), R"(# HELP syntick_bytes_total Bytes.
# TYPE syntick_bytes_total counter
syntick_bytes_total 18446744073709551615
# HELP syntick_packets_total Packets.
# TYPE syntick_packets_total counter
syntick_packets_total{outcome="good"} 0
syntick_packets_total{outcome="bad"} 7
# HELP syntick_open Open.
# TYPE syntick_open gauge
syntick_open 4000000
# HELP syntick_delay_seconds Delay.
# TYPE syntick_delay_seconds gauge
syntick_delay_seconds 0.25
)");
}

}  // namespace
}  // namespace syntick
