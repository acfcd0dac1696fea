// The Ethernet frames on a node's link.
#pragma once

#include <cstring>
#include <span>

#include "packet/ethernet.hpp"
#include "tunnel/framing.hpp"

namespace syntick::lab {

// The same as in lab/runner/linux_node.py.
inline constexpr auto kDefaultGatewayMac = MacAddress{0x0002};  // 02:00:00:00:00:00
inline constexpr auto kNodeMac = MacAddress{0x0102};            // 02:01:00:00:00:00
inline constexpr uint32_t kLinkMtu = 1500;

inline bool fits_link(PacketView packet) { return is_whole_packet(packet) && packet.size <= kLinkMtu; }

// Returns the frame's size.
inline uint32_t write_node_frame(PacketView packet, MacAddress source, uint8_t* frame) {
  store_mac_address(frame, kNodeMac);
  store_mac_address(frame + kMacAddressSize, source);
  store_be16(frame + 2 * kMacAddressSize, packet.data[0] >> 4 == 4 ? kEtherTypeIpv4 : kEtherTypeIpv6);
  std::memcpy(frame + kEthernetHeaderSize, packet.data, packet.size);
  return kEthernetHeaderSize + packet.size;
}

// Has size 0 unless the frame holds a whole IP packet. Excludes Ethernet padding.
inline PacketView find_frame_packet(std::span<const uint8_t> frame) {
  if (find_ip_header(frame.data(), frame.data() + frame.size()) != kEthernetHeaderSize) return {};
  const uint32_t size = get_declared_size(&frame[kEthernetHeaderSize]);
  if (size < kIpv4HeaderSize || kEthernetHeaderSize + size > frame.size()) return {};
  return {&frame[kEthernetHeaderSize], size};
}

}  // namespace syntick::lab
