#include "server/completion/search_queue.hpp"

#include <gtest/gtest.h>

namespace syntick::server {
namespace {

constexpr int64_t kSearchTimeNs = 500'000;

// Fills the queue with segments of `payload_size`, and returns the share of 10 s that their searches take.
double measure_search_share(SearchQueue& queue, uint16_t payload_size) {
  Deferral deferral{};
  deferral.segment.payload_size = payload_size;
  while (queue.push_segment(deferral)) continue;
  int64_t search_count = 0;
  for (int64_t now_ms = 1'000'000; now_ms < 1'010'000; ++now_ms) {
    if (!queue.pop_segment(now_ms)) continue;
    queue.charge_time(deferral, now_ms, kSearchTimeNs);
    ++search_count;
  }
  return static_cast<double>(search_count * kSearchTimeNs) / 10e9;
}

TEST(SearchQueue, GivesDataASixthOfACore) {
  SearchQueue queue;
  EXPECT_NEAR(measure_search_share(queue, 1), 0.16, 0.005);
}

TEST(SearchQueue, FloodOfBareAcksTakesLittleTimeAndDelaysNoData) {
  SearchQueue queue;
  EXPECT_NEAR(measure_search_share(queue, 0), 0.035, 0.005);
  Deferral data{};
  data.segment.payload_size = 1;
  ASSERT_TRUE(queue.push_segment(data));
  EXPECT_EQ(queue.pop_segment(1'010'000).value_or(Deferral{}).segment.payload_size, 1);
}

}  // namespace
}  // namespace syntick::server
