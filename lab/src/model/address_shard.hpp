// Assigns client addresses to client workers. The router and the client generator must agree on it.
#pragma once

#include "model/random.hpp"
#include "packet/segment.hpp"

namespace syntick::lab {

// The index in [0, shard_count) of the client worker that owns an address. Only the last word varies in IPv4,
// and it varies in every IPv6 pool, so it suffices.
inline uint32_t get_address_shard(uint32_t last_address_word, uint32_t shard_count) {
  return scale_to_range(static_cast<uint32_t>(last_address_word * kGoldenRatio >> 32), shard_count);
}

// How much longer than an IPv4 header the packet's fixed IP header is. Has no branch.
inline uint32_t count_extra_ipv6_bytes(PacketView packet) {
  return (packet.data[0] >> 5 & 1) * (kIpv6HeaderSize - kIpv4HeaderSize);
}

inline uint32_t load_last_destination_word(PacketView packet) {
  return load_raw<uint32_t>(packet.data + 16 + count_extra_ipv6_bytes(packet));
}

}  // namespace syntick::lab
