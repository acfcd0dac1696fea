#include "filter/early_drop.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "tunnel/loopback.hpp"

namespace syntick::test {
namespace {

// A worker that answers one message for each 1,000 ns. Returns its replies, as a share of that capacity.
double run_interval(EarlyDropController& controller, double offered_load, double shed_cost) {
  constexpr double kCapacity = EarlyDropController::kIntervalNs / 1000.0;
  const double received_load = std::min(offered_load * controller.get_pass_share(), 1 / shed_cost);
  const double answered_load = std::min(received_load, (1 - received_load * shed_cost) / (1 - shed_cost));
  const auto count = [](double load) { return static_cast<uint64_t>(std::max(load, 0.0) * kCapacity); };
  controller.update({.duration_ns = EarlyDropController::kIntervalNs,
                     .busy_ns = static_cast<int64_t>(1000 * count(std::min(received_load, 1.0))),
                     .received_message_count = count(received_load),
                     .dropped_message_count = count(offered_load - received_load),
                     .packet_count = count(received_load),
                     .shed_count = count(received_load - answered_load)});
  return answered_load;
}

TEST(EarlyDrop, KeepsTheRepliesNearTheCapacityAndEndsWithTheOverload) {
  for (const double shed_cost : {0.2, 0.4, 0.5}) {
    for (const double offered_load : {6.0, 10.0, 100.0}) {
      EarlyDropController controller;
      EXPECT_NEAR(run_interval(controller, offered_load, shed_cost), 0, 1e-9);
      for (int count = 0; count < 8; ++count) run_interval(controller, offered_load, shed_cost);
      EXPECT_GT(run_interval(controller, offered_load, shed_cost), 0.8) << shed_cost << " " << offered_load;
      run_interval(controller, 1.5, shed_cost);
      EXPECT_FALSE(controller.is_dropping());
    }
  }
}

TEST(EarlyDrop, DoesNotStartForAPauseOrWhileSheddingIsEnough) {
  EarlyDropController controller;
  run_interval(controller, 100, 0.4);
  for (int count = 0; count < 5; ++count) {
    run_interval(controller, 2.4, 0.4);
    EXPECT_FALSE(controller.is_dropping());
  }
}

TEST(EarlyDrop, TheKernelDropsOnlyMessagesThatHoldNothingButSyns) {
  const auto make_segment = [](uint32_t flow_index, uint8_t flags) {
    return make_packet(64, flow_index, flags);
  };
  const Bytes syns = join_bytes({make_segment(0, kSyn), make_segment(1, kSyn), make_segment(2, kSyn | 0xc0)});
  const Bytes padding(kSmallPacketSize - 64);
  const Bytes padded_syns = join_bytes({make_segment(0, kSyn), padding, make_segment(1, kSyn), padding});
  const UdpSocket sender = open_socket();
  const UdpSocket receiver = open_socket();
  set_early_drop(receiver, 0.5);
  set_early_drop(receiver, 0);
  for (const uint32_t flow_index : {0, 1}) {
    for (const uint8_t flags : {kAck, kRst, kFin}) {
      const Bytes segment = make_segment(flow_index, flags);
      for (const Bytes& datagram : {segment, join_bytes({syns, segment}), join_bytes({segment, syns}),
                                    join_bytes({padded_syns, segment})}) {
        send_datagram(sender, receiver, syns);
        send_datagram(sender, receiver, padded_syns);
        send_datagram(sender, receiver, make_segment(flow_index, kSyn));
        send_datagram(sender, receiver, datagram);
        ASSERT_EQ(receive_datagram(receiver), datagram);
      }
    }
  }
  for (const uint32_t flow_index : {0, 1}) {
    Bytes health_check = make_packet(40, flow_index, kSyn);
    health_check[flow_index == 0 ? 9 : 6] = IPPROTO_UDP;
    send_datagram(sender, receiver, health_check);
    ASSERT_EQ(receive_datagram(receiver), health_check);
  }
  set_early_drop(receiver, 1);
  send_datagram(sender, receiver, syns);
  EXPECT_EQ(receive_datagram(receiver), syns);
}

}  // namespace
}  // namespace syntick::test
