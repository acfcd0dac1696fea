// The routes of replies, which the server's process gives its BPF programs. Freestanding.
#pragma once

#include "packet/address.hpp"
#include "packet/ethernet.hpp"

namespace syntick::server {

// The key of the longest-prefix map from a client's address to an index of RouteTable::entries.
struct RouteKey {
  uint32_t prefix_length;  // includes all of `is_ipv4`
  uint32_t is_ipv4;
  Address address;
};
inline constexpr uint32_t kMaxRouteCount = 1 << 16;
inline constexpr uint32_t kMaxNextHopCount = 1 << 12;

// The kernel's struct bpf_redir_neigh.
struct Neighbour {
  uint32_t family;
  uint32_t words[4];
};

SYNTICK_INLINE Neighbour make_neighbour(const Address& address) {
  constexpr uint32_t kIpv4Family = 2, kIpv6Family = 10;
  const uint32_t* words = address.words;
  return address.is_ipv4() ? Neighbour{kIpv4Family, {words[3], 0, 0, 0}}
                           : Neighbour{kIpv6Family, {words[0], words[1], words[2], words[3]}};
}

// Has no padding, so that it can be compared as words.
struct NextHop {
  uint32_t interface_index;   // 0 if there is no route
  Neighbour gateway;          // all zeros if the client is on the link
  uint32_t is_ambiguous : 1;  // some rule may route Linux's own SYN-ACK elsewhere
  uint32_t is_multipath : 1;
  uint32_t is_ethernet : 1;
  uint32_t suits_bound_listener : 1;  // also the route of a listener that is bound to its interface
  uint32_t reserved : 28;
};

struct RouteEntry {
  NextHop next_hop;
  MacAddress gateway_mac_address;  // zero unless Linux has resolved it
};

// A block is a prefix of this length. Most have a single route, which spares their clients the trie.
inline constexpr uint32_t kRouteBlockBitCount = 14;
inline constexpr uint32_t kRouteBlockCount = 1 << kRouteBlockBitCount;

SYNTICK_INLINE uint32_t get_route_block(const Address& address, bool is_ipv4) {
  return __builtin_bswap32(is_ipv4 ? address.words[3] : address.words[0]) >> (32 - kRouteBlockBitCount);
}

struct RouteTable {
  uint64_t version;                      // of the next hops
  int64_t expiry_ms;                     // on CLOCK_BOOTTIME; later, no process keeps the table current
  uint16_t blocks[2][kRouteBlockCount];  // by is_ipv4 and block: an index of `entries`, or 0 for the trie's
  RouteEntry entries[kMaxNextHopCount];  // the first stays zero
};

}  // namespace syntick::server
