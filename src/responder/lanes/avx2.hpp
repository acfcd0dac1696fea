// The lane operations that vector operators cannot express, for AVX2. avx512.hpp describes them.
#pragma once

#include <immintrin.h>

#include "responder/lanes/kernels.hpp"

namespace syntick {

struct Avx2Lanes {
  static constexpr uint32_t kCount = 8;
  using Bytes = uint8_t __attribute__((vector_size(32)));
  using Word = uint32_t __attribute__((vector_size(32)));
  using Wide = uint64_t __attribute__((vector_size(32)));

  static SYNTICK_INLINE Word swap_bytes(Word word) {
    constexpr Wide kOrder = {0x0405060700010203, 0x0c0d0e0f08090a0b, 0x0405060700010203, 0x0c0d0e0f08090a0b};
    return Word(_mm256_shuffle_epi8(__m256i(word), __m256i(kOrder)));
  }
  static SYNTICK_INLINE Word gather_words(const void* base, Word offset) {
    return Word(_mm256_i32gather_epi32(static_cast<const int*>(base), __m256i(offset), 1));
  }
  static SYNTICK_INLINE Wide gather_wides(const void* base, Wide index) {
    return Wide(
        _mm256_i64gather_epi64(static_cast<const long long*>(base), __m256i(index), sizeof(uint64_t)));
  }
  static SYNTICK_INLINE Word look_up(const uint8_t* table, Word index) {
    return gather_words(table, index) & 0xff;
  }
  static SYNTICK_INLINE uint32_t find_zeros(Word word) { return _mm256_movemask_ps(__m256(word == 0)); }

  static SYNTICK_INLINE Word load_sizes(const PacketView* packets) {
    return Word{packets[0].size, packets[1].size, packets[2].size, packets[3].size,
                packets[4].size, packets[5].size, packets[6].size, packets[7].size};
  }
  static SYNTICK_INLINE void store_bytes(Word word, void* output) {
    const __m128i halves =
        _mm_packus_epi32(_mm256_castsi256_si128(__m256i(word)), _mm256_extracti128_si256(__m256i(word), 1));
    _mm_storeu_si64(output, _mm_packus_epi16(halves, halves));
  }

  // AVX2 has no rotation, but whole bytes move with one shuffle.
  template <int kBits>
  static SYNTICK_INLINE Wide rotate_left(Wide wide) {
    if constexpr (kBits % 8 == 0) {
      constexpr Wide kIdentity = {0x0706050403020100, 0x0f0e0d0c0b0a0908, 0x0706050403020100,
                                  0x0f0e0d0c0b0a0908};
      return Wide(
          _mm256_shuffle_epi8(__m256i(wide), __m256i(kIdentity << kBits | kIdentity >> (64 - kBits))));
    } else {
      return wide << kBits | wide >> (64 - kBits);
    }
  }

  static SYNTICK_INLINE Wide interleave_low(Word left, Word right) {
    return Wide(_mm256_unpacklo_epi32(__m256i(left), __m256i(right)));
  }
  static SYNTICK_INLINE Wide interleave_high(Word left, Word right) {
    return Wide(_mm256_unpackhi_epi32(__m256i(left), __m256i(right)));
  }
  static SYNTICK_INLINE Word interleave_low_wide(Wide left, Wide right) {
    return Word(_mm256_unpacklo_epi64(__m256i(left), __m256i(right)));
  }
  static SYNTICK_INLINE Word interleave_high_wide(Wide left, Wide right) {
    return Word(_mm256_unpackhi_epi64(__m256i(left), __m256i(right)));
  }
  static SYNTICK_INLINE Word pack_low_words(Wide left, Wide right) {
    return Word(_mm256_shuffle_ps(__m256(left), __m256(right), 0x88));
  }
  static SYNTICK_INLINE Word pack_high_words(Wide left, Wide right) {
    return Word(_mm256_shuffle_ps(__m256(left), __m256(right), 0xdd));
  }

  static SYNTICK_INLINE void load_blocks(const PacketView* packets, int offset, Word (&blocks)[4]) {
    const auto* low = reinterpret_cast<const __m128i*>(packets[0].data + offset);
    const auto* high = reinterpret_cast<const __m128i*>(packets[4].data + offset);
    SYNTICK_UNROLL
    for (int index = 0; index < 4; ++index)
      blocks[index] = Word(_mm256_loadu2_m128i(high + index, low + index));
  }
  static SYNTICK_INLINE void store_blocks(Word (&blocks)[4], uint8_t* const* outputs) {
    auto* low = reinterpret_cast<__m128i*>(outputs[0]);
    auto* high = reinterpret_cast<__m128i*>(outputs[1]);
    SYNTICK_UNROLL
    for (int index = 0; index < 4; ++index)
      _mm256_storeu2_m128i(high + index, low + index, __m256i(blocks[index]));
  }
};

}  // namespace syntick
