// The memory of a transport's next batches, which is prefetched a little at a time while this batch is
// processed. A burst of prefetches would stall the loads behind it.
#pragma once

#include "packet/bytes.hpp"

namespace syntick {

struct PrefetchQueue {
  // A list must be readable up to the next multiple of this.
  static constexpr uint32_t kStepSize = 4;

  template <class Entry>
  struct List {
    const Entry* next = nullptr;
    const Entry* end = nullptr;
  };

  List<PacketView> frames;  // two cache lines hold the headers of a SYN and of its reply
  List<void*> buffers;      // the transport's own two lines for each frame

  template <bool kHasSecondFrameLine = true>
  SYNTICK_INLINE void prefetch_step() {
    if (const PacketView* next = frames.next; next < frames.end) {
      SYNTICK_UNROLL
      for (uint32_t index = 0; index < kStepSize; ++index) {
        asm volatile("prefetchw (%0)" : : "r"(next[index].data));
        if constexpr (kHasSecondFrameLine) asm volatile("prefetchw 64(%0)" : : "r"(next[index].data));
      }
      frames.next = next + kStepSize;
    }
    if (void* const* next = buffers.next; next < buffers.end) {
      SYNTICK_UNROLL
      for (uint32_t index = 0; index < kStepSize; ++index)
        asm volatile("prefetcht1 (%0); prefetcht1 64(%0)" : : "r"(next[index]));
      buffers.next = next + kStepSize;
    }
  }

  template <bool kHasSecondFrameLine = true>
  SYNTICK_INLINE void prefetch_rest() {
    while (frames.next < frames.end || buffers.next < buffers.end) prefetch_step<kHasSecondFrameLine>();
  }
};

}  // namespace syntick
