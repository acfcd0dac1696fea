#include "dpdk/trial_sender.hpp"

#include <algorithm>

namespace syntick::bench {
namespace {

constexpr uint32_t kBatchSize = 256;
constexpr double kSendIntervalS = 5e-6;

}  // namespace

TrialSender::TrialSender(const lab::Population& population, uint32_t index, uint32_t worker_count,
                         lab::MemifSender& flood_ring, lab::MemifSender& session_ring)
    : flood_{{population, 0, lab::Sequences::kDerived},
             {population.get_plan().floods.at(0), 1.0 / worker_count},
             flood_ring},
      sessions_{{population, 1, lab::Sequences::kDerived},
                {population.get_plan().floods.at(1), 1.0 / worker_count},
                session_ring},
      is_paced_(population.get_plan().floods[0].rate_pps != 0),
      random_(lab::make_random(population.get_plan(), lab::RandomStream::kFlood, index)) {}

uint32_t TrialSender::send_frames(double time_s) {
  if (!is_paced_) return fill_ring();
  if (time_s < next_time_s_) return 0;
  next_time_s_ = time_s + kSendIntervalS;
  const auto flood_count = static_cast<uint32_t>(flood_.pacer.take_due_packets(time_s));
  auto session_count = static_cast<uint32_t>(sessions_.pacer.take_due_packets(time_s));
  counts.flood_frames += flood_count;
  counts.session_frames += session_count;
  if (&flood_.ring == &sessions_.ring) {
    // The frames arrive in random order, so a full ring drops both kinds alike.
    const uint32_t total_count = flood_count + session_count;
    const uint32_t free_count = flood_.ring.count_free_slots(total_count);
    for (uint32_t remaining_count = session_count; remaining_count != 0; --remaining_count)
      session_count -= random_.draw_below(total_count) >= free_count ? 1 : 0;
  }
  const uint32_t sent_count = sessions_.ring.send_flood(sessions_.forger, random_, session_count);
  return sent_count + flood_.ring.send_flood(flood_.forger, random_, flood_count);
}

uint32_t TrialSender::fill_ring() {
  const uint32_t free_count = flood_.ring.count_free_slots(UINT32_MAX);
  if (free_count < kBatchSize) return 0;
  ++counts.batches;
  counts.late_batches += free_count + kBatchSize > flood_.ring.get_capacity() ? 1 : 0;
  counts.flood_frames += kBatchSize;
  return flood_.ring.send_flood(flood_.forger, random_, kBatchSize);
}

}  // namespace syntick::bench
