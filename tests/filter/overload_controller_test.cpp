// OverloadController against a model of one CPU and its receive ring.
#include "filter/bpf/overload_controller.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace syntick::test {
namespace {

constexpr double kCapacity = 1e6;  // frames per second while every SYN is answered
constexpr double kIntervalS = 0.02;
constexpr double kSampleSize = BacklogEstimator::kSampleSize;
constexpr double kRingSize = 1024;
constexpr uint32_t kMonitorPeriod = 13;  // LossDetector::kSampleIntervalMs, in intervals

struct Model {
  double load;                      // in units of kCapacity
  double drop_cost = 0.25;          // relative to a reply's
  double selection_cost = 0;        // likewise; added to each frame while any SYN is shed
  double min_loss = 0;              // that shedding does not prevent
  uint32_t counter_period = 1;      // in intervals
  uint32_t pause_period = 1000000;  // two intervals in this many lose 10% of their frames in any case
  bool can_poller_sleep = true;
};

struct Result {
  double loss = 0;
  double reply_share = 0;
};

class OverloadControllerTest : public testing::Test {
 protected:
  Result run_model(const Model& model, double duration_s) {
    const auto interval_count = static_cast<uint32_t>(std::lround(duration_s / kIntervalS));
    const double offered_count = model.load * kCapacity * kIntervalS;
    Result result;
    for (uint32_t index = 0; index < interval_count; ++index, ++interval_index_) {
      const double pause_loss = (interval_index_ + 2) % model.pause_period < 2 ? 0.1 : model.min_loss;
      const Result interval = run_interval(model, pause_loss);
      result.loss += interval.loss / interval_count;
      result.reply_share += interval.reply_share / interval_count;
      unreported_count_ += offered_count * interval.loss;
      processed_count_ += offered_count * (1 - interval.loss);
      if (interval_index_ % model.counter_period == 0) reported_count_ += std::exchange(unreported_count_, 0);
      if ((interval_index_ + 1) % kMonitorPeriod == 0) report_load();
    }
    return result;
  }

  double get_reply_share() const {
    return std::max(1 - static_cast<double>(controller_.get_shed_share(sample_end_ns_)) / kFullShare,
                    1.0 / Shedder::kMaxPacketsPerReply);
  }

  OverloadController controller_{};

 private:
  void report_load() {
    const double total_count = std::exchange(processed_count_, 0) + reported_count_;
    controller_.report_load(
        static_cast<uint64_t>(total_count / (kMonitorPeriod * kIntervalS)),
        static_cast<uint32_t>(kFullShare * std::exchange(reported_count_, 0) / total_count));
  }

  // Frames arrive evenly. The interval starts with a pause that outlasts the ring by `pause_loss` of it.
  Result run_interval(const Model& model, double pause_loss) {
    const double rate = model.load * kCapacity;
    double pause_s = pause_loss == 0 ? 0 : pause_loss * kIntervalS + (kRingSize - queued_count_) / rate;
    const double start_s = now_s_;
    Result result;
    while (now_s_ < (interval_index_ + 1) * kIntervalS) {
      const double share = get_reply_share();
      const double cost =
          model.drop_cost + share * (1 - model.drop_cost) + (share < 1 ? model.selection_cost : 0);
      const double busy_s = kSampleSize * cost / kCapacity + std::exchange(pause_s, 0);
      const double backlog = queued_count_ + rate * busy_s - kSampleSize;
      const double sample_s = busy_s + std::max(-backlog, 0.0) / rate;
      queued_count_ = std::clamp(backlog, 0.0, kRingSize);
      result.loss += std::max(backlog - kRingSize, 0.0) / (rate * kIntervalS);
      result.reply_share += share * sample_s;
      now_s_ += sample_s;
      sample_end_ns_ = static_cast<uint64_t>(now_s_ * 1e9);
      controller_.add_sample(
          {sample_end_ns_, static_cast<uint64_t>(sample_s * 1e9),
           backlog > 0 || !model.can_poller_sleep ? RingState::kBacklogged : RingState::kEmptied});
    }
    result.reply_share /= now_s_ - start_s;
    return result;
  }

  uint32_t interval_index_ = 0;
  double now_s_ = 0;
  uint64_t sample_end_ns_ = 0;
  double queued_count_ = 0;
  double unreported_count_ = 0;
  // Since the last report_load().
  double reported_count_ = 0;
  double processed_count_ = 0;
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
  EXPECT_EQ(get_reply_share(), 1);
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

TEST_F(OverloadControllerTest, NothingIsShedWhileOtherWorkKeepsThePollerAwake) {
  uint64_t now_ns = 0;
  // The poller alternates with a process, or spends 10 us on each frame.
  for (const auto& [other_state, sample_ns] : {std::pair{RingState::kUnknown, 400'000U},
                                               {RingState::kUnknown, 1'280'000U},
                                               {RingState::kBacklogged, 2'560'000U}}) {
    for (uint32_t index = 0; index < 10'000; ++index) {
      now_ns += sample_ns;
      controller_.add_sample({now_ns, sample_ns, index % 2 == 0 ? RingState::kBacklogged : other_state});
      ASSERT_EQ(controller_.get_shed_share(now_ns), 0) << sample_ns;
    }
  }
}

TEST_F(OverloadControllerTest, ASlowCpuShedsAndSoDoesASharedOneThatLosesFrames) {
  constexpr uint64_t kSampleNs = 1'000'000;
  for (const bool is_shared : {false, true}) {
    controller_ = {};
    if (is_shared) controller_.report_load(500'000, kFullShare / 2);
    uint64_t now_ns = 0;
    for (uint32_t index = 0; index < 200; ++index) {
      now_ns += kSampleNs;
      controller_.add_sample(
          {now_ns, kSampleNs, is_shared && index % 2 == 0 ? RingState::kUnknown : RingState::kBacklogged});
    }
    EXPECT_GT(controller_.get_shed_share(now_ns), 0) << is_shared;
  }
}

TEST_F(OverloadControllerTest, TheCostOfSelectingSynsDoesNotProlongTheShedding) {
  EXPECT_LT(run_model({.load = 1.5, .selection_cost = 0.2}, 5).loss, 0.005);
  run_model({.load = 0.9, .selection_cost = 0.2}, 0.2);
  EXPECT_NEAR(run_model({.load = 0.9, .selection_cost = 0.2}, 5).reply_share, 1, 1e-9);
}

TEST_F(OverloadControllerTest, SheddingContinuesWhileItPreventsMostOfTheLoss) {
  EXPECT_LT(run_model({.load = 4}, 30).loss, 0.17);  // 0.75 without shedding
}

TEST_F(OverloadControllerTest, ASuspensionEndsWithItsOverload) {
  run_model({.load = 10}, 1);
  run_model({.load = 0.03}, 2);
  EXPECT_LT(run_model({.load = 1.5}, 3).loss, 0.01);
  run_model({.load = 10}, 2);
  run_model({.load = 1.5}, 0.6);
  EXPECT_LT(run_model({.load = 1.5}, 3).loss, 0.005);
}

TEST_F(OverloadControllerTest, APollerThatNeverSleepsShedsOnlyBeyondItsCapacity) {
  EXPECT_GT(run_model({.load = 0.7, .can_poller_sleep = false}, 60).reply_share, 0.99);
  run_model({.load = 1.4, .can_poller_sleep = false}, 0.6);
  EXPECT_LT(run_model({.load = 1.4, .can_poller_sleep = false}, 30).loss, 0.005);
}

}  // namespace
}  // namespace syntick::test
