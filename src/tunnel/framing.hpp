// The tunnel format: a datagram holds whole IP packets back to back, then optional zero padding.
#pragma once

#include "packet/parse.hpp"

namespace syntick {

inline constexpr uint32_t kMaxUdpPayloadSize = 65507;
inline constexpr uint32_t kMaxDatagramsPerSend = 128;  // UDP_MAX_SEGMENTS
// The UDP payload that fits a 1500-byte MTU over IPv4.
inline constexpr uint32_t kDefaultBundleSize = 1472;
// Holds any SYN, SYN-ACK or bare ACK of a real TCP stack.
inline constexpr uint32_t kSmallPacketSize = 96;

// How a sender packs datagrams.
struct DatagramFormat {
  uint32_t packets_per_datagram = 1;
  // Only a packet larger than this makes datagrams larger than this.
  uint32_t bundle_size = kDefaultBundleSize;

  bool operator==(const DatagramFormat&) const = default;
};

// True if the packet's size is the one that its IP header declares, so another packet can follow it.
inline bool is_whole_packet(PacketView packet) {
  return packet.size >= kIpv4HeaderSize && get_declared_size(packet.data) == packet.size;
}

// Writes the packets of a datagram to `output`, and returns the end of those written: at most one for each
// kIpv4HeaderSize bytes, rounded up. Bytes that are neither a whole packet nor padding become one last
// packet, for the caller to count as malformed. Reads up to 5 bytes past `end`.
inline PacketView* split_datagram(const uint8_t* position, const uint8_t* end, PacketView* output) {
  while (position != end && *position != 0) {
    const uint32_t size = get_declared_size(position);
    if (size < kIpv4HeaderSize || size > end - position) [[unlikely]] {
      *output++ = {position, static_cast<uint32_t>(end - position)};
      break;
    }
    *output++ = {position, size};
    position += size;
  }
  return output;
}

// A faster split_datagram() for the datagrams from `datagram` on that each hold one packet and padding.
// Advances `datagram` past them. The address family causes no branch, because a mix would mispredict it.
inline PacketView* split_single_packets(const uint8_t*& datagram, const uint8_t* end, uint32_t datagram_size,
                                        PacketView* output) {
  for (; end - datagram >= datagram_size; datagram += datagram_size) {
    const uint32_t version = datagram[0] >> 4;
    const uint32_t is_ipv6 = version >> 1 & 1;
    const uint32_t size = load_be16(datagram + 2 + 2 * is_ipv6) + is_ipv6 * kIpv6HeaderSize;
    if ((version | 2) != 6 || size < kIpv4HeaderSize || size >= datagram_size || datagram[size] != 0) break;
    *output++ = {datagram, size};
  }
  return output;
}

}  // namespace syntick
