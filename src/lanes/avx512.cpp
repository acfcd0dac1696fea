// The lane operations that vector operators cannot express, for AVX-512 F and BW.
#include <immintrin.h>

#include "lanes/syn_pipeline.hpp"

namespace syntick {
namespace {

struct Avx512Lanes {
  static constexpr uint32_t kCount = 16;
  using Bytes = uint8_t __attribute__((vector_size(64)));
  using Word = uint32_t __attribute__((vector_size(64)));
  using Wide = uint64_t __attribute__((vector_size(64)));

  static SYNTICK_INLINE Word swap_bytes(Word word) {
    return Word(_mm512_shuffle_epi8(__m512i(word),
                                    _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203)));
  }
  static SYNTICK_INLINE Word look_up(const uint8_t* table, Word index) {
    return Word(_mm512_i32gather_epi32(__m512i(index), table, 1)) & 0xff;
  }
  // One bit for each lane that is zero.
  static SYNTICK_INLINE uint32_t find_zeros(Word word) {
    return _mm512_testn_epi32_mask(__m512i(word), __m512i(word));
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

  // Block i of the vector is at packets[4 * i] + offset.
  static SYNTICK_INLINE Word load_blocks(const uint8_t* const* packets, int offset) {
    __m512i blocks =
        _mm512_castsi128_si512(_mm_loadu_si128(reinterpret_cast<const __m128i*>(packets[0] + offset)));
    blocks =
        _mm512_inserti32x4(blocks, _mm_loadu_si128(reinterpret_cast<const __m128i*>(packets[4] + offset)), 1);
    blocks =
        _mm512_inserti32x4(blocks, _mm_loadu_si128(reinterpret_cast<const __m128i*>(packets[8] + offset)), 2);
    return Word(_mm512_inserti32x4(
        blocks, _mm_loadu_si128(reinterpret_cast<const __m128i*>(packets[12] + offset)), 3));
  }
  static SYNTICK_INLINE void store_blocks(Word word, uint8_t* const* packets, int offset) {
    _mm_storeu_si128(reinterpret_cast<__m128i*>(packets[0] + offset), _mm512_castsi512_si128(__m512i(word)));
    _mm_storeu_si128(reinterpret_cast<__m128i*>(packets[4] + offset),
                     _mm512_extracti32x4_epi32(__m512i(word), 1));
    _mm_storeu_si128(reinterpret_cast<__m128i*>(packets[8] + offset),
                     _mm512_extracti32x4_epi32(__m512i(word), 2));
    _mm_storeu_si128(reinterpret_cast<__m128i*>(packets[12] + offset),
                     _mm512_extracti32x4_epi32(__m512i(word), 3));
  }
};

}  // namespace

constinit const LaneKernels kAvx512Kernels = make_kernels<Avx512Lanes>();

}  // namespace syntick
