// Assigns client addresses to client workers. The router and the client generator must agree on it.
#pragma once

#include "model/random.hpp"
#include "packet/address.hpp"

namespace syntick::lab {

// The index in [0, shard_count) of the client worker that owns `address`.
inline uint32_t get_address_shard(const Address& address, uint32_t shard_count) {
  // Only the last word varies in IPv4, and it varies in every IPv6 pool, so it suffices.
  return scale_to_range(static_cast<uint32_t>(address.words[3] * kGoldenRatio >> 32), shard_count);
}

}  // namespace syntick::lab
