// IP addresses, endpoints and flows. Freestanding: also compiled to BPF.
#pragma once

#include "packet/bytes.hpp"

namespace syntick {

// 16 bytes in wire order. An IPv4 address is stored as ::ffff:a.b.c.d.
struct Address {
  static constexpr uint32_t kIpv4Marker = 0xffff0000;

  uint32_t words[4];

  static SYNTICK_INLINE Address load_ipv4(const uint8_t* source) {
    return {{0, 0, kIpv4Marker, load_raw<uint32_t>(source)}};
  }
  static SYNTICK_INLINE Address load_ipv6(const uint8_t* source) {
    return {{load_raw<uint32_t>(source), load_raw<uint32_t>(source + 4), load_raw<uint32_t>(source + 8),
             load_raw<uint32_t>(source + 12)}};
  }
  SYNTICK_INLINE bool is_ipv4() const { return (words[0] | words[1] | (words[2] ^ kIpv4Marker)) == 0; }
  SYNTICK_INLINE bool operator==(const Address& other) const {
    uint32_t difference = 0;
    SYNTICK_UNROLL
    for (int index = 0; index < 4; ++index) difference |= words[index] ^ other.words[index];
    return difference == 0;
  }
};

// Ports are in host order throughout.
struct Endpoint {
  Address address;
  uint16_t port;

  bool operator==(const Endpoint&) const = default;
};

// Has no padding, so it can be hashed as bytes or used as a BPF map key.
struct Flow {
  Address source;
  Address destination;
  uint16_t source_port;
  uint16_t destination_port;

  SYNTICK_INLINE bool is_ipv4() const { return destination.is_ipv4(); }
  SYNTICK_INLINE Flow get_reverse() const { return {destination, source, destination_port, source_port}; }
  bool operator==(const Flow&) const = default;
};

}  // namespace syntick
