// The frames that were taken from a receive ring and await processing. A worker prefetches them during the
// previous batch.
#pragma once

#include <rte_ethdev.h>

#include <algorithm>
#include <bit>
#include <vector>

#include "filter/dpdk/queue_layout.hpp"

namespace syntick {

class Backlog {
 public:
  Backlog(uint16_t port_id, PortQueue queue, uint32_t capacity)
      : port_id_(port_id),
        queue_(queue),
        capacity_(capacity),
        mask_(std::bit_ceil(capacity) - 1),
        frames_(mask_ + 1 + kMaxReceiveCount) {}

  // Receives until the ring is empty or the backlog is full.
  void receive_frames() {
    for (;;) {
      const uint32_t max_count = std::min(capacity_ - get_size(), kMaxReceiveCount) & ~(kMinReceiveCount - 1);
      if (max_count == 0) return;
      const uint32_t first = tail_ & mask_;
      const uint32_t count = rte_eth_rx_burst(port_id_, queue_.index, &frames_[first], max_count);
      if (first + count > mask_ + 1) std::copy(&frames_[mask_ + 1], &frames_[first + count], frames_.begin());
      tail_ += count;
      if (count < kMinReceiveCount) return;  // some drivers return at most 32 frames for each call
    }
  }

  uint32_t take_frames(rte_mbuf** frames, uint32_t max_count) {
    const uint32_t count = std::min(get_size(), max_count);
    const uint32_t first_count = std::min(count, mask_ + 1 - (head_ & mask_));
    std::copy_n(&frames_[head_ & mask_], first_count, frames);
    std::copy_n(frames_.begin(), count - first_count, frames + first_count);
    head_ += count;
    return count;
  }

  rte_mbuf* get_frame(uint32_t index) const { return frames_[(head_ + index) & mask_]; }
  uint32_t get_size() const { return tail_ - head_; }
  PortQueue get_queue() const { return queue_; }

  uint32_t prefetched_count = 0;  // of the first frames

 private:
  static constexpr uint32_t kMaxReceiveCount = 128;
  static constexpr uint32_t kMinReceiveCount = 32;  // vector drivers round a request down

  uint16_t port_id_;
  PortQueue queue_;
  uint32_t capacity_;
  uint32_t mask_;
  uint32_t head_ = 0;
  uint32_t tail_ = 0;
  std::vector<rte_mbuf*> frames_;  // with kMaxReceiveCount spare entries
};

}  // namespace syntick
