// Lets a generator recognize and check the reply to a forged packet without state. Also compiled to BPF.
#pragma once

#include "packet/address.hpp"

namespace syntick::lab {

// The exclusive or of all address words but the last ones; 0 for IPv4.
SYNTICK_INLINE uint32_t fold_prefixes(const Flow& flow) {
  uint32_t bits = 0;
  SYNTICK_UNROLL
  for (int index = 0; index < 3; ++index) bits ^= flow.source.words[index] ^ flow.destination.words[index];
  return bits;
}

// The sequence number of a forged SYN. Other forged segments add their acknowledgement number.
SYNTICK_INLINE uint32_t derive_sequence(const Flow& flow) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const uint64_t hosts = uint64_t{flow.destination.words[3]} << 32 | flow.source.words[3];
  const uint64_t ports = uint32_t{flow.source_port} << 16 | flow.destination_port;
  return static_cast<uint32_t>(
      (hosts * kMultiplier ^ (uint64_t{fold_prefixes(flow)} << 32 | ports)) * kMultiplier >> 32);
}

}  // namespace syntick::lab
