// The shedder in a loop with a model of a worker and its receive queue, on a virtual clock.
#include "responder/shedder.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

namespace syntick {
namespace {

constexpr double kAnswerCostNs = 100;
constexpr double kShedCostNs = 35;
constexpr double kCapacity = 1e9 / kAnswerCostNs;
constexpr uint32_t kReceiveSize = 1024;
// In packets: the socket buffers of an unprivileged and of a privileged filter.
constexpr double kSmallQueue = 60'000;
constexpr double kLargeQueue = 500'000;

struct Totals {
  double answered = 0;
  double shed = 0;
  double overflowed = 0;
};

class WorkerModel {
 public:
  explicit WorkerModel(double queue_capacity) : queue_capacity_(queue_capacity) {}

  Totals run_load(double syn_rate, double duration_s, double initial_stall_s = 0) {
    Totals totals;
    const double end_ns = now_ns_ + duration_s * 1e9;
    for (double busy_ns = initial_stall_s * 1e9; now_ns_ < end_ns;) {
      now_ns_ += busy_ns;
      queued_ += syn_rate * busy_ns / 1e9;
      const double overflowed = std::max(queued_ - queue_capacity_, 0.0);
      const auto count = static_cast<uint32_t>(std::min<double>(queued_ - overflowed, kReceiveSize));
      queued_ -= overflowed + count;
      delay_ns_ = queued_ / syn_rate * 1e9;
      shedder_.update_load(static_cast<int64_t>(now_ns_),
                           {.delay_ns = static_cast<int64_t>(delay_ns_),
                            .overflow_count = static_cast<uint32_t>(std::ceil(overflowed)),
                            .fill_share = static_cast<uint32_t>(kFullShare * queued_ / queue_capacity_),
                            .is_drained = count < kReceiveSize});
      const uint32_t answered = shedder_.get_reply_budget(count);
      totals = {totals.answered + answered, totals.shed + count - answered, totals.overflowed + overflowed};
      busy_ns = std::max(answered * kAnswerCostNs + (count - answered) * kShedCostNs, 1000.0);
    }
    return totals;
  }

  double get_delay_ms() const { return delay_ns_ / 1e6; }

 private:
  double queue_capacity_;
  Shedder shedder_;
  double now_ns_ = 1e12;
  double queued_ = 0;
  double delay_ns_ = 0;
};

TEST(ShedderTest, ShedsNothingBelowCapacity) {
  EXPECT_EQ(WorkerModel(kSmallQueue).run_load(0.95 * kCapacity, 1).shed, 0);
}

TEST(ShedderTest, ShedsNothingAfterAStallThatTheQueueAbsorbs) {
  WorkerModel worker(kLargeQueue);
  worker.run_load(0.6 * kCapacity, 0.2);
  EXPECT_EQ(worker.run_load(0.6 * kCapacity, 1, 0.03).shed, 0);
}

TEST(ShedderTest, ShedsALargeBacklogAfterALongPauseButNotASmallOne) {
  for (const bool is_small : {false, true}) {
    Shedder shedder;
    shedder.update_load(1'000'000'000, {.delay_ns = 500'000'000, .is_drained = false, .is_small = is_small});
    EXPECT_EQ(shedder.get_reply_budget(256), is_small ? 256 : 0);
  }
}

TEST(ShedderTest, AtTwiceTheCapacityTheQueueStaysShortAndServiceReturns) {
  for (const double queue_capacity : {kSmallQueue, kLargeQueue}) {
    WorkerModel worker(queue_capacity);
    worker.run_load(0.5 * kCapacity, 0.1);
    const Totals overload = worker.run_load(2 * kCapacity, 2);
    EXPECT_EQ(overload.overflowed, 0);
    EXPECT_GT(overload.answered, 2 * 0.4 * kCapacity);
    EXPECT_LT(worker.get_delay_ms(), 6);
    worker.run_load(0.5 * kCapacity, 0.05);
    EXPECT_EQ(worker.run_load(0.5 * kCapacity, 1).shed, 0);
  }
}

TEST(ShedderTest, AStandingQueueLeavesOneReplyForEvery16Packets) {
  for (const auto& [syn_count, reply_count] : {std::pair{1600U, 100}, {800U, 100}, {50U, 50}}) {
    Shedder shedder;
    shedder.count_packets(1600, syn_count);
    shedder.update_load(1'000'000'000, {.delay_ns = 10'000'000, .is_drained = false});
    EXPECT_EQ(shedder.get_reply_budget(syn_count), reply_count);
  }
}

TEST(ShedderTest, IssuesNoCookieWhileTheKernelReportsOverflow) {
  Shedder shedder;
  shedder.update_load(1, {.overflow_count = 1});
  EXPECT_EQ(shedder.get_reply_budget(256), 0);
  shedder.update_load(2, {});
  EXPECT_EQ(shedder.get_reply_budget(256), 256);
}

}  // namespace
}  // namespace syntick
