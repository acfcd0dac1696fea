// ICMP "fragmentation needed" and ICMPv6 "packet too big" errors that quote a TCP segment.
#pragma once

#include <optional>

#include "packet/address.hpp"

namespace syntick::lab {

struct PacketTooBig {
  Flow quoted_flow;
  uint32_t quoted_sequence;
  uint32_t mtu;
};

// Returns nothing for any other packet, or if the ICMP checksum is wrong.
std::optional<PacketTooBig> parse_packet_too_big(PacketView packet);

}  // namespace syntick::lab
