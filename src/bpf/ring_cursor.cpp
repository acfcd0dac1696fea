#include "bpf/ring_cursor.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>

#include "bpf/inspection.hpp"
#include "bpf/object.hpp"

namespace syntick {

RingCursor::RingCursor(int descriptor)
    : page_size_(getpagesize()),
      data_size_(get_object_info<bpf_map_info>(descriptor).max_entries),
      consumer_position_(std::static_pointer_cast<uint64_t>(map_bpf_array(descriptor, page_size_))) {
  const size_t size = page_size_ + 2 * data_size_;
  void* memory = mmap(nullptr, size, PROT_READ, MAP_SHARED, descriptor, static_cast<off_t>(page_size_));
  if (memory == MAP_FAILED) check_bpf_result(-errno, "map a BPF ring buffer");
  producer_position_.reset(static_cast<uint64_t*>(memory), [size](void* address) { munmap(address, size); });
}

uint32_t* RingCursor::get_header() const {
  auto* data = reinterpret_cast<uint8_t*>(producer_position_.get()) + page_size_;
  return reinterpret_cast<uint32_t*>(data + (*consumer_position_ & (data_size_ - 1)));
}

const void* RingCursor::peek_record() const {
  if (*consumer_position_ == std::atomic_ref(*producer_position_).load(std::memory_order_acquire))
    return nullptr;
  uint32_t* header = get_header();
  if ((std::atomic_ref(*header).load(std::memory_order_acquire) & BPF_RINGBUF_BUSY_BIT) != 0) return nullptr;
  return header + BPF_RINGBUF_HDR_SZ / sizeof(uint32_t);
}

void RingCursor::pop_record() {
  const uint64_t aligned_size = (uint64_t{*get_header()} + BPF_RINGBUF_HDR_SZ + 7) & ~uint64_t{7};
  std::atomic_ref(*consumer_position_).fetch_add(aligned_size, std::memory_order_release);
}

}  // namespace syntick
