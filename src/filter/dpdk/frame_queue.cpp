#include "filter/dpdk/frame_queue.hpp"

#include <rte_cycles.h>

#include <algorithm>

namespace syntick {
namespace {

// Vector drivers round a request down to a multiple of 4 or 8, and some return at most 32 frames at a time.
constexpr uint32_t kMinBurstSize = 32;
// A transmit ring that is full for longer drops the rest of a batch.
constexpr uint64_t kTransmitTimeoutUs = 50;

}  // namespace

FrameQueue::Batch& FrameQueue::receive_batch(PrefetchQueue& prefetches) {
  Batch& batch = batches_[next_index_];
  next_index_ ^= 1;
  batches_[next_index_].count = 0;
  // Below its capacity, a worker has no batch in reserve and waits for these.
  if (kBatchSize - batch.count >= kMinBurstSize) fill_batch(batch, prefetches);
  prefetches.prefetch_rest();
  if (kBatchSize - batch.count < kMinBurstSize) fill_batch(batches_[next_index_], prefetches);
  return batch;
}

void FrameQueue::fill_batch(Batch& batch, PrefetchQueue& prefetches) {
  const uint32_t first = batch.count;
  uint32_t end = first;
  prefetches.buffers = refill_log_.record_refills([&] {
    for (uint32_t count = kMinBurstSize; count >= kMinBurstSize && kBatchSize - end >= kMinBurstSize;
         end += count)
      count = rte_eth_rx_burst(port_id_, queue_.index, batch.frames + end, kBatchSize - end);
  });
  if (end == first) return;
  batch.count = end;
  for (size_t index = first; index < end; ++index) {
    const uint8_t* data = get_frame_data(batch.frames[index]);
    const uint32_t size = batch.frames[index]->data_len;
    prefetch_addresses_[index] = data;
    batch.payloads[index].data = data + kEthernetHeaderSize;
    batch.payloads[index].size = size - kEthernetHeaderSize;
  }
  std::fill_n(prefetch_addresses_ + end, PrefetchQueue::kStepSize, prefetch_addresses_[end - 1]);
  std::fill_n(batch.payloads + end, PrefetchQueue::kStepSize, batch.payloads[end - 1]);
  prefetches.frames = {prefetch_addresses_ + first, prefetch_addresses_ + end};
}

uint32_t FrameQueue::transmit_frames(std::span<rte_mbuf*> frames, PrefetchQueue& prefetches) {
  prefetches.prefetch_rest();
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
