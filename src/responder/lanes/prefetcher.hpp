// Prefetches a stream of bytes a few cache lines at a time, since a burst stalls the loads behind it.
#pragma once

#include "packet/lanes.hpp"

namespace syntick {

template <uint32_t kBytesPerStep>
class Prefetcher {
 public:
  // The address need not be valid.
  SYNTICK_INLINE void set_position(const void* base, uintptr_t offset) {
    address_ = reinterpret_cast<uintptr_t>(base) + offset;
  }

  SYNTICK_INLINE void prefetch_step() {
    constexpr uint32_t kCacheLineSize = 64;
    SYNTICK_UNROLL
    for (uint32_t offset = 0; offset < kBytesPerStep; offset += kCacheLineSize)
      __builtin_prefetch(reinterpret_cast<const void*>(address_ + offset));
    address_ += kBytesPerStep;
  }

 private:
  uintptr_t address_ = 0;
};

}  // namespace syntick
