// One receive queue of a port, which any worker may poll.
#pragma once

#include <rte_mbuf.h>

#include <atomic>
#include <span>
#include <vector>

#include "filter/dpdk/steal_policy.hpp"

namespace syntick {

class alignas(64) ReceiveRing {
 public:
  // Vector drivers round a request down to a multiple of 4 or 8, and some return at most 32 frames at a time.
  static constexpr uint32_t kMinBurstSize = 32;
  static constexpr uint32_t kMaxBurstSize = 256;
  // Drivers refill a ring once 64 descriptors are empty, or sooner.
  static constexpr uint32_t kMaxRefillCount = kMaxBurstSize + 64;

  struct Counts {
    uint32_t frame_count = 0;
    uint32_t prediction_count = 0;
  };

  ReceiveRing(uint16_t port_id, uint16_t index, rte_mempool* pool, uint32_t descriptor_count);

  // Fills `frames` up to less than kMinBurstSize from their end, unless the ring runs empty or another worker
  // is polling it. Writes up to kMaxRefillCount mbufs to `predictions`, in which later frames will probably
  // arrive.
  Counts receive_frames(std::span<rte_mbuf*> frames, void** predictions, int64_t now_ns);
  bool allows_stealing(int64_t now_ns) const { return steal_policy_.allows_stealing(now_ns); }

 private:
  void record_refills(void* const* buffers, uint32_t count, void** predictions);

  StealPolicy steal_policy_;
  alignas(64) std::atomic_flag is_locked_;
  uint16_t port_id_;
  uint16_t index_;
  rte_mempool* pool_;
  // The ring's mbufs, which it returns in the order in which the driver took them from the mempool's cache.
  // After a lap of a long ring they have left the CPU's caches, and the driver would wait for each
  // (journal/dpdk-memory.md). A wrong entry costs only time.
  std::vector<void*> refills_;
  uint32_t oldest_refill_index_ = 0;
};

}  // namespace syntick
