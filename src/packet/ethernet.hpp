// Ethernet framing with up to two VLAN tags. Freestanding: also compiled to BPF.
#pragma once

#include "packet/bytes.hpp"

namespace syntick {

inline constexpr uint32_t kMacAddressSize = 6;
inline constexpr uint32_t kEthernetHeaderSize = 14;
inline constexpr uint32_t kVlanTagSize = 4;
inline constexpr uint32_t kMaxVlanTags = 2;
inline constexpr uint32_t kMaxLinkHeaderSize = kEthernetHeaderSize + kMaxVlanTags * kVlanTagSize;

inline constexpr uint16_t kEtherTypeIpv4 = 0x0800;
inline constexpr uint16_t kEtherTypeIpv6 = 0x86dd;
inline constexpr uint16_t kEtherTypeVlan = 0x8100;
inline constexpr uint16_t kEtherTypeServiceVlan = 0x88a8;

// The six bytes in wire order, as the low bits of a little-endian word.
enum class MacAddress : uint64_t {};

SYNTICK_INLINE MacAddress load_mac_address(const uint8_t* source) {
  return MacAddress{load_raw<uint32_t>(source) | uint64_t{load_raw<uint16_t>(source + 4)} << 32};
}

SYNTICK_INLINE void store_mac_address(uint8_t* destination, MacAddress address) {
  store_raw(destination, static_cast<uint32_t>(address));
  store_raw(destination + 4, static_cast<uint16_t>(static_cast<uint64_t>(address) >> 32));
}

// Addresses `frame` to its sender. VLAN tags stay as they are.
SYNTICK_INLINE void swap_mac_addresses(uint8_t* frame) {
  const MacAddress destination = load_mac_address(frame);
  store_mac_address(frame, load_mac_address(frame + kMacAddressSize));
  store_mac_address(frame + kMacAddressSize, destination);
}

// The offset that follows the VLAN tags and the EtherType, or 0 if `frame` is too short for an IP packet.
SYNTICK_INLINE uint32_t get_link_header_size(const uint8_t* frame, const uint8_t* end) {
  if (frame + kMaxLinkHeaderSize + 1 > end) return 0;
  for (uint32_t size = kEthernetHeaderSize; size < kMaxLinkHeaderSize; size += kVlanTagSize) {
    const uint16_t type = load_be16(frame + size - 2);
    if (type != kEtherTypeVlan && type != kEtherTypeServiceVlan) [[likely]]
      return size;
  }
  return kMaxLinkHeaderSize;
}

// The offset of the IP header in `frame`, or 0 unless the EtherType and the IP version agree.
SYNTICK_INLINE uint32_t find_ip_header(const uint8_t* frame, const uint8_t* end) {
  const uint32_t offset = get_link_header_size(frame, end);
  if (offset == 0) return 0;
  const uint16_t type = load_be16(frame + offset - 2);
  const uint32_t version = frame[offset] >> 4;
  return (type == kEtherTypeIpv4 && version == 4) || (type == kEtherTypeIpv6 && version == 6) ? offset : 0;
}

}  // namespace syntick
