#pragma once

#include <utility>
#include <vector>

#include "packet/checksum.hpp"
#include "packet/segment.hpp"

namespace syntick::test {

// Adds `size` bytes, a multiple of 8, of IP options or of a destination options header.
inline void lengthen_ip_header(std::vector<uint8_t>& packet, uint8_t size) {
  if (packet[0] == 0x45) {
    packet.insert(packet.begin() + kIpv4HeaderSize, size, 1);
    packet[0] += size / 4;
    store_be16(&packet[2], static_cast<uint16_t>(packet.size()));
    store_be16(&packet[10], 0);
    store_raw(&packet[10], finish_checksum(sum_bytes(packet.data(), kIpv4HeaderSize + size)));
  } else {
    packet.insert(packet.begin() + kIpv6HeaderSize, size, 0);
    packet[kIpv6HeaderSize] = std::exchange(packet[6], 60);
    packet[kIpv6HeaderSize + 1] = size / 8 - 1;
    store_be16(&packet[4], static_cast<uint16_t>(packet.size() - kIpv6HeaderSize));
  }
}

}  // namespace syntick::test
