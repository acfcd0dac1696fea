// OverloadController against a model of one CPU and its receive ring.
#include "filter/overload_controller.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace syntick::test {
namespace {

constexpr double kCapacity = 1e6;  // frames per second while every SYN is answered
constexpr double kIntervalS = OverloadController::kSampleIntervalNs / 1e9;

struct Model {
  double load;                      // in units of kCapacity
  double drop_cost = 0.25;          // relative to a reply's
  double min_loss = 0;              // that shedding does not prevent
  uint32_t counter_period = 1;      // in samples
  uint32_t pause_period = 1000000;  // two samples in this many lose 10% of their frames in any case
};

struct Result {
  double loss = 0;
  double reply_share = 0;
};

class OverloadControllerTest : public testing::Test {
 protected:
  Result run_model(const Model& model, double duration_s) {
    const auto sample_count = static_cast<uint32_t>(std::lround(duration_s / kIntervalS));
    Result result;
    for (uint32_t index = 0; index < sample_count; ++index, ++sample_index_) {
      const double share = controller_.get_reply_share();
      const double cost = model.drop_cost + share * (1 - model.drop_cost);
      const double pause_loss = (sample_index_ + 2) % model.pause_period < 2 ? 0.1 : model.min_loss;
      const double loss = std::max(1 - 1 / (model.load * cost), pause_loss);
      const double offered_count = model.load * kCapacity * kIntervalS;
      unreported_count_ += static_cast<uint64_t>(offered_count * loss);
      const bool is_reported = sample_index_ % model.counter_period == 0;
      controller_.add_sample({OverloadController::kSampleIntervalNs,
                              static_cast<uint64_t>(offered_count * (1 - loss)),
                              is_reported ? std::exchange(unreported_count_, 0) : 0});
      result.loss += loss / sample_count;
      result.reply_share += share / sample_count;
    }
    return result;
  }

  OverloadController controller_;
  uint32_t sample_index_ = 0;
  uint64_t unreported_count_ = 0;
};

TEST_F(OverloadControllerTest, NothingIsShedBelowCapacity) {
  EXPECT_NEAR(run_model({.load = 0.99}, 60).reply_share, 1, 1e-9);
}

TEST_F(OverloadControllerTest, NothingIsShedForPausesOfTheCpu) {
  EXPECT_NEAR(run_model({.load = 0.6, .pause_period = 10}, 60).reply_share, 1, 1e-9);
}

TEST_F(OverloadControllerTest, APauseAtAFloodsOnsetShedsFewSyns) {
  run_model({.load = 0.6, .min_loss = 0.1}, 0.04);
  EXPECT_GT(run_model({.load = 0.6, .min_loss = 0.01}, 5).reply_share, 0.7);
  EXPECT_NEAR(run_model({.load = 0.6, .min_loss = 0.01}, 60).reply_share, 1, 1e-9);
}

TEST_F(OverloadControllerTest, AnOverloadCostsSynsAndLeavesTheCpuBusy) {
  for (const double load : {1.2, 2.0, 3.0}) {
    controller_ = {};
    run_model({.load = load}, 0.3);
    const Result result = run_model({.load = load}, 30);
    EXPECT_LT(result.loss, 0.005) << load;
    EXPECT_GT(result.reply_share, 0.95 * (1 / load - 0.25) / 0.75) << load;
  }
}

TEST_F(OverloadControllerTest, PausesDoNotEndTheShedding) {
  run_model({.load = 1.5}, 1);
  EXPECT_LT(run_model({.load = 1.5, .pause_period = 3}, 30).loss, 0.07);  // the pauses' own
}

TEST_F(OverloadControllerTest, AllSynsAreAnsweredAgainOnceTheLoadFalls) {
  run_model({.load = 2}, 5);
  run_model({.load = 0.9}, 4);
  EXPECT_EQ(controller_.get_reply_share(), 1);
}

TEST_F(OverloadControllerTest, ADriverMayReportOverflowsOncePerSecond) {
  run_model({.load = 2, .counter_period = 50}, 4);
  const Result result = run_model({.load = 2, .counter_period = 50}, 60);
  EXPECT_LT(result.loss, 0.005);
  EXPECT_GT(result.reply_share, 0.25);
}

TEST_F(OverloadControllerTest, SynsAreNotShedInVain) {
  for (const Model& model :
       {Model{.load = 1.3, .drop_cost = 0.85}, {.load = 2, .drop_cost = 0.85}, {.load = 10}}) {
    controller_ = {};
    EXPECT_GT(run_model(model, 60).reply_share, 0.99) << model.load;
  }
}

}  // namespace
}  // namespace syntick::test
