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

template <class Lanes, bool kIsIpv4>
SYNTICK_INLINE int32_t find_offset_in_family(const SipKey& key, const Segment& segment, int32_t first_offset,
                                             int32_t last_offset) {
  using Word = typename Lanes::Word;
  using Identity = SynIdentity<WordPair<Lanes>, kIsIpv4>;
  const auto scalar_identity = get_identity<kIsIpv4>(segment.flow, 0);
  Identity identity;
  for (int index = 0; index < Identity::kWordCount; ++index) {
    const auto word = broadcast<Word>(scalar_identity.words[index]);
    identity.words[index] = {{word, word}};
  }
  Word sequences = broadcast<Word>(segment.sequence - 1 - static_cast<uint32_t>(first_offset));
  for (uint32_t lane = 0; lane < Lanes::kCount; ++lane) sequences[lane] -= lane;

  int32_t offset = first_offset;
  while (offset <= last_offset) {
    identity.words[Identity::kSequence] = {
        {Lanes::swap_bytes(sequences), Lanes::swap_bytes(sequences - Lanes::kCount)}};
    sequences -= 2 * Lanes::kCount;
    const HashWords<Lanes> hashes = hash_identity(key, identity);
    SYNTICK_UNROLL
    for (int index = 0; index < 2; ++index) {
      const Word tag = (hashes.get_low_words(index) ^ (segment.acknowledgement - 1))
                       << (32 - kSequenceTagBits);
      if (const uint32_t matches = Lanes::find_zeros(tag)) return offset + __builtin_ctz(matches);
      offset += Lanes::kCount;
    }
  }
  return offset;
}

template <class Lanes>
int32_t find_offset(const SipKey& key, const Segment& segment, int32_t first_offset, int32_t last_offset) {
  return segment.flow.is_ipv4()
             ? find_offset_in_family<Lanes, true>(key, segment, first_offset, last_offset)
             : find_offset_in_family<Lanes, false>(key, segment, first_offset, last_offset);
}

}  // namespace syntick
