#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include <nlohmann/json.hpp>

#include "fleet/reports/composition_counter.hpp"
#include "fleet/reports/report_builder.hpp"
#include "fleet/reports/report_file.hpp"
#include "support/random_syns.hpp"

namespace syntick::test {
namespace {

const std::vector<FloodComponent> kSynFloods = {{"syn", format_endpoint(kIpv4Service)},
                                                {"syn", format_endpoint(kIpv6Service)}};

PacketSample make_packet_sample(const Segment& segment, uint32_t weight) {
  PacketSample sample{};
  sample.weight = weight;
  sample.header_size = sample.packet_size = write_segment(segment, nullptr, sample.bytes);
  return sample;
}

auto has_share(const std::string& name, double share) {
  return testing::FieldsAre(name, testing::DoubleNear(share, 0.005));
}

TEST(CompositionCounter, FindsHeavyPrefixesAmongRandomSourcesAndContinuesAfterARestart) {
  SynGenerator generator(1);
  std::vector<PacketSample> samples;
  // More sources than the tables hold.
  for (uint32_t index = 0; index < 5000; ++index) {
    const auto add_syn = [&](bool is_ipv4, uint32_t weight, const auto& change) {
      Segment syn = generator.draw_syn(is_ipv4);
      syn.options = {};
      change(syn);
      samples.push_back(make_packet_sample(syn, weight));
    };
    add_syn(true, 4, [](Segment& syn) { syn.flow.source = parse_address("198.18.0.7"); });
    add_syn(true, 3, [&](Segment& syn) {
      syn.flow.source = parse_address("198.18.0." + std::to_string(8 + index % 200));
    });
    add_syn(false, 2, [](Segment& syn) { syn.options.has_mss = true; });
    add_syn(true, 1, [](Segment&) {});
    add_syn(true, 9, [](Segment& syn) { syn.flags = kAck; });
    add_syn(true, 9, [](Segment& syn) { ++syn.flow.destination_port; });
  }
  CompositionCounter counter;
  counter.add_samples(samples, kSynFloods);
  for (const FloodComposition& composition :
       {counter.get_composition(), CompositionCounter(counter.get_composition()).get_composition()}) {
    EXPECT_EQ(composition.sample_count, 20'000U);
    EXPECT_THAT(std::span(composition.source_prefixes).first(3),
                testing::ElementsAre(has_share("198.18.0.7/32", 0.4), has_share("198.18.0.0/24", 0.3),
                                     has_share("2001:db8::/32", 0.2)));
    EXPECT_THAT(composition.source_prefixes.at(3).name, testing::EndsWith(".0.0.0/8"));
    EXPECT_THAT(composition.syn_layouts, testing::ElementsAre(has_share("none", 0.8), has_share("mss", 0.2)));
    EXPECT_THAT(composition.ports, testing::ElementsAre(has_share("443", 0.8), has_share("8443", 0.2)));
  }
}

struct PolledReportBuilder {
  // The nodes name a flood 1.5 s after its start, and until 2 s after its end.
  void run_flood(int64_t duration_ms, uint64_t rate) {
    std::vector<Flood> floods = {{TrafficKind::kSyn, "192.0.2.1:443", rate, rate, time_ms},
                                 {TrafficKind::kRst, "192.0.2.1:443", rate / 2, rate / 2, time_ms}};
    run_polls(1000, {}, 10);
    is_filtered = true;
    run_polls(500, {});
    run_polls(duration_ms - 1500, floods);
    for (Flood& flood : floods) flood.rate = 0;
    run_polls(2000, floods);
  }

  void run_polls(int64_t duration_ms, const std::vector<Flood>& floods, uint64_t connection_count = 50) {
    for (int64_t count = 0; count < duration_ms / 250; ++count)
      builder.update(
          {time_ms += 250, {.observed_ms = 250, .connection_count = connection_count}, is_filtered}, floods);
  }

  ReportBuilder builder;
  int64_t time_ms = 1'000'000;
  bool is_filtered = false;
};

TEST(ReportBuilder, CoversTheOnsetAndJoinsPulsesAndRestarts) {
  PolledReportBuilder fleet;
  fleet.run_polls(5000, {});
  EXPECT_FALSE(fleet.builder.get_report());
  const int64_t start_ms = fleet.time_ms;
  fleet.run_flood(10'000, 50'000);
  EXPECT_FALSE(fleet.builder.get_report()->has_ended);
  fleet.run_polls(250, {});
  FloodReport report = *fleet.builder.get_report();
  EXPECT_TRUE(report.has_ended);
  EXPECT_EQ(report.start_unix_time_ms, start_ms);
  EXPECT_EQ(report.end_unix_time_ms, start_ms + 10'000);
  EXPECT_EQ(report.filtered_unix_time_ms, start_ms + 1250);
  EXPECT_EQ(report.peak_rate, 75'000U);
  EXPECT_THAT(report.components, testing::ElementsAre(testing::FieldsAre("syn", "192.0.2.1:443", 50'000),
                                                      testing::FieldsAre("rst", "192.0.2.1:443", 25'000)));
  EXPECT_EQ(report.earlier_connection_rate, 200);
  EXPECT_EQ(report.min_connection_rate, 40);
  EXPECT_EQ(report.players.get_connection_rate(), 184);

  fleet.builder = ReportBuilder(nlohmann::json(report).get<FloodReport>());
  fleet.run_flood(3000, 20'000);
  report = *fleet.builder.get_report();
  EXPECT_EQ(std::tuple(report.start_unix_time_ms, report.peak_rate, report.has_ended),
            std::tuple(start_ms, 75'000U, false));
  fleet.run_polls(kMaxFloodGapMs, {});
  fleet.run_flood(3000, 20'000);
  report = *fleet.builder.get_report();
  EXPECT_EQ(report.peak_rate, 30'000U);
  EXPECT_EQ(report.filtered_unix_time_ms, report.start_unix_time_ms);
}

TEST(ReportBuilder, DatesAFloodByItsSynsIfItIsNamedLater) {
  PolledReportBuilder fleet;
  fleet.run_polls(5000, {});
  const int64_t start_ms = fleet.time_ms;
  for (int count = 0; count < 6; ++count)
    fleet.builder.update({fleet.time_ms += 250, {.syn_count = 1000}, false}, {});
  const Flood flood{TrafficKind::kSyn, "192.0.2.1:443", 4000, 4000, fleet.time_ms += 250};
  fleet.builder.update({fleet.time_ms, {.syn_count = 1000}, false}, {&flood, 1});
  EXPECT_EQ(fleet.builder.get_report()->start_unix_time_ms, start_ms);
}

TEST(ReportBuilder, SumsWhatTheFiltersDroppedAndReadsAReportWithoutIt) {
  PolledReportBuilder fleet;
  const Flood flood{TrafficKind::kAck, "192.0.2.1:443", 4000, 4000, fleet.time_ms};
  for (int count = 0; count < 3; ++count)
    fleet.builder.update({fleet.time_ms += 250, {}, true, {1000, 0, 2, 0}}, {&flood, 1});
  nlohmann::json json = *fleet.builder.get_report();
  EXPECT_EQ(json["dropped"]["screened"], 3000);
  EXPECT_EQ(describe_denials(json.get<FloodReport>().denials),
            "3000 screened segments; 6 SYNs of blocked sources");
  json.erase("dropped");
  EXPECT_EQ(describe_denials(json.get<FloodReport>().denials), "none");
}

TEST(ReportFile, KeepsTheLatestReportsOnceEachAndSkipsDamage) {
  const std::string path = testing::TempDir() + "floods-" + std::to_string(getpid());
  EXPECT_TRUE(read_reports(path).empty());
  const auto make_report = [](int64_t index, uint64_t peak_rate) {
    return FloodReport{.start_unix_time_ms = index * 60'000,
                       .end_unix_time_ms = index * 60'000 + 5000,
                       .peak_rate = peak_rate};
  };
  std::ofstream file(path);
  file << "{\"start\n[]\n";
  for (size_t index = 0; index < kMaxStoredReportCount; ++index)
    file << nlohmann::json(make_report(static_cast<int64_t>(index), 1)) << '\n';
  file.close();
  for (const uint64_t peak_rate : {2, 3}) store_report(path, make_report(kMaxStoredReportCount, peak_rate));
  const std::vector<FloodReport> reports = read_reports(path);
  std::filesystem::remove(path);
  ASSERT_EQ(reports.size(), kMaxStoredReportCount);
  EXPECT_EQ(reports.front().start_unix_time_ms, 60'000);
  EXPECT_EQ(reports.back().peak_rate, 3U);
}

}  // namespace
}  // namespace syntick::test
