// A hash that costs a few multiplications, for values that no attacker sees. Freestanding: also compiled to
// BPF.
#pragma once

#include "packet/bytes.hpp"

namespace syntick {

// The process fills it with random bytes before the first packet.
struct KeyedHash {
  uint64_t keys[4];

  SYNTICK_INLINE uint64_t hash_word(uint64_t word) const {
    return mix_word(mix_word(word ^ keys[0], keys[1]), keys[2]);
  }

  static SYNTICK_INLINE uint64_t mix_word(uint64_t word, uint64_t key) {
    const uint64_t product = (word ^ word >> 32) * (key | 1);
    return product ^ product >> 29;
  }
};

}  // namespace syntick
