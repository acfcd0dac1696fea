#include "filter/xdp/overload_monitor.hpp"

#include <atomic>
#include <utility>

#include "xdp/topology.hpp"

namespace syntick {
namespace {

// Below this many SYNs per second, replies take too little of a queue's CPU for shedding to help.
constexpr double kMinFloodRate = 100'000;

}  // namespace

void OverloadMonitor::run_loop(WorkerContext& context) {
  while (context.continue_running()) {
    take_sample();
    context.wait_for_input(std::span<const int>(), OverloadController::kSampleIntervalNs);
  }
}

// A card reports overflows for all queues together, so those with at least half of the highest SYN rate shed.
void OverloadMonitor::take_sample() {
  // First, because it can wait for the kernel's RTNL lock.
  const std::optional<uint64_t> overflow_total = controller_ ? read_overflow_count(interface_) : std::nullopt;
  const int64_t now_ns = get_monotonic_ns();
  const int64_t duration_ns = now_ns - std::exchange(sample_ns_, now_ns);
  std::vector<QueueCounts> counts(totals_.size());
  double min_syn_count = kMinFloodRate * convert_to_seconds(duration_ns);
  for (uint32_t index = 0; index < counts.size(); ++index) {
    QueueCounts total;
    for (uint32_t outcome = 0; outcome < kOutcomeCount; ++outcome) {
      const uint64_t count =
          std::atomic_ref(program_.get_cpu_states()[index].counters.packets[outcome]).load();
      total.frames += count;
      total.syns += is_syn_outcome(static_cast<Outcome>(outcome)) ? count : 0;
    }
    counts[index] = {total.frames - totals_[index].frames, total.syns - totals_[index].syns};
    totals_[index] = total;
    min_syn_count = std::max(min_syn_count, static_cast<double>(counts[index].syns) / 2);
  }
  const auto is_flooded = [&](const QueueCounts& queue) {
    return static_cast<double>(queue.syns) >= min_syn_count;
  };
  uint64_t frame_count = 0;
  for (const QueueCounts& queue : counts) frame_count += is_flooded(queue) ? queue.frames : 0;
  if (frame_count == 0) {
    controller_.reset();
  } else if (!controller_) {
    controller_.emplace();
  } else if (overflow_total && overflow_total_ && *overflow_total >= *overflow_total_) {
    controller_->add_sample({duration_ns, frame_count, *overflow_total - *overflow_total_});
  }
  overflow_total_ = overflow_total;

  const auto shed_share =
      static_cast<uint32_t>(controller_ ? kFullShare * (1 - controller_->get_reply_share()) : 0);
  for (uint32_t index = 0; index < counts.size(); ++index) {
    SharedWord<uint32_t>& word = program_.get_cpu_states()[index].shed_share;
    if (const uint32_t share = is_flooded(counts[index]) ? shed_share : 0; share != word.load())
      word.store(share);
  }
}

}  // namespace syntick
