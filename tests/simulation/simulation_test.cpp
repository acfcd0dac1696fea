// To replay seed 17:        SYNTICK_SEEDS=17 simulation_test --gtest_filter='Seeds/*'
// To run seeds 100 to 399:  SYNTICK_SEEDS=100-399 simulation_test --gtest_filter='Seeds/*'
// A small SYNTICK_SERVER_COUNT concentrates the faults on each server.
#include "simulation/simulation.hpp"

#include <gmock/gmock.h>

#include <iostream>

#include "simulation/seeds.hpp"

namespace syntick::simulation {
namespace {

using testing::IsEmpty;

Options make_small_options(Defect defect) {
  return {.server_count = 8, .duration_ms = 90'000, .defect = defect};
}

using SeedTest = SeededTest;

TEST_P(SeedTest, AllPromisesHold) {
  const uint32_t server_count = std::stoul(get_setting("SYNTICK_SERVER_COUNT", kIsSanitized ? "20" : "200"));
  Report report = run_simulation({.seed = GetParam(), .server_count = server_count});
  RecordProperty("packet digest", std::to_string(report.packet_digest));
  for (const auto& [promise, description] : report.violations) {
    ADD_FAILURE() << "SYNTICK_SEEDS=" << GetParam() << " SYNTICK_SERVER_COUNT=" << server_count << ": "
                  << get_name(promise) << " " << description;
  }
  for (const auto& [name, count] : report.event_counts) RecordProperty(name, std::to_string(count));
  // A run that exercised nothing would also have no violation.
  for (const char* name : {"client SYNs answered by a filter", "client SYNs answered by a server", "crashes",
                           "sessions completed", "sessions completed on a reused tuple", "retire steps",
                           "genuine cookies presented", "forgeries presented", "expired keys presented",
                           "servers unready", "filters ejected", "insertions checked"}) {
    EXPECT_GT(report.event_counts[name], 0U) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeedTest, get_seeds(kIsSanitized ? "3" : "1-3"),
                         testing::PrintToStringParamName());

TEST(Simulation, SeedDeterminesTheRun) {
  Options options = make_small_options(Defect::kNone);
  const Report report = run_simulation(options);
  EXPECT_THAT(report.violations, IsEmpty());
  EXPECT_EQ(run_simulation(options), report);
  ++options.seed;
  EXPECT_NE(run_simulation(options).packet_digest, report.packet_digest);
}

class DefectTest : public testing::TestWithParam<std::pair<Promise, Defect>> {};

// A short run may lack the fault that exposes the defect.
TEST_P(DefectTest, CheckerDetectsTheDefect) {
  constexpr uint64_t kMaxSeed = 8;
  const auto [promise, defect] = GetParam();
  for (Options options = make_small_options(defect); options.seed <= kMaxSeed; ++options.seed) {
    options.stop_at_violation = promise;
    Report report = run_simulation(options);
    if (!report.violations.contains(promise)) continue;
    std::cout << "detected with seed " << options.seed << " " << report.violations[promise] << "\n";
    options.defect = Defect::kNone;
    // SeedDeterminesTheRun is the control for seed 1.
    if (options.seed == 1) return;
    EXPECT_THAT(run_simulation(options).violations, IsEmpty());
    return;
  }
  FAIL() << "no violation with seeds 1 to " << kMaxSeed;
}

INSTANTIATE_TEST_SUITE_P(Promises, DefectTest,
                         testing::Values(std::pair(Promise::kP1, Defect::kUnconfirmedSteps),
                                         std::pair(Promise::kP2, Defect::kUnstableRouting),
                                         std::pair(Promise::kP3, Defect::kLeakedSecret),
                                         std::pair(Promise::kP4, Defect::kRewrittenCookies),
                                         std::pair(Promise::kP5, Defect::kLateExpiry),
                                         std::pair(Promise::kP6, Defect::kSynTable),
                                         std::pair(Promise::kP7, Defect::kRouteFollowsReadiness),
                                         std::pair(Promise::kP8, Defect::kUncheckedInsertions),
                                         std::pair(Promise::kWatch, Defect::kNoEjections)),
                         [](const auto& test) { return get_name(test.param.first); });

}  // namespace
}  // namespace syntick::simulation
