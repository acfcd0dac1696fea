// Predicts the mbufs in which a receive queue will return its next frames. A ring returns them in the order
// in which the driver took them from the mempool's cache, one lap earlier. By then a long ring's mbufs have
// left the CPU's caches, and the driver would wait for each (journal/dpdk-speed.md). A wrong prediction costs
// only time.
#pragma once

#include <rte_mempool.h>

#include <algorithm>
#include <bit>
#include <vector>

#include "responder/lanes/prefetch_queue.hpp"

namespace syntick {

class RefillLog {
 public:
  // `max_burst_size` is the most frames that one call takes from the ring.
  RefillLog(rte_mempool* pool, uint32_t ring_size, uint32_t max_burst_size)
      : pool_(pool),
        max_refill_count_(max_burst_size + kMaxRefillThreshold),
        lead_(2 * max_burst_size),
        ring_size_(std::max(ring_size, lead_)),
        entries_(2 * ring_size_ + PrefetchQueue::kStepSize) {}

  // Calls receive(), which polls the queue. Returns the mbufs to prefetch.
  template <class Receive>
  PrefetchQueue::AddressList record_refills(Receive receive) {
    rte_mempool_cache* cache = rte_mempool_default_cache(pool_, rte_lcore_id());
    // A driver that emptied the cache would take the rest unseen.
    if (cache->len < max_refill_count_ &&
        rte_mempool_generic_get(pool_, cache->objs + cache->len, max_refill_count_ - cache->len, nullptr) ==
            0)
      cache->len = max_refill_count_;
    const uint32_t old_count = cache->len;
    receive();
    if (cache->len >= old_count) return {};
    const uint32_t count = std::min(old_count - cache->len, ring_size_);
    const void** entries = entries_.data();
    for (uint32_t first = 0, size = 0; first < count; first += size) {
      size = std::min(count - first, ring_size_ - end_);
      std::copy_n(cache->objs + cache->len + first, size, entries + end_);
      end_ = wrap_index(end_ + size);
    }
    // The entries after the ring's last repeat its first, so that each list is contiguous.
    const uint32_t first = wrap_index(wrap_index(end_ + lead_) + ring_size_ - count);
    if (first + count > ring_size_) std::copy_n(entries, first + count - ring_size_, entries + ring_size_);
    return {entries + first, entries + first + count};
  }

 private:
  // Drivers refill a ring once this many descriptors are empty, or sooner.
  static constexpr uint32_t kMaxRefillThreshold = 64;

  uint32_t wrap_index(uint32_t index) const { return index < ring_size_ ? index : index - ring_size_; }

  rte_mempool* pool_;
  uint32_t max_refill_count_;
  uint32_t lead_;  // in frames; a refill is logged as a whole, not in the driver's order
  uint32_t ring_size_;
  std::vector<const void*> entries_;
  uint32_t end_ = 0;  // of the newest entry, and thus the index of the oldest
};

}  // namespace syntick
