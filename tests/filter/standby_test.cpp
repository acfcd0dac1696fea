#include "responder/standby.hpp"

#include <gtest/gtest.h>

#include <random>

#include "filter/policy.hpp"

namespace syntick::test {
namespace {

class StandbyTest : public testing::TestWithParam<uint64_t> {
 protected:
  StandbyTest() {
    standby_.rate.store(GetParam());
    standby_.hold_ns.store(kHoldNs);
  }

  // Poisson arrivals at `load` times the standby rate. Returns the time until the first SYN that is passed
  // or, without `is_passed`, answered; `duration_ns` if there is none.
  uint64_t wait_for_decision(bool is_passed, double load, uint64_t duration_ns) {
    std::exponential_distribution<double> gap_ns(load * static_cast<double>(GetParam()) / 1e9);
    const uint64_t start_ns = now_ns_;
    for (; now_ns_ < start_ns + duration_ns; now_ns_ += static_cast<uint64_t>(gap_ns(engine_))) {
      if (standby_.should_pass_syns(1, now_ns_) == is_passed) return now_ns_ - start_ns;
    }
    return duration_ns;
  }

  static constexpr uint64_t kHoldNs = 2 * kSecondNs;
  Standby standby_{};
  uint64_t now_ns_ = 1000 * kSecondNs;
  std::mt19937_64 engine_{1};
};

TEST_P(StandbyTest, AnswersFromAFloodsOnsetUntilTheHoldTimeAfterItsEnd) {
  for (int pulse = 0; pulse < 3; ++pulse) {
    EXPECT_EQ(wait_for_decision(false, 0.8, 5 * kSecondNs), 5 * kSecondNs);
    const double flood_load = std::max(2.0, 3000 / static_cast<double>(GetParam()));
    EXPECT_LT(wait_for_decision(false, flood_load, kSecondNs), 50 * kMillisecondNs);
    EXPECT_EQ(wait_for_decision(true, flood_load, 2 * kHoldNs), 2 * kHoldNs);
    EXPECT_FALSE(standby_.is_standing_by(now_ns_));
    EXPECT_NEAR(static_cast<double>(wait_for_decision(true, 0.5, 2 * kHoldNs)), kHoldNs, 0.1 * kHoldNs);
    EXPECT_TRUE(standby_.is_standing_by(now_ns_));
  }
}

TEST_P(StandbyTest, SynsThatQueuedDuringAStallAreNoFlood) {
  const auto syn_count = static_cast<uint32_t>(GetParam() * 3 / 10);
  EXPECT_TRUE(standby_.should_pass_syns(syn_count, now_ns_, 400 * kMillisecondNs));
  EXPECT_FALSE(standby_.should_pass_syns(4 * syn_count, now_ns_ + kSecondNs));
}

TEST_P(StandbyTest, RateOfZeroAlwaysAnswers) {
  standby_.rate.store(0);
  EXPECT_FALSE(standby_.should_pass_syns(1, now_ns_));
  EXPECT_FALSE(standby_.is_standing_by(now_ns_));
}

INSTANTIATE_TEST_SUITE_P(Rates, StandbyTest, testing::Values(100, 5000, 200'000));

TEST(Standby, ToleratesTheMinimumBurstAtAnyRate) {
  for (const uint64_t rate : {1, 7, 20, 63, 300}) {
    const auto state = make_filter_state({.standby_rate = rate});
    uint64_t passed_count = 0;
    while (state->standby.should_pass_syns(1, 1000 * kSecondNs)) ++passed_count;
    EXPECT_EQ(passed_count, Standby::kMinBurstSize) << rate;
  }
}

TEST(Standby, HigherRateEndsNoStandby) {
  FilterPolicy policy{.standby_rate = 2};
  const auto state = make_filter_state(policy);
  ASSERT_TRUE(state->standby.should_pass_syns(50, 1000 * kSecondNs));
  policy.standby_rate = 10'000;
  policy.apply_limits(*state);
  EXPECT_TRUE(state->standby.should_pass_syns(1, 1001 * kSecondNs));
}

TEST(Standby, ShorterHoldAppliesToTheHoldInProgress) {
  FilterPolicy policy{.standby_rate = 100, .standby_hold_s = 3600};
  const auto state = make_filter_state(policy);
  ASSERT_FALSE(state->standby.should_pass_syns(500, 1000 * kSecondNs));
  policy.standby_hold_s = 2;
  policy.apply_limits(*state);
  EXPECT_FALSE(state->standby.is_standing_by(1001 * kSecondNs));
  EXPECT_TRUE(state->standby.should_pass_syns(1, 1002 * kSecondNs));
}

}  // namespace
}  // namespace syntick::test
