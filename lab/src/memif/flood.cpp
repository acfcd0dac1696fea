#include "memif/flood.hpp"

#include <algorithm>
#include <utility>

#include "base/errors.hpp"

namespace syntick::lab {
namespace {

// A wire has no bursts above its rate, so the backlog of a stalled thread goes only into a nearly empty ring.
uint32_t count_catch_up_slots(MemifSender* ring) {
  if (ring == nullptr) return UINT32_MAX;
  const uint32_t reserved_count = ring->get_capacity() * 3 / 4;
  return std::max(ring->count_free_slots(ring->get_capacity()), reserved_count) - reserved_count;
}

}  // namespace

std::deque<PacketForger> make_memif_forgers(const Population& population) {
  std::deque<PacketForger> forgers;
  for (const FloodPlan& flood : population.get_plan().floods) {
    if (flood.kind == FloodKind::kReplay || flood.kind == FloodKind::kMalformed || !flood.is_forged())
      throw InputError(R"(a flood over memif has only the kinds "syn", "ack", "rst" and "syn_ack")");
    forgers.emplace_back(population, static_cast<uint32_t>(forgers.size()), Sequences::kDerived);
  }
  return forgers;
}

MemifFlood::MemifFlood(const std::deque<PacketForger>& forgers, double share, Random random)
    : random_(random) {
  for (const PacketForger& forger : forgers) streams_.emplace_back(forger, Pacer(forger.get_plan(), share));
}

uint32_t MemifFlood::take_due_frames(double time_s, FloodRings rings) {
  uint32_t slot_counts[] = {count_catch_up_slots(rings.syns), count_catch_up_slots(rings.segments)};
  uint32_t total_count = 0;
  // The entries take turns at being first, so that a nearly full ring treats them alike.
  if (++first_stream_index_ >= streams_.size()) first_stream_index_ = 0;
  for (size_t offset = 0; offset < streams_.size(); ++offset) {
    Stream& stream = streams_[(first_stream_index_ + offset) % streams_.size()];
    stream.ring = rings.select_ring(stream.forger.get_plan());
    uint32_t& slot_count = slot_counts[stream.ring == rings.syns ? 0 : 1];
    stream.due_count = static_cast<uint32_t>(stream.pacer.take_due_packets(time_s, slot_count));
    slot_count -= std::min(slot_count, stream.due_count);
    total_count += stream.due_count;
  }
  return total_count;
}

uint32_t MemifFlood::count_due_frames(const MemifSender* ring) const {
  uint32_t count = 0;
  for (const Stream& stream : streams_) count += stream.ring == ring ? stream.due_count : 0;
  return count;
}

void MemifFlood::send_due_frames() {
  for (size_t offset = 0; offset < streams_.size(); ++offset) {
    Stream& stream = streams_[(first_stream_index_ + offset) % streams_.size()];
    const uint32_t count = std::exchange(stream.due_count, 0);
    if (stream.ring == nullptr) {
      stream.counters.unfiltered.add(count);
    } else if (count != 0) {
      const uint32_t sent_count = stream.ring->send_flood(stream.forger, random_, count);
      stream.counters.sent.add(sent_count);
      stream.counters.ring_drops.add(count - sent_count);
    }
  }
}

bool MemifFlood::is_finished(double time_s) const {
  return std::ranges::all_of(streams_,
                             [&](const Stream& stream) { return stream.pacer.is_finished(time_s); });
}

}  // namespace syntick::lab
