// The server's view of one ring of the memif protocol, version 2.0.
#pragma once

#include <atomic>
#include <cstdint>

namespace syntick::lab {

struct MemifDescriptor {
  static constexpr uint16_t kHasNextFlag = 1;

  uint16_t flags;
  uint16_t region_index;
  uint32_t size;
  uint32_t offset;
  uint32_t metadata;
};

// The client advances `head`, and the server `tail`, in both directions. The descriptors follow.
struct MemifRingHeader {
  uint32_t cookie;
  uint16_t flags;
  std::atomic<uint16_t> head;
  alignas(64) std::atomic<uint16_t> tail;
};
static_assert(sizeof(MemifRingHeader) == 128);

// Takes two cache lines from their owner in one transfer each. __builtin_prefetch() would need -mprfchw; CPUs
// without the instruction ignore it.
inline void prefetch_line_pair(const void* address) {
  asm volatile("prefetchw (%0); prefetchw 64(%0)" : : "r"(address));
}

struct MemifRing {
  static constexpr uint32_t kDescriptorsPerLine = 64 / sizeof(MemifDescriptor);

  MemifRingHeader* header = nullptr;
  uint32_t mask = 0;
  uint8_t* const* regions = nullptr;

  // From `tail` on: free buffers in a ring to the client, or frames in a ring from it.
  uint32_t count_slots(uint32_t tail) const {
    return static_cast<uint16_t>(header->head.load(std::memory_order_acquire) - tail);
  }
  void publish_tail(uint32_t tail) const {
    header->tail.store(static_cast<uint16_t>(tail), std::memory_order_release);
  }
  MemifDescriptor& get_descriptor(uint32_t slot) const {
    return reinterpret_cast<MemifDescriptor*>(header + 1)[slot & mask];
  }
  // The buffers of `count` slots from `first` on.
  void list_buffers(uint32_t first, uint32_t count, uint8_t** __restrict buffers) const {
    for (uint32_t index = 0; index < count; index += kDescriptorsPerLine)
      __builtin_prefetch(&get_descriptor(first + index));
    for (uint32_t index = 0; index < count; ++index) buffers[index] = get_buffer(first + index);
  }
  uint8_t* get_buffer(uint32_t slot) const {
    const MemifDescriptor& descriptor = get_descriptor(slot);
    return regions[descriptor.region_index] + descriptor.offset;
  }
};

}  // namespace syntick::lab
