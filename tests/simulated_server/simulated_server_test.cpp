#include "server/simulated_server.hpp"

#include <gtest/gtest.h>

#include "packet/parse.hpp"
#include "support/random_syns.hpp"

namespace syntick::lab {
namespace {

using test::complete_handshake;

class SimulatedServerTest : public testing::Test, public PacketSink {
 protected:
  void send_packet(const Endpoint& peer, PacketView packet) override {
    ASSERT_EQ(parse_segment(packet, sent_segments.emplace_back()), ParseStatus::kOk);
    last_peer_port = peer.port;
  }

  Outcome receive_segment(const Segment& segment, uint16_t peer_port = 1) {
    const std::array<uint8_t, 16> payload{};
    std::array<uint8_t, 2 * kPacketReadSize> buffer{};
    const PacketView packet{buffer.data(), write_segment(segment, payload.data(), buffer.data())};
    return server.process_batch({&packet, 1}, {{}, peer_port}, keys, now_ms).outcomes[0];
  }

  Segment draw_completion() {
    Segment completion = complete_handshake(keys.keys[0], generator.draw_syn(generator.draw_flag()));
    completion.window = 1000;
    return completion;
  }

  void advance_time(int64_t duration_ms) {
    for (const int64_t end_ms = now_ms + duration_ms; now_ms < end_ms;) {
      now_ms = std::min(server.get_next_deadline_ms(now_ms), end_ms);
      server.run_timers(keys, now_ms);
    }
  }

  test::SynGenerator generator{1};
  LiveKeys keys = generator.draw_keys(3);
  int64_t now_ms = 0;
  SimulatedServer server{{.services = test::kServices, .admission = {.max_connections = 800}}, *this, now_ms};
  const ServerCounters& counters = server.get_counters();
  std::vector<Segment> sent_segments;
  uint16_t last_peer_port = 0;
};

TEST_F(SimulatedServerTest, OverloadShedsSynsAndNoCompletion) {
  server.update_load(0, {.overflow_count = 1, .is_drained = false});
  EXPECT_EQ(receive_segment(generator.draw_syn(true)), Outcome::kShed);
  receive_segment(draw_completion());
  EXPECT_EQ(counters.connections_open.get(), 1U);
}

TEST_F(SimulatedServerTest, FalseConnectionsTimeOutAndServiceReturns) {
  for (int count = 0; count < 800; ++count) receive_segment(draw_completion());
  advance_time(29'999);
  EXPECT_EQ(receive_segment(generator.draw_syn(true)), Outcome::kShed);
  advance_time(1);
  EXPECT_EQ(counters.connections_closed[static_cast<size_t>(CloseReason::kTimeout)].get(), 800U);
  EXPECT_EQ(receive_segment(generator.draw_syn(true)), Outcome::kSynAnswered);
}

TEST_F(SimulatedServerTest, ForgedAcksOnLiveTuplesDrawABoundedNumberOfReplies) {
  std::vector<Segment> segments(800);
  for (Segment& segment : segments) receive_segment(segment = draw_completion());
  for (int round = 0; round < 50; ++round) {
    for (Segment& segment : segments) {
      segment.sequence = generator.draw_word();
      segment.acknowledgement = generator.draw_word();
      receive_segment(segment);
    }
    advance_time(100);
  }
  EXPECT_LE(sent_segments.size(), 6000U);  // a burst of 1000, then 1000 per second
  EXPECT_EQ(counters.connections_open.get(), 800U);
}

TEST_F(SimulatedServerTest, OnlyAnInWindowSegmentMovesAConnectionToAnotherPeer) {
  Segment segment = draw_completion();
  receive_segment(segment, 1);
  segment.payload_size = 10;
  receive_segment(segment, 2);
  EXPECT_EQ(last_peer_port, 2);
  segment.sequence += 1U << 30;
  receive_segment(segment, 3);
  advance_time(1000);
  EXPECT_EQ(counters.retransmissions.get(), 1U);
  EXPECT_EQ(last_peer_port, 2);
}

}  // namespace
}  // namespace syntick::lab
