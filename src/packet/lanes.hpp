// Packet code is written once over a `Lanes` type, whose `Word` holds one 32-bit header word of each of
// several packets. Operators and `?:` apply to every lane; `Lanes` supplies the rest. This header has the
// one-packet case. Freestanding: also compiled to BPF.
#pragma once

#include "packet/checksum.hpp"

namespace syntick {

struct ScalarLanes {
  using Word = uint32_t;

  static SYNTICK_INLINE Word swap_bytes(Word word) { return __builtin_bswap32(word); }
  // One bit for each lane.
  static SYNTICK_INLINE uint32_t find_zeros(Word word) { return word == 0 ? 1 : 0; }
  static SYNTICK_INLINE Word look_up(const uint8_t* table, Word index) { return table[index]; }
};

template <class Word, class Value>
SYNTICK_INLINE Word broadcast(Value value) {
  return static_cast<Word>(Word{} + value);
}

template <class Word>
SYNTICK_INLINE Word get_min(Word left, Word right) {
  return left < right ? left : right;
}

template <class Word>
SYNTICK_INLINE Word get_max(Word left, Word right) {
  return left > right ? left : right;
}

// A big-endian constant as it reads in a word that was loaded from the wire.
SYNTICK_INLINE constexpr uint32_t to_wire(uint32_t value) { return __builtin_bswap32(value); }

// The Internet checksum of words in wire order, without lanes wider than 32 bits.
template <class Word>
class WordSum {
 public:
  SYNTICK_INLINE void add_word(Word word) {
    wrapped_ += word;
    high_halves_ += word >> 16;
  }

  // The value for a checksum field. It is 0 if the words include a correct checksum field.
  SYNTICK_INLINE Word finish_checksum() const {
    const Word sum = wrapped_ - (high_halves_ << 16) + high_halves_;
    return ~(sum + (sum << 16 | sum >> 16)) >> 16;
  }

 private:
  Word wrapped_{};
  Word high_halves_{};
};

// For one packet, a 64-bit sum takes fewer instructions.
template <>
class WordSum<uint32_t> {
 public:
  SYNTICK_INLINE void add_word(uint32_t word) { sum_ += word; }
  SYNTICK_INLINE uint32_t finish_checksum() const { return syntick::finish_checksum(sum_); }

 private:
  uint64_t sum_ = 0;
};

}  // namespace syntick
