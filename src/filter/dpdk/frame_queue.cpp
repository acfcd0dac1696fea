#include "filter/dpdk/frame_queue.hpp"

#include <rte_cycles.h>

#include <utility>

namespace syntick {
namespace {

// Vector drivers round a request down to a multiple of 4 or 8, and some return at most 32 frames at a time.
constexpr uint32_t kMinBurstSize = 32;
// A transmit ring that is full for longer drops the rest of a batch.
constexpr uint64_t kTransmitTimeoutUs = 50;

}  // namespace

std::span<rte_mbuf*> FrameQueue::receive_batch(PrefetchQueue& prefetches) {
  Batch& batch = batches_[next_index_];
  // Below its capacity, a worker has no batch in reserve and waits for these.
  fill_batch(batch, prefetches);
  prefetches.prefetch_frames(kBatchSize);
  next_index_ ^= 1;
  if (kBatchSize - batch.count < kMinBurstSize) fill_batch(batches_[next_index_], prefetches);
  return {batch.frames, std::exchange(batch.count, 0)};
}

void FrameQueue::fill_batch(Batch& batch, PrefetchQueue& prefetches) {
  const uint32_t first = batch.count;
  uint32_t end = first;
  for (uint32_t count = kMinBurstSize; count >= kMinBurstSize && kBatchSize - end >= kMinBurstSize;
       end += count)
    count = rte_eth_rx_burst(port_id_, queue_.index, batch.frames + end, kBatchSize - end);
  batch.count = end;
  for (uint32_t index = first; index < end; ++index)
    prefetch_addresses_[index] = get_frame_data(batch.frames[index]);
  prefetches = {prefetch_addresses_ + first, prefetch_addresses_ + end};
}

uint32_t FrameQueue::transmit_frames(std::span<rte_mbuf*> frames, PrefetchQueue& prefetches) {
  prefetches.prefetch_frames(kBatchSize);
  const auto transmit_burst = [&] {
    frames = frames.subspan(rte_eth_tx_burst(port_id_, queue_.index, frames.data(), frames.size()));
  };
  if (!frames.empty()) transmit_burst();
  if (frames.empty()) [[likely]]
    return 0;
  const uint64_t deadline = rte_rdtsc() + rte_get_tsc_hz() * kTransmitTimeoutUs / 1'000'000;
  while (!frames.empty() && rte_rdtsc() < deadline) transmit_burst();
  rte_pktmbuf_free_bulk(frames.data(), frames.size());
  return frames.size();
}

}  // namespace syntick
