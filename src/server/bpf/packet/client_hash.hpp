// Indexes the small tables that have an entry for each recent client.
#pragma once

#include "packet/address.hpp"

namespace syntick::server {

// Cheap and unkeyed, since a collision costs only a retransmission. The high bits are the best.
SYNTICK_INLINE uint32_t hash_client(const Flow& flow) {
  constexpr uint32_t kMultiplier = 0x9e37'79b1;  // Fibonacci hashing
  return (flow.source.words[3] * kMultiplier + flow.source_port) * kMultiplier;
}

}  // namespace syntick::server
