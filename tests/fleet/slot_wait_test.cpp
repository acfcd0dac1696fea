#include "fleet/status/slot_wait.hpp"

#include <gtest/gtest.h>

#include "fleet/fleet_model.hpp"

namespace syntick::test {
namespace {

// `slot_time_ms` is the servers' time since the start of a slot of 70 s.
int64_t get_model_wait_ms(int64_t filter_offset_ms, int64_t slot_time_ms) {
  FleetModel fleet;
  fleet.nodes[0].clock_offset_ms = filter_offset_ms;
  fleet.time_ms = kSlotStartMs + slot_time_ms - FleetModel::kPollIntervalMs;
  std::vector<NodeStatus> statuses = fleet.poll_nodes();
  for (NodeStatus& status : statuses)
    status.report.request_time_ms = status.report.reply_time_ms = fleet.time_ms;
  return get_slot_wait_ms(make_view(fleet.master, std::move(statuses), fleet.time_ms));
}

TEST(SlotWait, LastsUntilTheLastNodeEntersTheSlot) {
  EXPECT_EQ(get_model_wait_ms(-4800, 67'900), 0);
  EXPECT_EQ(get_model_wait_ms(-4800, 68'000), 6800);
  EXPECT_EQ(get_model_wait_ms(-4800, 200), 4600);
  EXPECT_EQ(get_model_wait_ms(-4800, 4800), 0);
  EXPECT_EQ(get_model_wait_ms(4800, 66'000), 4000);
  EXPECT_EQ(get_model_wait_ms(4800, 0), 0);
}

TEST(SlotWait, IsZeroForEqualClocksAndForAWrongOne) {
  EXPECT_EQ(get_model_wait_ms(1, 69'500), 0);
  EXPECT_EQ(get_model_wait_ms(-6000, 200), 0);
}

}  // namespace
}  // namespace syntick::test
