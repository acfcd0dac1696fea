#include <gmock/gmock.h>

#include "base/clock.hpp"
#include "tunnel/loopback.hpp"

namespace syntick::test {
namespace {

using testing::ElementsAre;

class TunnelReaderTest : public testing::Test {
 protected:
  UdpSocket sender_ = open_socket();
  UdpSocket receiver_ = open_socket();
  Bytes ipv4_packet_ = make_packet(60, 0);
  Bytes ipv6_packet_ = make_packet(84, 1);
};

TEST_F(TunnelReaderTest, SplitsBundlesAndIgnoresPadding) {
  send_datagram(sender_, receiver_, join_bytes({ipv4_packet_, ipv6_packet_, ipv4_packet_, Bytes(33)}));
  send_datagram(sender_, receiver_, {});
  send_datagram(sender_, receiver_, Bytes(100));
  send_datagram(sender_, receiver_, ipv6_packet_);
  EXPECT_THAT(receive_packets(receiver_, 4),
              ElementsAre(ipv4_packet_, ipv6_packet_, ipv4_packet_, ipv6_packet_));
}

TEST_F(TunnelReaderTest, MalformedBytesAffectOnlyTheRestOfTheirDatagram) {
  const Bytes truncated(ipv6_packet_.begin(), ipv6_packet_.end() - 1);
  const Bytes zero_length = join_bytes({{0x45, 0, 0, 0}, Bytes(40, 1)});
  for (const Bytes& malformed : {truncated, zero_length, Bytes{0x45}, Bytes(50, 0xff)}) {
    send_datagram(sender_, receiver_, join_bytes({ipv4_packet_, malformed}));
    send_datagram(sender_, receiver_, ipv6_packet_);
    EXPECT_THAT(receive_packets(receiver_, 3), ElementsAre(ipv4_packet_, malformed, ipv6_packet_));
    EXPECT_FALSE(is_whole_packet(get_view(malformed)));
  }
}

TEST_F(TunnelReaderTest, LargestDatagramSpansSeveralBatches) {
  Bytes datagram;
  std::vector<Bytes> packets;
  while (datagram.size() + 40 <= kMaxUdpPayloadSize) {
    packets.push_back(make_packet(40, static_cast<uint32_t>(packets.size())));
    std::ranges::copy(packets.back(), std::back_inserter(datagram));
  }
  send_datagram(sender_, receiver_, datagram);
  EXPECT_EQ(receive_packets(receiver_, packets.size()), packets);
}

TEST_F(TunnelReaderTest, BatchHasOnePeer) {
  const UdpSocket other_sender = open_socket();
  for (const UdpSocket* sender : {&std::as_const(sender_), &other_sender, &other_sender})
    send_datagram(*sender, receiver_, ipv4_packet_);
  TunnelReader reader(receiver_);
  std::map<uint16_t, size_t> counts_by_port;
  for (size_t count = 0; count < 3;) {
    wait_for_input(receiver_, kReceiveTimeout);
    ASSERT_TRUE(reader.receive_datagrams());
    while (const TunnelBatch* batch = reader.read_batch()) {
      counts_by_port[batch->peer.port] += batch->packets.size();
      count += batch->packets.size();
    }
  }
  EXPECT_EQ(counts_by_port[sender_.get_local_endpoint().port], 1);
  EXPECT_EQ(counts_by_port[other_sender.get_local_endpoint().port], 2);
}

TEST_F(TunnelReaderTest, ReportsQueueDelay) {
  TunnelReader reader(receiver_);
  for (int index = 0; index < 100; ++index) send_datagram(sender_, receiver_, ipv4_packet_);
  ASSERT_TRUE(reader.receive_datagrams());
  const int64_t start_ns = get_monotonic_ns();
  reader.measure_queue(start_ns);
  ASSERT_TRUE(reader.receive_datagrams());
  const QueueState queue = reader.measure_queue(start_ns + 100 * kNanosecondsPerSecond);
  EXPECT_FALSE(queue.is_drained);
  EXPECT_TRUE(queue.is_small);
  EXPECT_NEAR(static_cast<double>(queue.delay_ns), 100e9, 10e9);
  EXPECT_EQ(queue.overflow_count, 0);
}

TEST_F(TunnelReaderTest, ReportsEachOverflowOnce) {
  const int buffer_size = 4096;
  ASSERT_EQ(setsockopt(receiver_.get_descriptor(), SOL_SOCKET, SO_RCVBUF, &buffer_size, sizeof(buffer_size)),
            0);
  TunnelReader reader(receiver_);
  for (int index = 0; index < 100; ++index) send_datagram(sender_, receiver_, ipv4_packet_);
  const QueueState queue = reader.measure_queue(get_monotonic_ns());
  EXPECT_GT(queue.overflow_count, 50);
  EXPECT_GT(queue.fill_share, 0.8 * kFullShare);
  EXPECT_EQ(reader.measure_queue(get_monotonic_ns()).overflow_count, 0);
}

TEST(UdpSocketTest, ConsecutivePortsLoadSharedSocketsEvenly) {
  for (const char* address : {"127.0.0.1", "::1"}) {
    const std::vector<UdpSocket> receivers = UdpSocket::bind_shared({parse_address(address), 0}, 3);
    for (const UdpSocket& sender : UdpSocket::bind_consecutive(parse_address(address), 6))
      send_datagram(sender, receivers[0], make_packet(40));
    for (const UdpSocket& receiver : receivers) EXPECT_EQ(receive_packets(receiver, 2).size(), 2) << address;
  }
}

TEST(UdpSocketTest, SecondGroupCannotJoinASharedPort) {
  const std::vector<UdpSocket> sockets = UdpSocket::bind_shared(parse_endpoint("127.0.0.1:0"), 2);
  EXPECT_THROW(UdpSocket::bind_shared(sockets[0].get_local_endpoint(), 2), std::system_error);
}

}  // namespace
}  // namespace syntick::test
