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
  // Zero if the last `kWordCount` words of the addresses are equal.
  template <int kWordCount = 4>
  SYNTICK_INLINE uint32_t get_difference(const Address& other) const {
    uint32_t difference = 0;
    SYNTICK_UNROLL
    for (int index = 4 - kWordCount; index < 4; ++index) difference |= words[index] ^ other.words[index];
    return difference;
  }
  SYNTICK_INLINE bool operator==(const Address& other) const { return get_difference(other) == 0; }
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

inline constexpr uint32_t kMaxServices = 16;

// The protected endpoints. Compares the last `kAddressWords` words of each address.
template <int kAddressWords>
struct BasicServiceSet {
  uint32_t count;
  Endpoint endpoints[kMaxServices];

  SYNTICK_INLINE bool contains(const Address& address, uint16_t port) const {
    return has_match(address, port, 0xffff);
  }
  SYNTICK_INLINE bool contains_address(const Address& address) const { return has_match(address, 0, 0); }

  // Has no early exit: with one, the BPF verifier of Linux 6.12 exceeds its limit at kMaxServices.
  SYNTICK_INLINE bool has_match(const Address& address, uint32_t port, uint32_t port_mask) const {
    int64_t signs = 0;
    SYNTICK_UNROLL
    for (uint32_t index = 0; index < kMaxServices; ++index) {
      if (index >= count) break;
      const Endpoint& endpoint = endpoints[index];
      const uint32_t address_difference = endpoint.address.get_difference<kAddressWords>(address);
      signs |= int64_t{address_difference | ((endpoint.port ^ port) & port_mask)} - 1;
    }
    return signs < 0;
  }
};

using ServiceSet = BasicServiceSet<4>;
// Faster, if the endpoints and every address searched for are IPv4.
using Ipv4ServiceSet = BasicServiceSet<1>;

}  // namespace syntick
