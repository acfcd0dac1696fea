#include "memif/flood.hpp"

#include <algorithm>

#include "base/errors.hpp"

namespace syntick::lab {
namespace {

// Each batch moves the ring's indexes between two cores, so small ones cost both of them.
constexpr double kPollIntervalS = 10e-6;
constexpr uint64_t kMaxFloodBatchSize = 256;

}  // namespace

MemifFlood::MemifFlood(const Population& population, uint32_t worker_index, uint32_t worker_count)
    : random_(make_random(population.get_plan(), RandomStream::kFlood, worker_index)) {
  const std::vector<FloodPlan>& floods = population.get_plan().floods;
  for (uint32_t index = 0; index < floods.size(); ++index) {
    if (floods[index].kind == FloodKind::kReplay || floods[index].kind == FloodKind::kMalformed)
      throw InputError(R"(a flood over memif has only the kinds "syn", "ack" and "rst")");
    streams_.push_back({{population, index, Sequences::kDerived}, {floods[index], 1.0 / worker_count}});
  }
}

bool MemifFlood::send_due_frames(double time_s, MemifSender& sender) {
  const Batch batch = take_due_batch(time_s);
  if (batch.count == 0) return false;
  const uint32_t sent_count = sender.send_flood(*batch.forger, random_, batch.count);
  counters_.sent.add(sent_count);
  counters_.ring_drops.add(batch.count - sent_count);
  return true;
}

MemifFlood::Batch MemifFlood::take_due_batch(double time_s, uint32_t max_catch_up_count) {
  const auto find_due_stream = [&] {
    return std::ranges::find_if(streams_, [](const Stream& stream) { return stream.due_count != 0; });
  };
  if (time_s >= next_poll_time_s_ && find_due_stream() == streams_.end()) {
    next_poll_time_s_ = time_s + kPollIntervalS;
    for (Stream& stream : streams_)
      stream.due_count = stream.pacer.take_due_packets(time_s, max_catch_up_count);
  }
  const auto stream = find_due_stream();
  if (stream == streams_.end()) return {};
  const auto count = static_cast<uint32_t>(std::min(stream->due_count, kMaxFloodBatchSize));
  stream->due_count -= count;
  return {&stream->forger, count};
}

bool MemifFlood::is_finished(double time_s) const {
  return std::ranges::all_of(streams_, [&](const Stream& stream) {
    return stream.due_count == 0 && stream.pacer.is_finished(time_s);
  });
}

}  // namespace syntick::lab
