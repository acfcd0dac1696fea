// A receive queue and the transmit queue of the same index. It receives one batch ahead, so that a worker can
// prefetch that batch while it processes the current one (journal/dpdk-speed.md). A batch of SYNs that has
// room is filled from the other workers' overdue rings.
#pragma once

#include <rte_ethdev.h>

#include <tmmintrin.h>

#include <algorithm>
#include <span>
#include <vector>

#include "filter/dpdk/port.hpp"
#include "responder/lanes/prefetch_queue.hpp"

namespace syntick {

inline uint8_t* get_frame_data(rte_mbuf* frame) { return rte_pktmbuf_mtod(frame, uint8_t*); }

// As swap_mac_addresses(), for a frame's first 16 bytes.
inline __m128i swap_addresses(__m128i header) {
  return _mm_shuffle_epi8(header, _mm_setr_epi8(6, 7, 8, 9, 10, 11, 0, 1, 2, 3, 4, 5, 12, 13, 14, 15));
}

// `payload` is one of FrameQueue::Batch.
inline __m128i* get_link_header(PacketView payload) {
  return reinterpret_cast<__m128i*>(const_cast<uint8_t*>(payload.data - kEthernetHeaderSize));
}

class FrameQueue {
 public:
  static constexpr uint32_t kBatchSize = ReceiveRing::kMaxBurstSize;
  static constexpr uint32_t kMaxHeldFrameCount = 2 * kBatchSize;

  struct Batch {
    rte_mbuf* frames[kBatchSize];
    // What follows each frame's first kEthernetHeaderSize bytes. A runt's size is negative.
    PacketView payloads[kBatchSize + PrefetchQueue::kStepSize];
    uint32_t count = 0;
    uint32_t stolen_count = 0;
  };

  FrameQueue(DpdkPort& port, PortQueue queue);

  // The caller owns the frames, and may change the batch until the next call. Its last payload repeats up to
  // a multiple of PrefetchQueue::kStepSize. Sets `prefetches` to the memory that the next batches will need.
  Batch& receive_batch(int64_t now_ns, PrefetchQueue& prefetches);
  // Finishes `prefetches`. Frees the frames for which the ring has no room, and returns their number.
  uint32_t transmit_frames(std::span<rte_mbuf*> frames, PrefetchQueue& prefetches);

  // For the time of a few batches.
  void defer_stealing(int64_t now_ns) {
    constexpr int64_t kDeferralNs = 200'000;
    next_steal_ns_ = std::max(next_steal_ns_, now_ns + kDeferralNs);
  }

  // Another full batch waits behind the one that receive_batch() has returned.
  bool is_backlogged() const;
  QueueRole get_role() const { return queue_.role; }

 private:
  void fill_batch(Batch& batch, PrefetchQueue& prefetches);
  uint32_t steal_frames(std::span<rte_mbuf*> frames);

  uint16_t port_id_;
  PortQueue queue_;
  ReceiveRing* ring_;
  std::vector<ReceiveRing*> other_rings_;  // to steal from
  size_t victim_index_ = 0;
  int64_t now_ns_ = 0;
  int64_t next_steal_ns_ = 0;
  uint32_t next_index_ = 0;  // in `batches_`
  Batch batches_[2]{};
  void* predicted_buffers_[ReceiveRing::kMaxRefillCount + PrefetchQueue::kStepSize]{};
};

}  // namespace syntick
