#include "filter/dpdk/steal_policy.hpp"

#include <gtest/gtest.h>

namespace syntick {
namespace {

constexpr int64_t kFloodStartNs = 5'000'000'000;
constexpr int64_t kDelayNs = StealPolicy::kDelayNs;

TEST(StealPolicy, LeavesATrickleToASleepingWorker) {
  StealPolicy policy;
  EXPECT_FALSE(policy.allows_stealing(kFloodStartNs));
  policy.record_poll(kFloodStartNs, StealPolicy::kMinBurstSize - 1, true);
  EXPECT_FALSE(policy.allows_stealing(2 * kFloodStartNs));
}

TEST(StealPolicy, AllowsStealingOnceAFloodedWorkerStalls) {
  StealPolicy policy;
  int64_t now_ns = kFloodStartNs;
  for (int count = 0; count < 100; ++count, now_ns += kDelayNs / 2) {
    EXPECT_FALSE(policy.allows_stealing(now_ns));
    policy.record_poll(now_ns, count % 2 == 0 ? 200 : 0, true);
  }
  EXPECT_TRUE(policy.allows_stealing(now_ns + kDelayNs / 2));
}

TEST(StealPolicy, AllowsStealingUntilABacklogIsGone) {
  StealPolicy policy;
  int64_t now_ns = kFloodStartNs;
  for (; now_ns < kFloodStartNs + 100 * kDelayNs; now_ns += kDelayNs / 4) {
    policy.record_poll(now_ns, 256, false);
    EXPECT_EQ(policy.allows_stealing(now_ns), now_ns >= kFloodStartNs + kDelayNs);
  }
  policy.record_poll(now_ns, 10, true);
  EXPECT_FALSE(policy.allows_stealing(now_ns));
}

TEST(StealPolicy, EndsWithTheFlood) {
  StealPolicy policy;
  policy.record_poll(kFloodStartNs, 256, false);
  policy.record_poll(kFloodStartNs + StealPolicy::kFloodHoldNs, 0, true);
  EXPECT_FALSE(policy.allows_stealing(2 * kFloodStartNs));
}

}  // namespace
}  // namespace syntick
