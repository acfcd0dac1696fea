#include "filter/filter.hpp"

namespace syntick {

Filter::Filter(const ServiceSet& services, double max_reply_rate, InstructionSet instruction_set)
    : responder_(services, instruction_set), shedder_(max_reply_rate) {}

void Filter::update_load(int64_t monotonic_ns, const QueueState& queue) {
  shedder_.update_load(monotonic_ns, queue);
  counters_.queue_overflows.add(queue.overflow_count);
}

const BatchResult& Filter::process_batch(std::span<const PacketView> packets, const LiveKeys& keys) {
  responder_.process_batch(packets, keys, shedder_.get_reply_budget(static_cast<uint32_t>(packets.size())),
                           result_);
  shedder_.charge_replies(result_.reply_count);

  const auto count_packets = [&](Outcome outcome, uint32_t count) {
    counters_.packets[static_cast<size_t>(outcome)].add(count);
  };
  const auto count_completions = [&](Validation validation, uint32_t count) {
    counters_.completions[static_cast<size_t>(validation)].add(count);
  };
  count_packets(Outcome::kSynAnswered, result_.reply_count);
  count_packets(Outcome::kShed, result_.shed_count);
  uint32_t segment_count = 0;
  for (const uint16_t index : std::span(result_.other_indexes, result_.other_count)) {
    if (result_.outcomes[index] == Outcome::kSegment) {
      ++segment_count;
    } else {
      count_packets(result_.outcomes[index], 1);
    }
  }
  count_packets(Outcome::kSegment, segment_count);

  // The result is only counted: a forged ACK looks like a segment of a session that predates the filter.
  if (shedder_.is_backlogged()) {
    count_completions(Validation::kSkipped, segment_count);
  } else {
    const CompletionCounts counts = responder_.count_completions(packets, result_, keys);
    count_completions(Validation::kValid, counts.valid);
    count_completions(Validation::kInvalid, counts.invalid);
  }
  return result_;
}

}  // namespace syntick
