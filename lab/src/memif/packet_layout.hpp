// Finds the fields of a forged packet, which has at most one IPv6 extension header. Checks nothing, and reads
// only the first 96 bytes.
#pragma once

#include "packet/checksum.hpp"
#include "packet/segment.hpp"

namespace syntick::lab {

struct PacketLayout {
  bool is_ipv4;
  uint32_t tcp_offset;

  SYNTICK_INLINE PacketLayout(bool is_ipv4_packet, uint32_t offset)
      : is_ipv4(is_ipv4_packet), tcp_offset(offset) {}
  SYNTICK_INLINE explicit PacketLayout(const uint8_t* packet)
      : is_ipv4(packet[0] >> 4 == 4),
        tcp_offset(is_ipv4 ? (packet[0] & 15) * 4 : kIpv6HeaderSize + (packet[6] == kProtocolTcp ? 0 : 8)) {}

  SYNTICK_INLINE Flow load_flow(const uint8_t* packet) const {
    return {is_ipv4 ? Address::load_ipv4(packet + 12) : Address::load_ipv6(packet + 8),
            is_ipv4 ? Address::load_ipv4(packet + 16) : Address::load_ipv6(packet + 24),
            load_be16(packet + tcp_offset), load_be16(packet + tcp_offset + 2)};
  }
};

}  // namespace syntick::lab
