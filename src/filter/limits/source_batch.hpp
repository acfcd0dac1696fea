// The source addresses of a batch, as the tables of sources look them up.
#pragma once

#include <endian.h>

#include "responder/packet_mask.hpp"

namespace syntick {

// A source's key is the number of its IPv6 /64, or its IPv4 address above this base, which is multicast.
inline constexpr uint64_t kIpv4KeyBase = ~uint64_t{0} << 32;

// Has no branch on the address family, which an attacker would vary.
SYNTICK_INLINE uint64_t load_source_key(PacketView packet) {
  const uint64_t is_ipv6 = packet.data[0] >> 5 & 1;
  return be64toh(load_raw<uint64_t>(packet.data + 8)) | (is_ipv6 - 1) << 32;
}

// A table's lookup has two steps, so that its cache misses overlap with other work: it prefetches each
// source's first line, and later finds the sources.
struct SourceBatch {
  std::span<const PacketView> packets;
  // PrefixSet's first step copies these, because a reply may overwrite its SYN.
  uint64_t keys[kMaxBatchSize];
  uint64_t ipv6_suffixes[kMaxBatchSize];       // the last 8 bytes, in wire order
  uint32_t prefix_bit_indexes[kMaxBatchSize];  // of PrefixSet
  uint64_t rate_hashes[kMaxBatchSize];         // of SourceRates

  uint32_t get_size() const { return static_cast<uint32_t>(packets.size()); }
};

}  // namespace syntick
