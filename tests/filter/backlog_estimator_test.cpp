// The XDP program's overload signal and its controller, in a loop with a model of a CPU and its receive ring.
#include "filter/bpf/backlog_estimator.hpp"

#include <gtest/gtest.h>

#include <random>

#include "filter/bpf/overload_controller.hpp"

namespace syntick {
namespace {

constexpr double kReplyNs = 300;
constexpr double kPollNs = 1000;
constexpr double kPollNsPerFrame = kPollNs / BacklogEstimator::kPollSize;
constexpr double kCpuCapacity = 1e9 / (kReplyNs + kPollNsPerFrame);
// With its part of the poll, such a drop costs a quarter of a reply.
constexpr double kCheapDropNs = 0.25 * (kReplyNs + kPollNsPerFrame) - kPollNsPerFrame;

struct RingSetup {
  PollerKind poller_kind;
  bool is_busy_polling;
  uint64_t ring_size;
  uint64_t interrupt_frame_count = 0;  // that Linux processes before it wakes the poller
};

// Shares of the frames that arrived.
struct RingShares {
  double answered = 0;
  double shed = 0;
  double lost = 0;
};

class BacklogEstimatorTest : public testing::TestWithParam<RingSetup> {
 protected:
  // SYNs arrive as a Poisson process.
  RingShares run_load(double load, double duration_s, double initial_pause_s = 0) {
    counts_ = {};
    syns_per_ns_ = load * kCpuCapacity / 1e9;
    const double end_ns = now_ns_ + duration_s * 1e9;
    for (now_ns_ += initial_pause_s * 1e9; now_ns_ < end_ns;) poll_ring();
    const double total = counts_.answered + counts_.shed + counts_.lost;
    return {counts_.answered / total, counts_.shed / total, counts_.lost / total};
  }

  // The share of the SYNs whose replies would exactly saturate the CPU.
  double get_max_answered_share(double load) const {
    return (1e9 / kCpuCapacity / load - kPollNsPerFrame - drop_ns_) / (kReplyNs - drop_ns_);
  }

  void check_overload(double load, double settling_time_s) {
    run_load(load, settling_time_s);
    const RingShares shares = run_load(load, 0.5);
    EXPECT_LT(shares.lost, 0.002) << load;
    EXPECT_GT(shares.answered / get_max_answered_share(load), 0.95) << load;
  }

  double drop_ns_ = 90;

 private:
  void poll_ring() {
    advance_clock(kPollNs);
    for (uint32_t count = 0; count < BacklogEstimator::kPollSize; ++count, --queued_count_) {
      if (queued_count_ == 0) {
        sleep_count_ += GetParam().is_busy_polling ? 0 : 1;
        awake_frame_count_ = 0;
        return;
      }
      ++awake_frame_count_;
      const auto now_ns = static_cast<uint64_t>(now_ns_);
      if (estimator_.count_frame() && estimator_.time_frame(now_ns)) {
        const bool is_in_interrupt = awake_frame_count_ < GetParam().interrupt_frame_count;
        controller_.add_sample(estimator_.finish_sample(
            {is_in_interrupt ? PollerKind::kOther : GetParam().poller_kind, 1, sleep_count_}));
        shedder_.count_packets(BacklogEstimator::kSampleSize, BacklogEstimator::kSampleSize);
        shedder_.set_shed_share(controller_.get_shed_share(now_ns));
      }
      const bool is_answered = engine_() % kFullShare < shedder_.get_reply_share();
      ++(is_answered ? counts_.answered : counts_.shed);
      advance_clock(is_answered ? kReplyNs : drop_ns_);
    }
  }

  void advance_clock(double duration_ns) {
    for (now_ns_ += duration_ns; arrival_ns_ <= now_ns_;
         arrival_ns_ += std::exponential_distribution(syns_per_ns_)(engine_)) {
      if (queued_count_ == GetParam().ring_size) {
        ++counts_.lost;
      } else {
        ++queued_count_;
      }
    }
  }

  std::mt19937_64 engine_{1};
  BacklogEstimator estimator_{};
  OverloadController controller_{};
  Shedder shedder_;
  RingShares counts_;
  double now_ns_ = 1e12;
  double arrival_ns_ = now_ns_;
  double syns_per_ns_ = 0;
  uint64_t queued_count_ = 0;
  uint64_t sleep_count_ = 0;
  uint64_t awake_frame_count_ = 0;
};

TEST_P(BacklogEstimatorTest, ShedsNothingBelowCapacityEvenAfterPauses) {
  EXPECT_EQ(run_load(0.95, 0.5).shed, 0);
  for (int index = 0; index < 5; ++index) EXPECT_EQ(run_load(0.7, 0.1, 0.01).shed, 0);
}

TEST_P(BacklogEstimatorTest, BeyondCapacityFewFramesAreLostAndServiceReturns) {
  for (const double load : {1.05, 1.5, 2.0}) check_overload(load, 0.1);
  run_load(0.1, 2);
  EXPECT_EQ(run_load(0.9, 0.1).shed, 0);
}

TEST_P(BacklogEstimatorTest, ShedsNothingBesideAProcessThatTakesHalfOfTheCpu) {
  for (int index = 0; index < 100; ++index) EXPECT_EQ(run_load(0.45, 0.006, 0.003).shed, 0);
}

TEST_P(BacklogEstimatorTest, AnOverloadLeavesTheCpuBusy) {
  drop_ns_ = kCheapDropNs;
  for (const double load : {1.2, 2.0, 3.0}) {
    run_load(0.01, 0.5);
    check_overload(load, 0.3);
  }
}

INSTANTIATE_TEST_SUITE_P(Pollers, BacklogEstimatorTest,
                         testing::Values(RingSetup{PollerKind::kSoftirqThread, false, 256},
                                         RingSetup{PollerKind::kSoftirqThread, false, 4096},
                                         RingSetup{PollerKind::kSoftirqThread, false, 1024, 3200},
                                         RingSetup{PollerKind::kNapiThread, false, 1024},
                                         RingSetup{PollerKind::kNapiThread, true, 256}));

}  // namespace
}  // namespace syntick
