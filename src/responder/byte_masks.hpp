// Searches the byte arrays of a batch, 64 packets at a time.
#pragma once

#include <emmintrin.h>

#include <algorithm>
#include <bit>

#include "responder/lanes/kernels.hpp"

namespace syntick {

// One bit for each of the kMaxChunkSize bytes at `bytes` whose bits in `mask` equal `value`.
template <class Byte>
SYNTICK_INLINE uint64_t find_bytes(const Byte* bytes, Byte value, uint8_t mask = 0xff) {
  static_assert(sizeof(Byte) == 1);
  uint64_t bits = 0;
  SYNTICK_UNROLL
  for (uint32_t offset = 0; offset < kMaxChunkSize; offset += sizeof(__m128i)) {
    const __m128i block = _mm_and_si128(_mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes + offset)),
                                        _mm_set1_epi8(static_cast<char>(mask)));
    const int matches = _mm_movemask_epi8(_mm_cmpeq_epi8(block, _mm_set1_epi8(static_cast<char>(value))));
    bits |= static_cast<uint64_t>(matches) << offset;
  }
  return bits;
}

// The bits of the chunk at `first` whose indexes are below `count`.
SYNTICK_INLINE uint64_t get_chunk_mask(uint32_t first, uint32_t count) {
  return ~uint64_t{0} >> (kMaxChunkSize - std::min(count - first, kMaxChunkSize));
}

// Calls visit(first + n) for each set bit n.
template <class Visitor>
SYNTICK_INLINE void visit_bits(uint64_t bits, uint32_t first, Visitor&& visit) {
  for (; bits != 0; bits &= bits - 1) visit(first + static_cast<uint32_t>(std::countr_zero(bits)));
}

// Calls visit(index) for each index below `count` whose outcome is `value`. Reads `outcomes` up to the next
// multiple of kMaxChunkSize.
template <class Byte, class Visitor>
SYNTICK_INLINE void visit_outcomes(const Byte* outcomes, uint32_t count, Byte value, Visitor visit) {
  for (uint32_t first = 0; first < count; first += kMaxChunkSize)
    visit_bits(find_bytes(outcomes + first, value) & get_chunk_mask(first, count), first, visit);
}

}  // namespace syntick
