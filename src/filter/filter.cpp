#include "filter/filter.hpp"

#include "packet/parse.hpp"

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

  counters_.packets[static_cast<size_t>(Outcome::kSynAnswered)].add(result_.reply_count);
  counters_.packets[static_cast<size_t>(Outcome::kShed)].add(result_.shed_count);
  for (const uint16_t index : std::span(result_.other_indexes, result_.other_count)) {
    const Outcome outcome = result_.outcomes[index];
    counters_.packets[static_cast<size_t>(outcome)].add();
    if (outcome == Outcome::kSegment) count_completion(packets[index], keys);
  }
  return result_;
}

// The result is only counted: a forged ACK looks like a segment of a session that predates the filter.
void Filter::count_completion(PacketView packet, const LiveKeys& keys) {
  const auto count = [&](Validation validation) {
    counters_.completions[static_cast<size_t>(validation)].add();
  };
  if (shedder_.is_backlogged()) return count(Validation::kSkipped);
  Segment segment;
  if (parse_segment(packet, segment) != ParseStatus::kOk || !segment.is_completion_candidate()) return;
  Handshake handshake{};
  count(validate_completion(keys, segment, handshake) ? Validation::kValid : Validation::kInvalid);
}

}  // namespace syntick
