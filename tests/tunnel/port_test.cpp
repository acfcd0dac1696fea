#include "tunnel/loopback.hpp"

namespace syntick::test {
namespace {

class TunnelPortTest : public testing::Test {
 protected:
  // Returns `copy_count` copies of each packet, until `datagram_count` datagrams have arrived in all.
  void echo_datagrams(TunnelPort& port, uint64_t datagram_count, int copy_count = 1) {
    const TunnelCounters& counters = port.get_counters();
    while (counters.datagrams_received.get() + counters.datagrams_refused.get() < datagram_count) {
      wait_for_input(socket_, kReceiveTimeout);
      ASSERT_TRUE(port.receive_datagrams());
      while (const TunnelBatch* batch = port.read_batch()) {
        for (const PacketView packet : batch->packets) {
          for (int index = 0; index < copy_count; ++index) port.write_packet(batch->peer, packet);
        }
      }
    }
    port.flush_packets();
  }

  UdpSocket socket_ = open_socket();
  Bytes packet_ = make_packet(kSmallPacketSize);
};

TEST_F(TunnelPortTest, AnswersInTheFormatOfTheRequest) {
  TunnelPort port(socket_, {});
  const UdpSocket peer = open_socket();
  disable_coalescing(peer);
  send_datagram(peer, socket_, join_bytes({packet_, packet_}));
  echo_datagrams(port, 1, 2);
  EXPECT_EQ(receive_datagram(peer), join_bytes({packet_, packet_, packet_, packet_}));

  send_datagram(peer, socket_, packet_);
  echo_datagrams(port, 2, 2);
  EXPECT_EQ(receive_datagram(peer), packet_);
  EXPECT_EQ(receive_datagram(peer), packet_);
}

TEST_F(TunnelPortTest, ServesOnlyConfiguredPeers) {
  TunnelPort port(socket_, {.peers = {parse_prefix("127.0.1.0/24")}});
  const UdpSocket allowed_peer = open_socket("127.0.1.9");
  const UdpSocket other_peer = open_socket("127.0.2.9");
  send_datagram(other_peer, socket_, packet_);
  send_datagram(allowed_peer, socket_, packet_);
  echo_datagrams(port, 2);
  EXPECT_EQ(receive_datagram(allowed_peer), packet_);
  EXPECT_EQ(port.get_counters().datagrams_refused.get(), 1);
  EXPECT_EQ(port.get_counters().datagrams_sent.get(), 1);
}

TEST_F(TunnelPortTest, AnswersMorePeersThanItsTableHolds) {
  constexpr uint32_t kPeerCount = 150;
  TunnelPort port(socket_, {});
  std::vector<UdpSocket> peers;
  for (uint32_t index = 0; index < kPeerCount; ++index)
    send_datagram(peers.emplace_back(open_socket()), socket_, make_packet(60, index));
  echo_datagrams(port, kPeerCount);
  for (uint32_t index = 0; index < kPeerCount; ++index)
    EXPECT_EQ(receive_datagram(peers[index]), make_packet(60, index));
}

}  // namespace
}  // namespace syntick::test
