// The protected addresses and ports, with a lookup whose cost does not depend on their number. Freestanding:
// also compiled to BPF. base/services.hpp builds and enumerates a set.
#pragma once

#include "packet/address.hpp"

namespace syntick {

// Every index fits a byte, so the BPF verifier needs no bounds check.
inline constexpr uint32_t kMaxServices = 256;

struct Service {
  Address address;
  uint16_t first_port;  // 0 marks an unused entry of a ServiceSet
  uint16_t last_port;   // first_port - 1 for an address without ports

  SYNTICK_INLINE bool has_port(uint16_t port) const {
    return static_cast<uint32_t>(port - first_port) < static_cast<uint32_t>(last_port + 1 - first_port);
  }
  SYNTICK_INLINE bool overlaps(const Service& other) const {
    return address == other.address && (has_port(other.first_port) || other.has_port(first_port));
  }
  bool operator==(const Service&) const = default;
};

struct ServiceMatch {
  uint8_t index;     // with `has_address` alone, the index of some service at that address
  bool has_address;  // the address is a service's
  bool is_service;   // and so is the port
};

// The bits that all service addresses of one family have in common.
struct AddressPattern {
  Address mask;
  Address bits;
};

// Plain data of 142 KiB, of which one service's packets touch five cache lines. All zeros is the empty set.
// Three tables select the only service that can match, and one comparison decides.
struct ServiceSet {
  static constexpr uint32_t kHashBitCount = 13;

  uint32_t count;
  uint64_t hash_multipliers[4];  // chosen so that no two service addresses collide
  AddressPattern patterns[2];    // indexed by is_ipv4; lets vector code rule out a source without a lookup
  Service services[kMaxServices];
  uint8_t address_rows[1 << kHashBitCount];  // by hash: the index of the address's first service
  uint8_t port_columns[1 << 16];  // by port: the rank of the highest first_port that is not above it
  uint8_t candidates[kMaxServices][kMaxServices];  // by row and column

  SYNTICK_INLINE ServiceMatch find_service(const Address& address, uint16_t port) const {
    const uint8_t index = candidates[address_rows[hash_address(address)]][port_columns[bound_port(port)]];
    const bool has_address = has_address_at(index, address);
    return {index, has_address, has_address && services[index].has_port(port)};
  }
  SYNTICK_INLINE bool contains(const Address& address, uint16_t port) const {
    return find_service(address, port).is_service;
  }
  SYNTICK_INLINE bool contains_address(const Address& address) const {
    return has_address_at(address_rows[hash_address(address)], address);
  }

  // The verifier of Linux 6.12 forgets the range of a value whose bytes were swapped.
  static SYNTICK_INLINE uint64_t bound_port(uint64_t port) {
#ifdef __bpf__
    asm volatile("" : "+r"(port));
#endif
    return port & 0xffff;
  }

  SYNTICK_INLINE uint64_t hash_address(const Address& address) const {
    uint64_t sum = 0;
    SYNTICK_UNROLL
    for (int index = 0; index < 4; ++index) sum += address.words[index] * hash_multipliers[index];
    return sum >> (64 - kHashBitCount);
  }
  SYNTICK_INLINE bool has_address_at(uint8_t index, const Address& address) const {
    return services[index].address == address && services[index].first_port != 0;
  }
};

}  // namespace syntick
