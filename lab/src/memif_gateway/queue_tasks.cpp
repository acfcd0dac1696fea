#include "memif_gateway/queue_tasks.hpp"

#include <algorithm>

namespace syntick::lab {
namespace {

constexpr uint32_t kMaxRoutedCount = 64;
constexpr uint32_t kMaxReceives = 8;  // from one ring in one call
constexpr double kMaxPassedBurstS = 0.01;
constexpr uint32_t kRandomIndexOffset = 1 << 16;  // beyond those of the flood workers

}  // namespace

SendTask::SendTask(FilterLinks& filters, const Plan& plan, const std::deque<PacketForger>& forgers,
                   uint16_t worker_index)
    : filters_(filters),
      worker_index_(worker_index),
      flood_(forgers, 1.0 / filters.layout.worker_count,
             make_random(plan, RandomStream::kFlood, kRandomIndexOffset + 2 * worker_index)),
      random_(make_random(plan, RandomStream::kFlood, kRandomIndexOffset + 2 * worker_index + 1)) {}

uint32_t SendTask::send_frames(double time_s) {
  const FloodRings rings = select_flood_rings();
  const uint32_t flood_count = time_s < 0 ? 0 : flood_.take_due_frames(time_s, rings);
  const uint32_t routed_count = std::min(input_.get_size(), kMaxRoutedCount);
  send_routed_frames(routed_count);
  flood_.send_due_frames();
  // Counting the unfiltered flood is no work, so the thread may sleep.
  return routed_count + (rings.syns == nullptr ? 0 : flood_count);
}

// The filters in the path take turns, which spreads random tuples as a hash would.
FloodRings SendTask::select_flood_rings() {
  const uint64_t path_mask = filters_.path_mask.load(std::memory_order_relaxed);
  for (size_t count = 0; count < filters_.links.size(); ++count) {
    if (++filter_index_ == filters_.links.size()) filter_index_ = 0;
    FilterLink* link = filters_.links[filter_index_];
    if ((path_mask >> filter_index_ & 1) != 0 && link != nullptr)
      return {&link->senders[worker_index_], &link->senders[filters_.get_segment_ring(worker_index_)]};
  }
  return {};
}

// A frame has the chance of its ring's due flood to find room, although it is written first.
void SendTask::send_routed_frames(uint32_t count) {
  input_.pop_frames(count, [&](const FrameQueue::Frame& frame) {
    FilterLink* link = filters_.links[frame.filter_index];
    bool is_sent = false;
    if (link != nullptr) {
      MemifSender& ring = link->senders[frame.ring_index];
      const uint32_t due_count = flood_.count_due_frames(&ring) + 1;
      is_sent = random_.draw_below(due_count) < ring.count_free_slots(due_count) &&
                ring.send_frame(frame.get_bytes());
    }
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
    for (const PortQueue& queue : queues_) {
      MemifReceiver& receiver = link->receivers[queue.index];
      for (uint32_t index = 0, size = kMemifReceiveCount; index < kMaxReceives && size == kMemifReceiveCount;
           ++index)
        count += size = receiver.receive_frames(frame_handler_);
    }
  }
  return count;
}

void ReceiveTask::forward_frame(FrameKind kind, std::span<const uint8_t> frame) {
  if (kind != FrameKind::kOther) {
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
