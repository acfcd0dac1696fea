#include <gtest/gtest.h>

#include "filter/loss_detector.hpp"

namespace syntick {
namespace {

class LossDetectorTest : public testing::Test {
 protected:
  // Adds `sample_count` samples with these increments. Returns whether a loss was reported after any of them.
  bool add_samples(int sample_count, uint64_t returned, uint64_t transmitted, uint64_t failures = 0,
                   uint64_t unhandled = 0) {
    bool has_loss = false;
    for (int index = 0; index < sample_count; ++index) {
      counts_.returned_before = counts_.returned_after += returned;
      if (counts_.transmitted) *counts_.transmitted += transmitted;
      counts_.transmit_failures += failures;
      counts_.unhandled += unhandled;
      detector_.add_sample(time_ms_ += LossDetector::kSampleIntervalMs, counts_);
      has_loss |= detector_.get_loss().has_value();
    }
    return has_loss;
  }

  LossDetector detector_;
  FrameCounts counts_{.transmitted = 0};
  int64_t time_ms_ = 0;
};

TEST_F(LossDetectorTest, ReportsOneDeadQueueOfEightWithinTwoSeconds) {
  EXPECT_FALSE(add_samples(20, 8000, 8000));
  EXPECT_TRUE(add_samples(7, 8000, 7000));
}

TEST_F(LossDetectorTest, ToleratesAFullTransmitRingUnderAFloodUntilMostFramesAreLost) {
  EXPECT_FALSE(add_samples(20, 500'000, 500'000));
  EXPECT_FALSE(add_samples(20, 500'000, 300'000, 200'000));
  EXPECT_TRUE(add_samples(7, 500'000, 100'000, 400'000));
}

TEST_F(LossDetectorTest, ReportsOneLostBurst) {
  add_samples(10, 0, 0);
  add_samples(1, 5, 0);
  EXPECT_TRUE(add_samples(1, 0, 0));
}

TEST_F(LossDetectorTest, ReportsOnlyALastingLossWhileTheLinkIsUnknown) {
  add_samples(10, 100, 100);
  counts_.is_link_known = false;
  EXPECT_FALSE(add_samples(3, 0, 0, 0, 100));
  EXPECT_FALSE(add_samples(10, 100, 100));
  EXPECT_TRUE(add_samples(4, 100, 0));
}

TEST_F(LossDetectorTest, ReportsABurstOnceTheLinkProvesUnchanged) {
  add_samples(10, 0, 0);
  counts_.is_link_known = false;
  EXPECT_FALSE(add_samples(2, 5, 0));
  counts_.is_link_known = true;
  detector_.confirm_link(time_ms_ - 1);
  EXPECT_FALSE(add_samples(1, 0, 0));
  detector_.confirm_link(time_ms_);
  EXPECT_TRUE(add_samples(1, 0, 0));
}

TEST_F(LossDetectorTest, UsesFailuresIfTheDriverDoesNotCountFrames) {
  counts_.transmitted.reset();
  EXPECT_FALSE(add_samples(20, 100, 0));
  EXPECT_TRUE(add_samples(2, 100, 0, 100));
}

TEST_F(LossDetectorTest, ReportsFramesThatReachTheHost) {
  EXPECT_TRUE(add_samples(3, 0, 0, 0, 10));
  EXPECT_EQ(detector_.get_loss()->unhandled_count, 20U);
}

TEST_F(LossDetectorTest, IgnoresFramesInFlightAndTheHostsOwnFailures) {
  EXPECT_FALSE(add_samples(10, 0, 0, 50));
  add_samples(10, 0, 0);
  EXPECT_FALSE(add_samples(1, 100, 0));
  EXPECT_FALSE(add_samples(1, 0, 100));
  EXPECT_FALSE(add_samples(10, 0, 0));
}

TEST_F(LossDetectorTest, IgnoresADelayBetweenTheReadings) {
  detector_.add_sample(0, {.returned_before = 0, .returned_after = 5000, .transmitted = 5000});
  counts_ = {.returned_after = 5000, .transmitted = 5000};
  EXPECT_FALSE(add_samples(10, 100, 100));
}

TEST_F(LossDetectorTest, IgnoresAResetOfTheDriversCounters) {
  add_samples(10, 100, 100, 1);
  counts_.transmitted = counts_.transmit_failures = 0;
  EXPECT_FALSE(add_samples(10, 100, 100));
}

TEST_F(LossDetectorTest, KeepsTheReportWithoutTrafficForTenSeconds) {
  add_samples(10, 100, 0);
  add_samples(40, 0, 0);
  EXPECT_TRUE(detector_.get_loss());
  add_samples(6, 0, 0);
  EXPECT_FALSE(detector_.get_loss());
}

TEST_F(LossDetectorTest, EndsTheReportWhenFramesReturn) {
  add_samples(10, 100, 0);
  add_samples(5, 100, 100);
  EXPECT_FALSE(detector_.get_loss());
}

}  // namespace
}  // namespace syntick
