#include "filter/dpdk/frame_queue.hpp"

#include <rte_cycles.h>

#include <algorithm>

namespace syntick {
namespace {

// Looking at the other rings takes a cache line from each.
constexpr int64_t kStealIntervalNs = 20'000;
// A worker whose transmit ring is full would drop what it steals.
constexpr int64_t kStealBackoffNs = 10'000'000;
// A transmit ring that is full for longer drops the rest of a batch.
constexpr uint64_t kTransmitTimeoutUs = 50;

bool has_room(uint32_t frame_count) {
  return FrameQueue::kBatchSize - frame_count >= ReceiveRing::kMinBurstSize;
}

}  // namespace

FrameQueue::FrameQueue(DpdkPort& port, PortQueue queue)
    : port_id_(port.get_id()), queue_(queue), ring_(&port.get_receive_ring(queue.index)) {
  // Two workers on one ring could reorder a session's segments.
  if (queue.role != QueueRole::kSyns || !port.has_segment_queues()) return;
  const uint16_t count = port.get_layout().worker_count;
  for (uint16_t offset = 1; offset < count; ++offset)
    other_rings_.push_back(&port.get_receive_ring((queue.index + offset) % count));
}

FrameQueue::Batch& FrameQueue::receive_batch(int64_t now_ns, PrefetchQueue& prefetches) {
  now_ns_ = now_ns;
  Batch& batch = batches_[next_index_];
  next_index_ ^= 1;
  Batch& next_batch = batches_[next_index_];
  next_batch.count = next_batch.stolen_count = 0;
  // Below its capacity, a worker has no batch in reserve and waits for these.
  if (has_room(batch.count)) fill_batch(batch, prefetches);
  prefetches.prefetch_rest();
  if (!has_room(batch.count)) fill_batch(next_batch, prefetches);
  return batch;
}

bool FrameQueue::is_backlogged() const { return !has_room(batches_[next_index_].count); }

void FrameQueue::fill_batch(Batch& batch, PrefetchQueue& prefetches) {
  const uint32_t first = batch.count;
  const std::span<rte_mbuf*> frames(batch.frames);
  const auto [count, prediction_count] =
      ring_->receive_frames(frames.subspan(first), predicted_buffers_, now_ns_);
  prefetches.buffers = {predicted_buffers_, predicted_buffers_ + prediction_count};
  uint32_t end = first + count;
  if (has_room(end) && now_ns_ >= next_steal_ns_) {
    const uint32_t stolen_count = steal_frames(frames.subspan(end));
    batch.stolen_count += stolen_count;
    end += stolen_count;
  }
  if (end == first) return;
  batch.count = end;
#pragma GCC unroll 4
  for (size_t index = first; index < end; ++index) {
    rte_mbuf* frame = batch.frames[index];
    batch.payloads[index] = {get_frame_data(frame) + kEthernetHeaderSize,
                             frame->data_len - kEthernetHeaderSize};
  }
  std::fill_n(batch.payloads + end, PrefetchQueue::kStepSize, batch.payloads[end - 1]);
  prefetches.frames = {batch.payloads + first, batch.payloads + end};
}

uint32_t FrameQueue::steal_frames(std::span<rte_mbuf*> frames) {
  for (size_t remaining_count = other_rings_.size(); remaining_count != 0; --remaining_count) {
    if (ReceiveRing& ring = *other_rings_[victim_index_]; ring.allows_stealing(now_ns_)) {
      void* predictions[ReceiveRing::kMaxRefillCount];  // unused: any worker may get those frames
      if (const uint32_t count = ring.receive_frames(frames, predictions, now_ns_).frame_count) return count;
    }
    if (++victim_index_ == other_rings_.size()) victim_index_ = 0;
  }
  next_steal_ns_ = now_ns_ + kStealIntervalNs;
  return 0;
}

uint32_t FrameQueue::transmit_frames(std::span<rte_mbuf*> frames, PrefetchQueue& prefetches) {
  prefetches.prefetch_rest();
  const auto transmit_burst = [&] {
    frames = frames.subspan(rte_eth_tx_burst(port_id_, queue_.index, frames.data(), frames.size()));
  };
  if (!frames.empty()) transmit_burst();
  if (frames.empty()) [[likely]]
    return 0;
  next_steal_ns_ = now_ns_ + kStealBackoffNs;
  const uint64_t deadline = rte_rdtsc() + rte_get_tsc_hz() * kTransmitTimeoutUs / 1'000'000;
  while (!frames.empty() && rte_rdtsc() < deadline) transmit_burst();
  rte_pktmbuf_free_bulk(frames.data(), frames.size());
  return frames.size();
}

}  // namespace syntick
