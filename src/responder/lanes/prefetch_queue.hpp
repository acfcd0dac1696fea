// The frames of a transport's next batch, which are prefetched a few at a time while this batch is processed.
#pragma once

#include "packet/bytes.hpp"

namespace syntick {

struct PrefetchQueue {
  const uint8_t* const* next = nullptr;
  const uint8_t* const* end = nullptr;

  // Two cache lines hold the headers of a SYN and of its reply.
  template <bool kHasSecondLine = true>
  SYNTICK_INLINE void prefetch_frames(uint32_t count) {
    const uint8_t* const* position = next;
    const uint8_t* const* const last = end - position < count ? end : position + count;
    for (; position != last; ++position) {
      asm volatile("prefetchw (%0)" : : "r"(*position));
      if constexpr (kHasSecondLine) asm volatile("prefetchw 64(%0)" : : "r"(*position));
    }
    next = position;
  }
};

}  // namespace syntick
