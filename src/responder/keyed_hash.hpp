// A hash that costs a few multiplications, for values that no attacker sees. Freestanding: also compiled to
// BPF.
#pragma once

#include "packet/bytes.hpp"

namespace syntick {

// The process fills it with random bytes before the first packet.
struct KeyedHash {
  uint64_t keys[4];

  // `Word` is uint32_t or a vector of them. A kKeyShift of 32 gives an independent hash.
  template <int kKeyShift = 0, class Word>
  SYNTICK_INLINE Word hash_words(Word first, Word second) const {
    const Word state =
        mix_word(first ^ static_cast<uint32_t>(keys[0] >> kKeyShift), keys[1] >> kKeyShift) ^ second;
    return mix_word(mix_word(state, keys[2] >> kKeyShift), keys[3] >> kKeyShift);
  }

  template <class Word>
  static SYNTICK_INLINE Word mix_word(Word word, uint64_t key) {
    const Word product = (word ^ word >> 16) * static_cast<uint32_t>(key | 1);
    return product ^ product >> 15;
  }
};

}  // namespace syntick
