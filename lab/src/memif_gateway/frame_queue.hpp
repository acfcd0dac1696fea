// Hands frames from one thread to one other, without a lock.
#pragma once

#include <array>
#include <atomic>
#include <span>
#include <vector>

#include "base/counter.hpp"
#include "gateway/node_frames.hpp"

namespace syntick::lab {

class FrameQueue {
 public:
  struct alignas(64) Frame {
    uint16_t size;
    uint16_t filter_index;
    uint16_t ring_index;
    std::array<uint8_t, kEthernetHeaderSize + kLinkMtu> bytes;

    std::span<const uint8_t> get_bytes() const { return std::span(bytes).first(size); }
  };

  // For the producer. Calls `write_frame(Frame&)`, or counts a drop if the queue is full.
  template <class Writer>
  void push_frame(Writer&& write_frame) {
    const uint32_t tail = tail_.load(std::memory_order_relaxed);
    if (tail - known_head_ == kCapacity) known_head_ = head_.load(std::memory_order_acquire);
    if (tail - known_head_ == kCapacity) return drops_.add();
    write_frame(frames_[tail % kCapacity]);
    tail_.store(tail + 1, std::memory_order_release);
  }

  // For the consumer.
  uint32_t get_size() const {
    return tail_.load(std::memory_order_acquire) - head_.load(std::memory_order_relaxed);
  }
  // Calls `read_frame(const Frame&)` for the oldest `count` frames, at most get_size(), and removes them.
  template <class Reader>
  void pop_frames(uint32_t count, Reader&& read_frame) {
    if (count == 0) return;
    const uint32_t head = head_.load(std::memory_order_relaxed);
    for (uint32_t index = 0; index < count; ++index) read_frame(frames_[(head + index) % kCapacity]);
    head_.store(head + count, std::memory_order_release);
  }

  uint64_t get_drop_count() const { return drops_.get(); }

 private:
  static constexpr uint32_t kCapacity = 8192;

  std::vector<Frame> frames_{kCapacity};
  alignas(64) std::atomic<uint32_t> head_ = 0;
  alignas(64) std::atomic<uint32_t> tail_ = 0;
  uint32_t known_head_ = 0;
  Counter drops_;
};

}  // namespace syntick::lab
