#pragma once

#include <span>

#include "packet/checksum.hpp"
#include "packet/segment.hpp"

namespace syntick::test {

// Recomputes both checksums, so that an altered field is what the packet is judged on. `packet` must hold
// minimal IP and TCP headers.
inline void repair_checksums(std::span<uint8_t> packet, bool is_ipv4) {
  const uint32_t header_size = is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize;
  const uint32_t address_size = is_ipv4 ? 8 : 32;
  const auto tcp_size = static_cast<uint32_t>(packet.size() - header_size);
  uint8_t* tcp = packet.data() + header_size;
  store_be16(tcp + 16, 0);
  store_raw(tcp + 16, finish_checksum(sum_pseudo_header({}, tcp_size) +
                                      sum_bytes(tcp - address_size, address_size + tcp_size)));
  if (!is_ipv4) return;
  store_be16(&packet[10], 0);
  store_raw(&packet[10], finish_checksum(sum_bytes(packet.data(), header_size)));
}

}  // namespace syntick::test
