#include "memif_gateway/queue_tasks.hpp"

#include <algorithm>

namespace syntick::lab {
namespace {

// Routed frames wait at most this long for a batch of the flood to join.
constexpr double kMaxBatchGapS = 50e-6;
constexpr uint32_t kMaxRoutedCount = 64;
constexpr double kMaxPassedBurstS = 0.01;
constexpr uint32_t kRandomIndexOffset = 1 << 16;  // beyond those of the flood workers

// A wire has no bursts above its rate, so the backlog of a stalled thread goes only into a nearly empty ring.
uint32_t count_catch_up_slots(MemifSender* ring) {
  if (ring == nullptr) return UINT32_MAX;
  const uint32_t reserved_count = ring->get_capacity() * 3 / 4;
  return std::max(ring->count_free_slots(ring->get_capacity()), reserved_count) - reserved_count;
}

}  // namespace

SendTask::SendTask(FilterLinks& filters, const Population& population, uint16_t worker_index)
    : filters_(filters),
      worker_index_(worker_index),
      flood_(population, worker_index, filters.layout.worker_count),
      random_(make_random(population.get_plan(), RandomStream::kFlood, kRandomIndexOffset + worker_index)) {}

uint32_t SendTask::send_frames(double time_s) {
  MemifSender* ring = select_flood_ring();
  const MemifFlood::Batch batch =
      time_s < 0 ? MemifFlood::Batch{} : flood_.take_due_batch(time_s, count_catch_up_slots(ring));
  if (batch.count != 0) {
    last_batch_time_s_ = filters_.path_mask != 0 ? time_s : -1;
  } else if (time_s >= 0 && time_s < last_batch_time_s_ + kMaxBatchGapS) {
    return 0;
  }
  if (batch.count == 0) ring = nullptr;
  const uint32_t routed_count = std::min(input_.get_size(), kMaxRoutedCount);
  send_routed_frames(routed_count, ring, batch.count);
  if (ring == nullptr) {
    // Counting is no work, so the thread may sleep.
    for (uint32_t count = batch.count; count != 0; count = flood_.take_due_batch(time_s).count)
      counters_.flood_unfiltered.add(count);
    return routed_count;
  }
  const uint32_t sent_count = ring->send_flood(*batch.forger, random_, batch.count);
  counters_.flood_sent.add(sent_count);
  counters_.flood_ring_drops.add(batch.count - sent_count);
  return routed_count + batch.count;
}

// The filters in the path take turns, which spreads random tuples as a hash would.
MemifSender* SendTask::select_flood_ring() {
  const uint64_t path_mask = filters_.path_mask.load(std::memory_order_relaxed);
  for (size_t count = 0; count < filters_.links.size(); ++count) {
    if (++filter_index_ == filters_.links.size()) filter_index_ = 0;
    FilterLink* link = filters_.links[filter_index_];
    if ((path_mask >> filter_index_ & 1) != 0 && link != nullptr) return &link->senders[worker_index_];
  }
  return nullptr;
}

// A frame for the flood's ring has the flood's chance of finding room, although it is written first.
void SendTask::send_routed_frames(uint32_t count, MemifSender* flood_ring, uint32_t flood_count) {
  if (count == 0) return;
  const uint32_t free_count = flood_ring == nullptr ? 0 : flood_ring->count_free_slots(flood_count + count);
  input_.pop_frames(count, [&](const FrameQueue::Frame& frame) {
    FilterLink* link = filters_.links[frame.filter_index];
    MemifSender* ring = link == nullptr ? nullptr : &link->senders[frame.ring_index];
    const bool has_room = ring != flood_ring || random_.draw_below(flood_count + 1) < free_count;
    const bool is_sent = ring != nullptr && has_room && ring->send_frame(frame.get_bytes());
    (is_sent ? counters_.routed_sent : counters_.routed_ring_drops).add();
  });
}

ReceiveTask::ReceiveTask(FilterLinks& filters, uint16_t worker_index, double max_passed_rate)
    : filters_(filters),
      queues_(filters.layout.list_worker_queues(worker_index)),
      passed_interval_s_(1 / max_passed_rate),
      frame_handler_([this](FrameKind kind, std::span<const uint8_t> frame) { forward_frame(kind, frame); }) {
}

uint32_t ReceiveTask::receive_frames(double time_s) {
  time_s_ = time_s;
  uint32_t count = 0;
  for (filter_index_ = 0; filter_index_ < filters_.links.size(); ++filter_index_) {
    FilterLink* link = filters_.links[filter_index_];
    if (link == nullptr) continue;
    for (const PortQueue& queue : queues_)
      count += link->receivers[queue.index].receive_frames(frame_handler_);
  }
  return count;
}

void ReceiveTask::forward_frame(FrameKind kind, std::span<const uint8_t> frame) {
  if (kind == FrameKind::kPassedFlood) {
    if (time_s_ < next_passed_time_s_) return undelivered_.add();
    next_passed_time_s_ = std::max(next_passed_time_s_, time_s_ - kMaxPassedBurstS) + passed_interval_s_;
  }
  output_.push_frame([&](FrameQueue::Frame& copy) {
    copy.filter_index = static_cast<uint16_t>(filter_index_);
    copy.size = static_cast<uint16_t>(std::min(frame.size(), copy.bytes.size()));
    std::copy_n(frame.begin(), copy.size, copy.bytes.begin());
  });
}

}  // namespace syntick::lab
