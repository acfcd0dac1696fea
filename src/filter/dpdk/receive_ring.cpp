#include "filter/dpdk/receive_ring.hpp"

#include <rte_ethdev.h>

#include <algorithm>

namespace syntick {
namespace {

// In frames. A refill is recorded as a whole, and not in the driver's order.
constexpr uint32_t kPredictionDistance = 2 * ReceiveRing::kMaxBurstSize;

}  // namespace

ReceiveRing::ReceiveRing(uint16_t port_id, uint16_t index, rte_mempool* pool, uint32_t descriptor_count)
    : port_id_(port_id),
      index_(index),
      pool_(pool),
      refills_(std::max(descriptor_count, 2 * kPredictionDistance)) {}

ReceiveRing::Counts ReceiveRing::receive_frames(std::span<rte_mbuf*> frames, void** predictions,
                                                int64_t now_ns) {
  if (is_locked_.test_and_set(std::memory_order_acquire)) return {};
  rte_mempool_cache* cache = rte_mempool_default_cache(pool_, rte_lcore_id());
  // A driver that emptied the cache would take the rest unseen.
  if (cache->len < kMaxRefillCount &&
      rte_mempool_generic_get(pool_, cache->objs + cache->len, kMaxRefillCount - cache->len, nullptr) == 0)
    cache->len = kMaxRefillCount;
  const uint32_t cached_count = cache->len;

  uint32_t end = 0;
  const auto has_room = [&] { return frames.size() - end >= kMinBurstSize; };
  for (uint32_t count = kMinBurstSize; count >= kMinBurstSize && has_room(); end += count)
    count = rte_eth_rx_burst(port_id_, index_, frames.data() + end, frames.size() - end);

  const uint32_t refill_count = std::min(cached_count - std::min(cache->len, cached_count), kMaxRefillCount);
  record_refills(cache->objs + cache->len, refill_count, predictions);
  steal_policy_.record_poll(now_ns, end, has_room());
  is_locked_.clear(std::memory_order_release);
  return {end, refill_count};
}

void ReceiveRing::record_refills(void* const* buffers, uint32_t count, void** predictions) {
  const auto size = static_cast<uint32_t>(refills_.size());
  const auto wrap_index = [size](uint32_t index) { return index < size ? index : index - size; };
  for (uint32_t first = 0, run_size = 0; first < count; first += run_size) {
    const uint32_t predicted_index = wrap_index(oldest_refill_index_ + kPredictionDistance);
    run_size = std::min(count - first, size - std::max(oldest_refill_index_, predicted_index));
    std::copy_n(buffers + first, run_size, &refills_[oldest_refill_index_]);
    std::copy_n(&refills_[predicted_index], run_size, predictions + first);
    oldest_refill_index_ = wrap_index(oldest_refill_index_ + run_size);
  }
}

}  // namespace syntick
