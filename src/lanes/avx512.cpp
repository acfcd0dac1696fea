// The lane operations that vector operators cannot express, for AVX-512 F and BW.
#include <immintrin.h>

#include "lanes/pipeline.hpp"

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

  // Block i of the vector is at `offset` in packets[4 * i].
  static SYNTICK_INLINE Word load_blocks(const PacketView* packets, int offset) {
    __m512i blocks =
        _mm512_castsi128_si512(_mm_loadu_si128(reinterpret_cast<const __m128i*>(packets[0].data + offset)));
    blocks = _mm512_inserti32x4(
        blocks, _mm_loadu_si128(reinterpret_cast<const __m128i*>(packets[4].data + offset)), 1);
    blocks = _mm512_inserti32x4(
        blocks, _mm_loadu_si128(reinterpret_cast<const __m128i*>(packets[8].data + offset)), 2);
    return Word(_mm512_inserti32x4(
        blocks, _mm_loadu_si128(reinterpret_cast<const __m128i*>(packets[12].data + offset)), 3));
  }
  static SYNTICK_INLINE void store_blocks(Word word, uint8_t (*packets)[kMaxReplySize], int offset) {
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
