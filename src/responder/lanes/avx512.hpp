// The lane operations that vector operators cannot express, for AVX-512 F and BW.
#pragma once

#include <immintrin.h>

#include "responder/lanes/kernels.hpp"

namespace syntick {

struct Avx512Lanes {
  static constexpr uint32_t kCount = 16;
  using Bytes = uint8_t __attribute__((vector_size(64)));
  using Word = uint32_t __attribute__((vector_size(64)));
  using Wide = uint64_t __attribute__((vector_size(64)));

  static SYNTICK_INLINE Word swap_bytes(Word word) {
    return Word(_mm512_shuffle_epi8(__m512i(word),
                                    _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203)));
  }
  // The word at each lane's byte offset.
  static SYNTICK_INLINE Word gather_words(const void* base, Word offset) {
    return Word(_mm512_i32gather_epi32(__m512i(offset), base, 1));
  }
  static SYNTICK_INLINE Wide gather_wides(const void* base, Wide index) {
    return Wide(_mm512_i64gather_epi64(__m512i(index), base, sizeof(uint64_t)));
  }
  // A permutation reads 128 bytes of the table. For the profile table, that is faster than a gather.
  template <uint32_t kSize>
  static SYNTICK_INLINE Word look_up(const uint8_t (&table)[kSize], Word index) {
    static_assert(kSize % 128 == 0);
    Word words{};
    SYNTICK_UNROLL
    for (uint32_t offset = 0; offset < kSize; offset += 128) {
      const __m512i found = _mm512_permutex2var_epi32(_mm512_loadu_si512(table + offset), __m512i(index >> 2),
                                                      _mm512_loadu_si512(table + offset + 64));
      words = index >= offset ? Word(found) : words;
    }
    return Word(_mm512_rorv_epi32(__m512i(words), __m512i(index << 3))) & 0xff;
  }
  // One bit for each lane that is zero.
  static SYNTICK_INLINE uint32_t find_zeros(Word word) {
    return _mm512_testn_epi32_mask(__m512i(word), __m512i(word));
  }

  static SYNTICK_INLINE Word load_sizes(const PacketView* packets) {
    constexpr Word kSizeWords = {2, 6, 10, 14, 18, 22, 26, 30};
    const __m512i low = _mm512_permutex2var_epi32(_mm512_loadu_si512(packets), __m512i(kSizeWords),
                                                  _mm512_loadu_si512(packets + 4));
    const __m512i high = _mm512_permutex2var_epi32(_mm512_loadu_si512(packets + 8), __m512i(kSizeWords),
                                                   _mm512_loadu_si512(packets + 12));
    return Word(_mm512_shuffle_i64x2(low, high, 0x44));
  }
  // Every lane must be below 256.
  static SYNTICK_INLINE void store_bytes(Word word, void* output) {
    _mm_storeu_si128(static_cast<__m128i*>(output), _mm512_cvtepi32_epi8(__m512i(word)));
  }

  template <int kBits>
  static SYNTICK_INLINE Wide rotate_left(Wide wide) {
    return Wide(_mm512_rol_epi64(__m512i(wide), kBits));
  }

  // These work within each 128-bit block. Packing undoes interleaving.
  static SYNTICK_INLINE Wide interleave_low(Word left, Word right) {
    return Wide(_mm512_unpacklo_epi32(__m512i(left), __m512i(right)));
  }
  static SYNTICK_INLINE Wide interleave_high(Word left, Word right) {
    return Wide(_mm512_unpackhi_epi32(__m512i(left), __m512i(right)));
  }
  static SYNTICK_INLINE Word interleave_low_wide(Wide left, Wide right) {
    return Word(_mm512_unpacklo_epi64(__m512i(left), __m512i(right)));
  }
  static SYNTICK_INLINE Word interleave_high_wide(Wide left, Wide right) {
    return Word(_mm512_unpackhi_epi64(__m512i(left), __m512i(right)));
  }
  static SYNTICK_INLINE Word pack_low_words(Wide left, Wide right) {
    return Word(_mm512_shuffle_ps(__m512(left), __m512(right), 0x88));
  }
  static SYNTICK_INLINE Word pack_high_words(Wide left, Wide right) {
    return Word(_mm512_shuffle_ps(__m512(left), __m512(right), 0xdd));
  }

  static SYNTICK_INLINE void transpose_blocks(Word (&words)[4]) {
    const __m512i first = _mm512_shuffle_i32x4(__m512i(words[0]), __m512i(words[1]), 0x44);
    const __m512i second = _mm512_shuffle_i32x4(__m512i(words[0]), __m512i(words[1]), 0xee);
    const __m512i third = _mm512_shuffle_i32x4(__m512i(words[2]), __m512i(words[3]), 0x44);
    const __m512i fourth = _mm512_shuffle_i32x4(__m512i(words[2]), __m512i(words[3]), 0xee);
    words[0] = Word(_mm512_shuffle_i32x4(first, third, 0x88));
    words[1] = Word(_mm512_shuffle_i32x4(first, third, 0xdd));
    words[2] = Word(_mm512_shuffle_i32x4(second, fourth, 0x88));
    words[3] = Word(_mm512_shuffle_i32x4(second, fourth, 0xdd));
  }

  // Inserting from memory is cheaper than the first half of transpose_blocks().
  static SYNTICK_INLINE __m512i load_halves(const PacketView* packets, int offset) {
    return _mm512_inserti64x4(_mm512_castsi256_si512(_mm256_loadu_epi8(packets[0].data + offset)),
                              _mm256_loadu_epi8(packets[4].data + offset), 1);
  }
  // Block i of blocks[j] is the 16 bytes at `offset` + 16 * j in packets[4 * i].
  static SYNTICK_INLINE void load_blocks(const PacketView* packets, int offset, Word (&blocks)[4]) {
    SYNTICK_UNROLL
    for (int index = 0; index < 4; index += 2) {
      const __m512i first = load_halves(packets, offset + 16 * index);
      const __m512i second = load_halves(packets + 8, offset + 16 * index);
      blocks[index] = Word(_mm512_shuffle_i32x4(first, second, 0x88));
      blocks[index + 1] = Word(_mm512_shuffle_i32x4(first, second, 0xdd));
    }
  }
  static SYNTICK_INLINE void store_blocks(Word (&blocks)[4], uint8_t* const* outputs) {
    transpose_blocks(blocks);
    SYNTICK_UNROLL
    for (int index = 0; index < 4; ++index) _mm512_storeu_si512(outputs[index], __m512i(blocks[index]));
  }
};

}  // namespace syntick
