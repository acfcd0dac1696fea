// Containers for large tables that are accessed at random. In a virtual machine a TLB miss costs more than
// the cache miss that follows it, and transparent huge pages avoid most of them.
#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <memory>
#include <new>
#include <vector>

namespace syntick {

inline constexpr size_t kHugePageSize = size_t{2} << 20;

template <class Value>
struct HugePageAllocator {
  using value_type = Value;

  HugePageAllocator() = default;
  template <class Other>
  explicit HugePageAllocator(const HugePageAllocator<Other>& /*other*/) {}

  Value* allocate(size_t count) {
    const size_t size = count * sizeof(Value);
    if (size < kHugePageSize) return std::allocator<Value>().allocate(count);
    void* memory = ::operator new(size, std::align_val_t{kHugePageSize});
    madvise(memory, size, MADV_HUGEPAGE);  // only a hint
    return static_cast<Value*>(memory);
  }

  void deallocate(Value* values, size_t count) {
    if (count * sizeof(Value) < kHugePageSize) return std::allocator<Value>().deallocate(values, count);
    ::operator delete(values, std::align_val_t{kHugePageSize});
  }

  bool operator==(const HugePageAllocator&) const = default;
};

template <class Value>
using HugePageVector = std::vector<Value, HugePageAllocator<Value>>;

// An array that grows without moving its elements, so without a pause.
template <class Value>
class ChunkedArray {
 public:
  Value& operator[](size_t index) { return chunks_[index / kChunkSize][index % kChunkSize]; }
  const Value& operator[](size_t index) const { return chunks_[index / kChunkSize][index % kChunkSize]; }
  size_t size() const { return size_; }

  Value& emplace_back() {
    if (size_ == chunks_.size() * kChunkSize) add_chunk();
    return chunks_[size_++ / kChunkSize].emplace_back();
  }

  // Maps the memory of `count` elements now. In a virtual machine, the first access to a huge page can take
  // 10 ms.
  void prefault_memory(size_t count) {
    for (size_t first = 0; first < count; first += kChunkSize) {
      if (first == chunks_.size() * kChunkSize) add_chunk();
      madvise(chunks_[first / kChunkSize].data(), std::min(count - first, kChunkSize) * sizeof(Value),
              MADV_POPULATE_WRITE);  // before Linux 5.14, the pages are mapped on first use
    }
  }

 private:
  static constexpr size_t kChunkSize = std::bit_ceil(8 * kHugePageSize / sizeof(Value));

  void add_chunk() { chunks_.emplace_back().reserve(kChunkSize); }

  std::vector<HugePageVector<Value>> chunks_;
  size_t size_ = 0;
};

}  // namespace syntick
