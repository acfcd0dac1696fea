#include "filter/dpdk/idle_policy.hpp"

#include <gtest/gtest.h>

namespace syntick {
namespace {

constexpr int64_t kStartNs = 1'000'000'000;

// The share of 100 ms that a worker sleeps, if a frame arrives every `interval_ns` and a poll takes 1 µs.
double measure_sleep_share(IdlePolicy& policy, int64_t& now_ns, int64_t interval_ns) {
  constexpr int64_t kDurationNs = 100'000'000;
  int64_t slept_ns = 0;
  for (const int64_t end_ns = now_ns + kDurationNs; now_ns < end_ns;) {
    const int64_t sleep_ns = policy.get_sleep_ns(now_ns);
    const int64_t next_ns = now_ns + sleep_ns + 1000;
    policy.count_frames(next_ns / interval_ns - now_ns / interval_ns);
    slept_ns += sleep_ns;
    now_ns = next_ns;
  }
  return static_cast<double>(slept_ns) / kDurationNs;
}

TEST(IdlePolicy, PollsOnlyWhileFramesArriveFast) {
  IdlePolicy policy;
  int64_t now_ns = kStartNs;
  EXPECT_GT(measure_sleep_share(policy, now_ns, 10'000'000), 0.95);  // BFD alone
  EXPECT_GT(measure_sleep_share(policy, now_ns, 10'000), 0.95);
  EXPECT_LT(measure_sleep_share(policy, now_ns, 2'000), 0.01);
  EXPECT_GT(measure_sleep_share(policy, now_ns, 10'000), 0.95);
}

TEST(IdlePolicy, TheFirstFramesOfAFloodEndTheSleep) {
  IdlePolicy policy;
  EXPECT_EQ(policy.get_sleep_ns(kStartNs), IdlePolicy::kLongSleepNs);
  policy.count_frames(IdlePolicy::kBusyFrameCount);
  EXPECT_EQ(policy.get_sleep_ns(kStartNs + IdlePolicy::kLongSleepNs), 0);
}

TEST(IdlePolicy, SleepsBrieflyAfterAFrame) {
  IdlePolicy policy;
  policy.count_frames(1);
  EXPECT_EQ(policy.get_sleep_ns(kStartNs), IdlePolicy::kShortSleepNs);
  EXPECT_EQ(policy.get_sleep_ns(kStartNs + IdlePolicy::kSilenceNs - 1), IdlePolicy::kShortSleepNs);
  EXPECT_EQ(policy.get_sleep_ns(kStartNs + IdlePolicy::kSilenceNs), IdlePolicy::kLongSleepNs);
}

}  // namespace
}  // namespace syntick
