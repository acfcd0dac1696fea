#include "fleet/rotation/stopped_nodes.hpp"

#include <gtest/gtest.h>

namespace syntick {
namespace {

bool poll_stopped_node(StoppedNodes& nodes, bool is_process_stopped, int64_t start_ms) {
  NodeStatus status{};
  status.node.name = "server";
  status.is_process_stopped = is_process_stopped;
  nodes.record_poll({&status, 1}, start_ms, start_ms + 2000);
  return nodes.has_lease_ended("server");
}

TEST(StoppedNodesTest, LeaseEndsAMinuteAfterTheFirstFailedPollHasEnded) {
  StoppedNodes nodes;
  EXPECT_FALSE(poll_stopped_node(nodes, true, 0));
  EXPECT_FALSE(poll_stopped_node(nodes, true, 61'999));
  EXPECT_TRUE(poll_stopped_node(nodes, true, 62'000));
}

TEST(StoppedNodesTest, ReplyOrUnreachableHostRestartsTheWait) {
  StoppedNodes nodes;
  EXPECT_FALSE(poll_stopped_node(nodes, true, 0));
  EXPECT_FALSE(poll_stopped_node(nodes, false, 70'000));
  EXPECT_FALSE(poll_stopped_node(nodes, true, 80'000));
  EXPECT_TRUE(poll_stopped_node(nodes, true, 142'000));
}

}  // namespace
}  // namespace syntick
