#include <random>

#include "tunnel/loopback.hpp"

namespace syntick::test {
namespace {

using Flows = std::map<Bytes, std::vector<Bytes>>;

Flows group_by_source(const std::vector<Bytes>& packets) {
  Flows flows;
  for (const Bytes& packet : packets) {
    const auto source = packet.begin() + (packet[0] >> 4 == 4 ? 12 : 20);
    flows[Bytes(source, source + 4)].push_back(packet);
  }
  return flows;
}

class TunnelWriterTest : public testing::Test {
 protected:
  TunnelWriter make_writer(DatagramFormat format, uint32_t datagrams_per_send = kMaxDatagramsPerSend) {
    TunnelWriter writer(sender_, 1, datagrams_per_send);
    writer.set_destination(0, receiver_.get_local_endpoint(), format);
    return writer;
  }

  UdpSocket sender_ = open_socket();
  UdpSocket receiver_ = open_socket();
};

TEST_F(TunnelWriterTest, KeepsEveryByteAndEachFlowsOrderInAnyFormat) {
  std::mt19937 engine(1);
  const auto draw_below = [&](uint32_t limit) { return static_cast<uint32_t>(engine() % limit); };
  for (int round = 0; round < 200; ++round) {
    const DatagramFormat format = {round % 2 == 0 ? 1 : 1 + draw_below(40), draw_below(3000)};
    TunnelWriter writer = make_writer(format, 8 + draw_below(200));
    const uint32_t flow_count = 1 + draw_below(50);
    const uint32_t large_percent = draw_below(30);
    std::vector<Bytes> packets;
    for (int flush_count = 0; flush_count < 2; ++flush_count) {
      packets.clear();
      std::vector<Bytes> readable_packets;
      std::vector<PacketView> views;
      for (uint32_t count = 1 + draw_below(140); packets.size() < count;) {
        const uint32_t size = 40 + draw_below(draw_below(100) < large_percent ? 1461 : 57);
        Bytes& readable = readable_packets.emplace_back(packets.emplace_back(
            make_packet(size, draw_below(flow_count), static_cast<uint8_t>(1 + packets.size()))));
        readable.resize(size + kSmallPacketSize, 0xee);
        views.push_back({readable.data(), size});
      }
      const size_t single_count = draw_below(2) * views.size() / (1 + draw_below(2));
      for (const PacketView packet : std::span(views).first(single_count)) writer.forward_packet(0, packet);
      writer.forward_packets(0, std::span(views).subspan(single_count));
      writer.flush_packets();
      ASSERT_EQ(group_by_source(receive_packets(receiver_, packets.size())), group_by_source(packets))
          << round;
    }
    EXPECT_EQ(writer.get_error_count(), 0);
  }
}

TEST_F(TunnelWriterTest, ShortIpv4PacketDoesNotOvertakeALargeOne) {
  TunnelWriter writer = make_writer({});
  std::vector<Bytes> packets = {make_packet(1400, 2, 1), make_packet(1400, 2, 2)};
  for (Bytes& packet : packets) packet[0] = 0x45;
  store_be16(&packets[0][2], 1400);
  store_be16(&packets[1][2], 28);
  writer.forward_packet(0, {packets[0].data(), 1400});
  writer.forward_packet(0, {packets[1].data(), 28});
  writer.flush_packets();
  packets[1].resize(28);
  EXPECT_EQ(receive_packets(receiver_, 2), packets);
}

TEST_F(TunnelWriterTest, PadsSinglePacketsWithZerosAndSendsThemTogether) {
  disable_coalescing(receiver_);
  TunnelWriter writer = make_writer({});
  for (const uint32_t size : {96, 40, 52}) writer.write_packet(0, get_view(make_packet(size)));
  writer.flush_packets();
  EXPECT_EQ(receive_datagram(receiver_), make_packet(96));
  EXPECT_EQ(receive_datagram(receiver_), join_bytes({make_packet(40), Bytes(56)}));
  EXPECT_EQ(receive_datagram(receiver_), make_packet(52));
  EXPECT_EQ(writer.get_datagram_count(), 3);
  EXPECT_EQ(writer.get_send_count(), 1);
}

TEST_F(TunnelWriterTest, BundlesRespectBothLimits) {
  disable_coalescing(receiver_);
  TunnelWriter writer = make_writer({3, 200});
  const Bytes small = make_packet(40);
  const Bytes medium = make_packet(90);
  for (const Bytes& packet : {small, small, small, small, medium, medium})
    writer.write_packet(0, get_view(packet));
  writer.flush_packets();
  EXPECT_EQ(receive_datagram(receiver_), join_bytes({small, small, small, Bytes(80)}));
  EXPECT_EQ(receive_datagram(receiver_), join_bytes({small, medium, Bytes(70)}));
  EXPECT_EQ(receive_datagram(receiver_), medium);
}

TEST_F(TunnelWriterTest, SendsEachDatagramByItselfWithoutSegmentation) {
  TunnelWriter writer = make_writer({}, 1);
  for (int index = 0; index < 150; ++index) writer.write_packet(0, get_view(make_packet(60)));
  writer.flush_packets();
  EXPECT_EQ(receive_packets(receiver_, 150), std::vector(150, make_packet(60)));
  EXPECT_EQ(writer.get_send_count(), 150);
}

TEST_F(TunnelWriterTest, FallsBackWhenDatagramsExceedThePathMtu) {
  const UdpSocket sender = open_socket("::1");
  const UdpSocket receiver = open_socket("::1");
  const int mtu = 1280;
  ASSERT_EQ(setsockopt(sender.get_descriptor(), IPPROTO_IPV6, IPV6_MTU, &mtu, sizeof(mtu)), 0);
  TunnelWriter writer(sender, 1);
  writer.set_destination(0, receiver.get_local_endpoint());
  const std::vector packets = {make_packet(1500), make_packet(60), make_packet(1500)};
  for (const Bytes& packet : packets) writer.write_packet(0, get_view(packet));
  writer.flush_packets();
  EXPECT_EQ(receive_packets(receiver, 3), packets);
  EXPECT_EQ(writer.get_send_count(), 3);
}

TEST_F(TunnelWriterTest, CarriesTheLargestPacketAndCountsALargerOne) {
  TunnelWriter writer = make_writer({});
  writer.write_packet(0, get_view(make_packet(kMaxUdpPayloadSize + 1)));
  writer.write_packet(0, get_view(make_packet(kMaxUdpPayloadSize)));
  writer.flush_packets();
  EXPECT_EQ(receive_datagram(receiver_), make_packet(kMaxUdpPayloadSize));
  EXPECT_EQ(writer.get_error_count(), 1);
}

}  // namespace
}  // namespace syntick::test
