// Packets and sockets for the tunnel's tests.
#pragma once

#include <gtest/gtest.h>
#include <netinet/udp.h>

#include "packet/write.hpp"
#include "tunnel/tunnel_port.hpp"

namespace syntick::test {

using Bytes = std::vector<uint8_t>;

inline constexpr std::chrono::seconds kReceiveTimeout{30};

inline UdpSocket open_socket(const char* address = "127.0.0.1") {
  return UdpSocket({parse_address(address), 0});
}

inline PacketView get_view(const Bytes& bytes) { return {bytes.data(), static_cast<uint32_t>(bytes.size())}; }

// An IP packet of `size` bytes, at least 40, with no zero byte after its header. Odd flows are IPv6.
inline Bytes make_packet(uint32_t size, uint32_t flow_index = 0, uint8_t fill = 0xab) {
  const bool is_ipv4 = flow_index % 2 == 0;
  Segment header;
  header.flow.source = parse_address(is_ipv4 ? "198.18.0.0" : "2001:db8:1::");
  header.flow.source.words[3] |= __builtin_bswap32(flow_index);
  header.flow.destination = parse_address(is_ipv4 ? "192.0.2.1" : "2001:db8::1");
  Bytes packet(size, fill);
  write_ip_header(header, size - (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize), packet.data());
  return packet;
}

inline Bytes join_bytes(std::initializer_list<Bytes> parts) {
  Bytes joined;
  for (const Bytes& part : parts) std::ranges::copy(part, std::back_inserter(joined));
  return joined;
}

inline void send_datagram(const UdpSocket& from, const UdpSocket& to, const Bytes& datagram) {
  const SocketAddress address(to.get_local_endpoint());
  ASSERT_EQ(
      sendto(from.get_descriptor(), datagram.data(), datagram.size(), 0, address.get(), address.get_size()),
      std::ssize(datagram));
}

// Makes `socket` receive datagrams one by one, as a peer that knows nothing of UDP_GRO does.
inline void disable_coalescing(const UdpSocket& socket) {
  const int is_enabled = 0;
  ASSERT_EQ(setsockopt(socket.get_descriptor(), SOL_UDP, UDP_GRO, &is_enabled, sizeof(is_enabled)), 0);
}

inline Bytes receive_datagram(const UdpSocket& socket) {
  wait_for_input(socket, kReceiveTimeout);
  Bytes datagram(kMaxUdpPayloadSize);
  datagram.resize(static_cast<size_t>(
      std::max<ssize_t>(recv(socket.get_descriptor(), datagram.data(), datagram.size(), 0), 0)));
  return datagram;
}

// Returns fewer than `count` packets only after a timeout.
inline std::vector<Bytes> receive_packets(const UdpSocket& socket, size_t count) {
  TunnelReader reader(socket);
  std::vector<Bytes> packets;
  while (packets.size() < count) {
    wait_for_input(socket, kReceiveTimeout);
    if (!reader.receive_datagrams()) break;
    while (const TunnelBatch* batch = reader.read_batch()) {
      EXPECT_LE(batch->packets.size(), kMaxBatchSize);
      for (const PacketView packet : batch->packets)
        packets.emplace_back(packet.data, packet.data + packet.size);
    }
  }
  return packets;
}

}  // namespace syntick::test
