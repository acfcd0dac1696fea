// SipHash's word types for two vectors of packets. That makes four independent vectors of 64-bit lanes, which
// hides the latency of a round.
#pragma once

#include "cookie/cookie.hpp"

namespace syntick {

template <class Lanes>
struct WordPair {
  typename Lanes::Word vectors[2];
};

template <class Lanes>
struct HashWords {
  using Wide = typename Lanes::Wide;

  Wide vectors[4];

  SYNTICK_INLINE explicit HashWords(uint64_t value)
      : HashWords(Wide{} + value, Wide{} + value, Wide{} + value, Wide{} + value) {}
  SYNTICK_INLINE HashWords(Wide first, Wide second, Wide third, Wide fourth)
      : vectors{first, second, third, fourth} {}

  SYNTICK_INLINE HashWords operator+(const HashWords& other) const {
    return {vectors[0] + other.vectors[0], vectors[1] + other.vectors[1], vectors[2] + other.vectors[2],
            vectors[3] + other.vectors[3]};
  }
  SYNTICK_INLINE HashWords operator^(const HashWords& other) const {
    return {vectors[0] ^ other.vectors[0], vectors[1] ^ other.vectors[1], vectors[2] ^ other.vectors[2],
            vectors[3] ^ other.vectors[3]};
  }

  // The halves of the hashes for vector `index` of the WordPair.
  SYNTICK_INLINE typename Lanes::Word get_low_words(int index) const {
    return Lanes::pack_low_words(vectors[2 * index], vectors[2 * index + 1]);
  }
  SYNTICK_INLINE typename Lanes::Word get_high_words(int index) const {
    return Lanes::pack_high_words(vectors[2 * index], vectors[2 * index + 1]);
  }
};

template <int kBits, class Lanes>
SYNTICK_INLINE HashWords<Lanes> rotate_left(const HashWords<Lanes>& words) {
  return {Lanes::template rotate_left<kBits>(words.vectors[0]),
          Lanes::template rotate_left<kBits>(words.vectors[1]),
          Lanes::template rotate_left<kBits>(words.vectors[2]),
          Lanes::template rotate_left<kBits>(words.vectors[3])};
}

template <class Lanes>
SYNTICK_INLINE HashWords<Lanes> join_words(const WordPair<Lanes>& low, const WordPair<Lanes>& high) {
  return {Lanes::interleave_low(low.vectors[0], high.vectors[0]),
          Lanes::interleave_high(low.vectors[0], high.vectors[0]),
          Lanes::interleave_low(low.vectors[1], high.vectors[1]),
          Lanes::interleave_high(low.vectors[1], high.vectors[1])};
}

}  // namespace syntick
