#include <gtest/gtest.h>

#include <map>
#include <random>

#include "tcp/connection_table.hpp"
#include "tcp/timer_wheel.hpp"

namespace syntick::lab {
namespace {

Flow make_flow(uint32_t key) { return {{{0, 0, Address::kIpv4Marker, key >> 8}}, {}, uint8_t(key), 443}; }

TEST(ConnectionTableTest, AgreesWithAMapThroughGrowthAndErasure) {
  std::mt19937 engine(1);
  ConnectionTable<uint32_t> table;
  std::map<uint32_t, uint32_t> expected_indexes;
  for (int step = 0; step < 200'000; ++step) {
    const uint32_t key = engine() % 8000;
    const uint32_t index = table.find(make_flow(key));
    if (expected_indexes.contains(key)) {
      ASSERT_EQ(index, expected_indexes[key]);
      ASSERT_EQ(table[index], key + 1);
      table.erase(index);
      expected_indexes.erase(key);
    } else {
      ASSERT_EQ(index, kNoIndex);
      uint32_t& entry = table[expected_indexes[key] = table.insert(make_flow(key))];
      ASSERT_EQ(entry, 0U);
      entry = key + 1;
    }
  }
  size_t visit_count = 0;
  table.visit_indexes([&](uint32_t) { ++visit_count; });
  EXPECT_EQ(visit_count, expected_indexes.size());
  EXPECT_EQ(table.get_size(), expected_indexes.size());
}

TEST(TimerWheelTest, EveryTimerExpiresOnceAtItsEarliestDeadline) {
  std::mt19937 engine(1);
  TimerWheel wheel(0);
  std::map<uint32_t, int64_t> deadlines_ms;
  for (int64_t now_ms = 0; now_ms < 400'000; ++now_ms) {
    const uint32_t index = engine() % 100'000;
    if (engine() % 8 == 0) {
      wheel.cancel(index);
      deadlines_ms.erase(index);
    } else if (now_ms < 200'000) {
      const int64_t deadline_ms = now_ms + static_cast<int64_t>(engine() % (2U << engine() % 17));
      wheel.schedule(index, deadline_ms);
      int64_t& expected_ms = deadlines_ms.try_emplace(index, deadline_ms).first->second;
      expected_ms = std::min(expected_ms, deadline_ms);
    }
    const int64_t next_deadline_ms = wheel.get_next_deadline_ms(now_ms + 10);
    for (uint32_t expired = 0; (expired = wheel.pop_expired(now_ms)) != kNoIndex;) {
      ASSERT_LE(next_deadline_ms, now_ms);
      ASSERT_EQ(deadlines_ms.at(expired), now_ms);
      deadlines_ms.erase(expired);
    }
  }
  EXPECT_TRUE(deadlines_ms.empty());
}

}  // namespace
}  // namespace syntick::lab
