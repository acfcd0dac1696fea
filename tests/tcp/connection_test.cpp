#include "tcp/connection.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <utility>

namespace syntick::lab {
namespace {

using Bytes = std::vector<uint8_t>;

constexpr uint16_t kMss = 1400;
constexpr Flow kFlow{{{0, 0, Address::kIpv4Marker, 1}}, {{0, 0, Address::kIpv4Marker, 2}}, 1, 2};
// Sequence numbers and timestamps wrap early in every test.
constexpr uint32_t kClientSequence = 0xfffff000;
constexpr uint32_t kServerSequence = 0x7ffff000;
constexpr uint32_t kInitialTimestamp = 0xffffff00;

struct Packet {
  Segment segment;
  Bytes payload;
};

struct Peer {
  TcpConfig config;
  TcpConnection connection;
  Bytes received_bytes;
  std::vector<Packet> output;
  SequenceRange sack_block{};
  bool is_echoing = false;

  void open(uint32_t send_sequence, uint32_t receive_sequence) {
    connection.open({.send_sequence = send_sequence,
                     .receive_sequence = receive_sequence,
                     .send_window = 16384,
                     .receive_window = 16384,
                     .send_mss = kMss,
                     .receive_mss = kMss,
                     .send_window_scale = 7,
                     .receive_window_scale = 7,
                     .has_timestamps = true,
                     .has_ecn = true,
                     .timestamp_value = kInitialTimestamp,
                     .peer_timestamp_value = kInitialTimestamp,
                     .rtt_ms = static_cast<uint16_t>(send_sequence == kClientSequence ? 20 : 0)},
                    0);
  }
};

class PeerHost final : public TcpHost {
 public:
  PeerHost(Peer& peer, int64_t time_ms) : TcpHost(peer.config, kFlow, time_ms), peer_(peer) {}

  void send_segment(const Segment& segment, const uint8_t* payload) override {
    peer_.output.push_back({segment, {payload, payload + segment.payload_size}});
  }
  void send_selective_ack(const Segment& segment, SequenceRange received_range) override {
    peer_.sack_block = received_range;
    send_segment(segment, nullptr);
  }
  void deliver_bytes(std::span<const uint8_t> bytes) override {
    peer_.received_bytes.insert(peer_.received_bytes.end(), bytes.begin(), bytes.end());
    if (peer_.is_echoing) peer_.connection.write(bytes);
  }
  void deliver_end_of_stream() override { peer_.connection.close(); }

 private:
  Peer& peer_;
};

class TcpTest : public testing::Test {
 protected:
  void SetUp() override {
    client.open(kClientSequence, kServerSequence);
    server.open(kServerSequence, kClientSequence);
  }

  void write(Peer& peer, const Bytes& bytes) {
    PeerHost host(peer, now_ms);
    peer.connection.write(bytes);
    peer.connection.flush(host);
  }

  TcpEvents receive(Peer& peer, Packet packet) {
    PeerHost host(peer, now_ms);
    packet.segment.payload_size = static_cast<uint16_t>(packet.payload.size());
    return peer.connection.receive_segment(host, packet.segment, packet.payload.data());
  }

  TcpEvents run_timer(Peer& peer) {
    PeerHost host(peer, now_ms);
    return peer.connection.handle_timer(host);
  }

  TcpEvents advance_to_deadline(Peer& peer) {
    now_ms = peer.connection.get_deadline_ms(peer.config);
    return run_timer(peer);
  }

  // A packet from the client that no test has delivered yet.
  Packet make_request(size_t size) {
    write(client, {1});
    Packet packet = client.output.back();
    packet.payload.resize(size);
    return packet;
  }

  Peer client;
  Peer server;
  int64_t now_ms = 0;
};

class LossyTransferTest : public TcpTest, public testing::WithParamInterface<uint32_t> {
 protected:
  // Loses, duplicates, delays and ECN-marks 3% of the packets each.
  void transmit_output(Peer& sender, Peer& receiver) {
    const auto draw_fault = [&] { return engine() % 100 < 3; };
    for (Packet& packet : std::exchange(sender.output, {})) {
      if (packet.segment.traffic_class != 0 && draw_fault()) packet.segment.traffic_class = 3;
      for (int copy_count = 1 + draw_fault() - draw_fault(); copy_count > 0; --copy_count) {
        in_flight.insert({now_ms + (draw_fault() ? 25 : 10), {&receiver, packet}});
      }
    }
  }

  std::mt19937 engine{GetParam()};
  std::multimap<int64_t, std::pair<Peer*, Packet>> in_flight;
};

TEST_P(LossyTransferTest, EchoIsExactAndBothSidesClose) {
  Bytes data(engine() % 1'000'000);
  for (uint8_t& byte : data) byte = static_cast<uint8_t>(engine());
  server.is_echoing = true;
  server.config.max_send_queue_size = 20'000;
  client.config.receive_window = 2000 << engine() % 8;
  client.connection.write(data);
  client.connection.close();
  write(client, {});
  for (; !client.connection.is_closed() || !server.connection.is_closed(); ++now_ms) {
    ASSERT_LT(now_ms, 600'000);
    while (!in_flight.empty() && in_flight.begin()->first <= now_ms) {
      const auto [receiver, packet] = in_flight.extract(in_flight.begin()).mapped();
      ASSERT_FALSE(receive(*receiver, packet).has_violation());
    }
    ASSERT_FALSE(run_timer(client).timed_out || run_timer(server).timed_out);
    ASSERT_LE(server.connection.get_send_queue_size(), 20'000 + server.config.receive_window + kMss);
    transmit_output(client, server);
    transmit_output(server, client);
  }
  EXPECT_TRUE(client.received_bytes == data);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LossyTransferTest, testing::Range(0U, 40U));

TEST_F(TcpTest, SackBlockCoversTheDataAfterTheLastGap) {
  for (int index = 0; index < 5; ++index) write(client, Bytes(1000));
  const auto get_block_after = [&](size_t index) {
    server.sack_block = {kClientSequence, kClientSequence};
    receive(server, client.output.at(index));
    return std::pair(server.sack_block.begin - kClientSequence, server.sack_block.end - kClientSequence);
  };
  EXPECT_EQ(get_block_after(1), std::pair(1000U, 2000U));
  EXPECT_EQ(get_block_after(4), std::pair(4000U, 5000U));
  EXPECT_EQ(get_block_after(3), std::pair(3000U, 5000U));
  EXPECT_EQ(get_block_after(2), std::pair(1000U, 5000U));
  EXPECT_EQ(get_block_after(0), std::pair(0U, 0U));
}

TEST_F(TcpTest, RetransmissionTimeoutDoublesUntilTheUserTimeout) {
  client.config.user_timeout_ms = 6000;
  write(client, {1});
  for (const int64_t expected_ms : {200, 600, 1400, 3000}) {
    EXPECT_TRUE(advance_to_deadline(client).retransmitted);
    EXPECT_EQ(now_ms, expected_ms);
  }
  EXPECT_TRUE(advance_to_deadline(client).timed_out);
  EXPECT_TRUE(client.connection.is_closed());
}

TEST_F(TcpTest, LongIdlePeriodDoesNotCountTowardsTheUserTimeout) {
  now_ms = 1'000'000;
  write(client, {1});
  EXPECT_TRUE(advance_to_deadline(client).retransmitted);
}

TEST_F(TcpTest, ConnectionWithoutAPeerTimesOutAfterItsKeepalives) {
  server.config.keepalive_idle_ms = 300'000;
  while (!server.connection.is_closed()) advance_to_deadline(server);
  EXPECT_EQ(now_ms, 30'000);
  EXPECT_EQ(server.output.size(), 4U);
}

TEST_F(TcpTest, AnsweredKeepaliveRestoresTheLongIdleTime) {
  server.config.keepalive_idle_ms = 300'000;
  advance_to_deadline(server);
  receive(client, server.output.at(0));
  receive(server, client.output.at(0));
  EXPECT_EQ(server.connection.get_deadline_ms(server.config), now_ms + 300'000);
}

TEST_F(TcpTest, OnlyAnExactResetCloses) {
  Packet reset{{.sequence = kClientSequence + 1, .flags = kRst}, {}};
  EXPECT_FALSE(receive(server, reset).was_reset);
  EXPECT_FALSE(receive(server, reset).was_reset);
  EXPECT_EQ(server.output.size(), 1U);  // one challenge ACK per interval
  reset.segment.sequence = kClientSequence;
  EXPECT_TRUE(receive(server, reset).was_reset);
  EXPECT_TRUE(server.connection.is_closed());
}

TEST_F(TcpTest, DataWithAnImplausibleAcknowledgementIsNotDelivered) {
  Packet packet = make_request(10);
  for (const uint32_t distance : {1U, 1U << 31, -(2U << 20)}) {
    packet.segment.acknowledgement = kServerSequence + distance;
    receive(server, packet);
  }
  EXPECT_TRUE(server.received_bytes.empty());
}

TEST_F(TcpTest, OlderTimestampFailsPaws) {
  Packet packet = make_request(10);
  --packet.segment.options.timestamp_value;
  EXPECT_TRUE(receive(server, packet).failed_paws);
  EXPECT_TRUE(server.received_bytes.empty());
}

TEST_F(TcpTest, ViolationsAreReported) {
  Packet packet = make_request(kMss - 12);
  packet.segment.sequence = kClientSequence + 16384 - (kMss - 12) + 1;
  EXPECT_TRUE(receive(server, packet).exceeded_window);
  packet.segment.sequence = kClientSequence;
  EXPECT_FALSE(receive(server, packet).has_violation());
  packet.payload.push_back(0);
  EXPECT_TRUE(receive(server, packet).exceeded_mss);
  packet.segment.options.has_timestamps = false;
  EXPECT_TRUE(receive(server, packet).lacked_timestamps);
}

TEST_F(TcpTest, ReplayedSegmentDrawsFewAcksAndDoesNotProveLiveness) {
  const Packet packet = make_request(1);
  for (; now_ms < 1000; ++now_ms) receive(server, packet);
  EXPECT_EQ(server.received_bytes.size(), 1U);
  EXPECT_LE(server.output.size(), 51U);
  EXPECT_EQ(server.connection.get_last_receive_ms(), 0);
}

TEST_F(TcpTest, ActiveCloserAnswersARepeatedFinInTimeWait) {
  client.connection.close();
  write(client, {});
  receive(server, client.output.back());
  receive(client, server.output.back());
  EXPECT_TRUE(client.connection.is_time_wait());
  client.output.clear();  // the last ACK is lost
  advance_to_deadline(server);
  receive(client, server.output.back());
  receive(server, client.output.at(0));
  EXPECT_TRUE(server.connection.is_closed());
  advance_to_deadline(client);
  EXPECT_TRUE(client.connection.is_closed());
  EXPECT_EQ(now_ms, client.config.time_wait_ms);
}

}  // namespace
}  // namespace syntick::lab
