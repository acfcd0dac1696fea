#include "filter/filter.hpp"

#include <utility>

#include "packet/parse.hpp"
#include "responder/classify.hpp"
#include "responder/syn_selection.hpp"

namespace syntick {
namespace {

[[gnu::noinline]] uint64_t hash_general_syn(KeyedHash hash, PacketView packet, const ServiceSet& services) {
  Segment syn{};
  classify_headers(packet.data, packet.data + packet.size, services, syn);
  return KnownSyns::hash_syn(hash, syn.flow, syn.sequence);
}

// For a SYN whose IP header and fixed TCP header are valid. Each family has its own copy of the hash, which
// keeps the address out of memory.
SYNTICK_INLINE uint64_t hash_syn(const KeyedHash& hash, PacketView packet, const ServiceSet& services) {
  const auto hash_plain_syn = [&](const Address& source, const uint8_t* tcp) __attribute__((always_inline)) {
    return KnownSyns::hash_syn(hash, {source, {}, load_be16(tcp), load_be16(tcp + 2)}, load_be32(tcp + 4));
  };
  const uint8_t* data = packet.data;
  if (data[0] == 0x45) [[likely]]
    return hash_plain_syn(Address::load_ipv4(data + 12), data + kIpv4HeaderSize);
  if (data[0] >> 4 == 6 && data[6] == kProtocolTcp)
    return hash_plain_syn(Address::load_ipv6(data + 8), data + kIpv6HeaderSize);
  return hash_general_syn(hash, packet, services);
}

}  // namespace

Filter::Filter(const ServiceSet& services, std::shared_ptr<FilterState> state, InstructionSet instruction_set)
    : responder_(services, instruction_set), screen_(instruction_set), state_(std::move(state)) {
  responder_.look_up_known_syns({&state_->shares.hash, &state_->known_syn_tags});
}

void Filter::update_load(int64_t monotonic_ns, const QueueState& queue) {
  if (service_updates_ != nullptr) {
    if (const auto services = service_updates_->take_update(services_version_))
      responder_.set_services(*services);
  }
  now_ns_ = static_cast<uint64_t>(monotonic_ns);
  limiter_.update_limits(now_ns_);
  queue_delay_ns_ = static_cast<uint64_t>(std::max<int64_t>(queue.delay_ns, 0));
  shed_state_.update_load(now_ns_, queue);
  concentrate_shedding();
  counters_.queue_overflows.add(queue.overflow_count);
  state_->shares.flush_counts(shed_state_, now_ns_);
}

// A SYN that is selected and then answered is read twice. So a receive call either answers all of its SYNs,
// or none from an unproven source, at the cost of staggering (journal/load-shedding.md).
void Filter::concentrate_shedding() {
  constexpr uint32_t kMaxShare = kFullShare - kFullShare / Shedder::kMaxPacketsPerReply;
  const uint32_t share = kFullShare - shed_state_.shedder.get_reply_share();
  if (share == 0 || share >= kMaxShare) return;
  deferred_shed_share_ += share;
  if (deferred_shed_share_ < kFullShare) return shed_state_.set_shed_share(0);
  deferred_shed_share_ -= kFullShare;
  shed_state_.max_shares.amounts[static_cast<size_t>(SourceClass::kUnproven)] = 0;
}

const BatchResult& Filter::process_batch(std::span<const PacketView> packets, const LiveKeys& keys) {
  const auto packet_count = static_cast<uint32_t>(packets.size());
  sampler_.sample_batch(packets, now_ns_);
  const bool is_selecting =
      state_->shares.is_selecting(shed_state_) && keys.count != 0 && !state_->standby.is_standing_by(now_ns_);
  limiter_.start_batch(packets);
  // Only if no step below can pass a SYN or read it. A reload that comes meanwhile applies to the next batch.
  const bool is_in_place = allows_in_place_replies_ && !is_selecting && !state_->shares.has_cap() &&
                           !state_->standby.is_standing_by(now_ns_);
  if (is_in_place) {
    responder_.process_in_place(packets, keys, result_);
  } else if (is_selecting) {
    process_selected_packets(responder_, packets, limiter_.find_refused_sources(), keys, *state_, shed_state_,
                             now_ns_, result_);
  } else {
    responder_.process_batch(packets, keys, kMaxBatchSize, result_);
  }
  shed_state_.shedder.count_packets(packet_count, result_.reply_count + result_.shed_count);
  limiter_.limit_packets(get_services(), keys, result_);
  if (!pass_syns_on_standby(packets, is_in_place)) {
    if (!is_selecting && !is_in_place) {
      result_.limit_replies(packet_count,
                            state_->shares.admit_all_syns(shed_state_, result_.reply_count, now_ns_));
    }
    visit_outcomes(result_.outcomes, packet_count, Outcome::kMssTooSmall,
                   [&](uint32_t index) { result_.outcomes[index] = state_->admit_small_mss_syn(now_ns_); });
    pass_known_syns(packets);
  }
  if (probe_log_ != nullptr) handle_probes(packets, keys);

  CompletionCounts completions;
  const bool has_peers = screen_.screen_batch(packets, keys, now_ns_, state_->standby, result_, completions);
  const uint32_t segment_count = count_outcomes(packet_count);
  if (has_peers) {
    record_completions(packets, keys, completions, 1);
  } else if (segment_count != 0) {
    validate_segments(packets, keys, segment_count);
  }
  counters_.traffic.count_batch(result_, packet_count, false);
  return result_;
}

// The servers' own TCP decides about a SYN's MSS and options, as it would without a filter.
bool Filter::pass_syns_on_standby(std::span<const PacketView> packets, bool is_in_place) {
  if (state_->standby.rate.load() == 0) return false;
  const auto packet_count = static_cast<uint32_t>(packets.size());
  uint64_t syns[kMaxBatchSize / kMaxChunkSize]{};  // one bit for each packet
  uint32_t syn_count = 0;
  for (uint32_t first = 0; first < packet_count; first += kMaxChunkSize) {
    uint64_t& bits = syns[first / kMaxChunkSize];
    for (const Outcome outcome :
         {Outcome::kSynAnswered, Outcome::kShed, Outcome::kMssTooSmall, Outcome::kBadOptions}) {
      bits |= find_bytes(result_.outcomes + first, outcome);
    }
    bits &= find_bytes(result_.tcp_flags + first, kSyn, kSyn) & get_chunk_mask(first, packet_count);
    syn_count += static_cast<uint32_t>(std::popcount(bits));
  }
  if (!state_->standby.should_pass_syns(syn_count, now_ns_, queue_delay_ns_) || is_in_place) return false;
  for (uint32_t first = 0; first < packet_count; first += kMaxChunkSize) {
    visit_bits(syns[first / kMaxChunkSize], first, [&](uint32_t index) {
      result_.outcomes[index] = Outcome::kStandby;
      state_->insert_known_syn(hash_syn(state_->shares.hash, packets[index], responder_.get_services()));
    });
  }
  result_.count_outcomes(packet_count);
  return true;
}

void Filter::pass_known_syns(std::span<const PacketView> packets) {
  const auto packet_count = static_cast<uint32_t>(packets.size());
  KnownSynTags& tags = state_->known_syn_tags;
  struct Candidate {
    uint64_t hash;
    uint32_t index;
  } candidates[kMaxBatchSize];
  uint32_t candidate_count = 0;
  // In a pass of its own, so that the cache misses overlap.
  for (uint32_t first = 0; first < packet_count; first += kMaxChunkSize) {
    const uint64_t bits = find_bytes(result_.outcomes + first, Outcome::kSynAnswered) &
                          find_bytes(result_.known_flags + first, uint8_t{1});
    visit_bits(bits & get_chunk_mask(first, packet_count), first, [&](uint32_t index) {
      const uint64_t hash = hash_syn(state_->shares.hash, packets[index], responder_.get_services());
      if (!tags.may_contain_syn(hash)) return;
      __builtin_prefetch(&state_->known_syns.get_bucket(hash));
      candidates[candidate_count++] = {hash, index};
    });
  }
  bool has_known_syn = false;
  for (const auto [hash, index] : std::span(candidates, candidate_count)) {
    result_.outcomes[index] = tags.screen_syn(state_->known_syns, hash, now_ns_);
    has_known_syn |= result_.outcomes[index] != Outcome::kSynAnswered;
  }
  if (has_known_syn) result_.count_outcomes(packet_count);
}

// A probe's outcome overrides standby, shedding and the limits on sources.
void Filter::handle_probes(std::span<const PacketView> packets, const LiveKeys& keys) {
  const auto packet_count = static_cast<uint32_t>(packets.size());
  const auto handle_probe = [&](uint16_t index) {
    Outcome& outcome = result_.outcomes[index];
    if (!is_syn_outcome(outcome) && outcome != Outcome::kSegment) return;
    const ProbeAction action =
        probe_log_->record_probe(ProbeRole::kFilter, packets[index].data, packets[index].size);
    if (action == ProbeAction::kNone || outcome == Outcome::kNoKeyring) return;
    if (action != ProbeAction::kAnswer) {
      outcome = action == ProbeAction::kPass ? Outcome::kStandby : Outcome::kShed;
    } else {
      responder_.answer_syns(packets, keys, {&index, 1}, result_);
    }
    result_.count_outcomes(packet_count);
  };
  for (uint32_t first = 0; first < packet_count; first += kMaxChunkSize) {
    visit_bits(find_bytes(result_.probe_flags + first, uint8_t{1}) & get_chunk_mask(first, packet_count),
               first, handle_probe);
  }
}

// Returns the number of kSegment packets.
uint32_t Filter::count_outcomes(uint32_t packet_count) {
  const auto count_packets = [&](Outcome outcome, uint32_t count) {
    counters_.packets[static_cast<size_t>(outcome)].add(count);
  };
  count_packets(Outcome::kSynAnswered, result_.reply_count);
  count_packets(Outcome::kShed, result_.shed_count);
  uint32_t segment_count = 0;
  for (uint32_t first = 0; first < packet_count && result_.other_count != 0; first += kMaxChunkSize) {
    const Outcome* outcomes = result_.outcomes + first;
    uint64_t bits = get_chunk_mask(first, packet_count) & ~find_bytes(outcomes, Outcome::kSynAnswered) &
                    ~find_bytes(outcomes, Outcome::kShed);
    // A chunk has few different outcomes.
    while (bits != 0) {
      const Outcome outcome = outcomes[std::countr_zero(bits)];
      const uint64_t matches = find_bytes(outcomes, outcome) & bits;
      count_packets(outcome, std::popcount(matches));
      if (outcome == Outcome::kSegment) segment_count += std::popcount(matches);
      bits ^= matches;
    }
  }
  return segment_count;
}

// Without `peer` every segment passes, whatever the result: a forged ACK looks like one of a session that
// predates the filter.
void Filter::validate_segments(std::span<const PacketView> packets, const LiveKeys& keys,
                               uint32_t segment_count) {
  if (is_backlogged() && !limiter_.is_counting_completions() &&
      !validation_bucket_.take_tokens(kValidationLimit, static_cast<int64_t>(now_ns_ / kMillisecondNs),
                                      segment_count)) {
    skipped_segment_count_ += segment_count;
    return counters_.completions[static_cast<size_t>(Validation::kSkipped)].add(segment_count);
  }
  // Without the weight, the SYNs of the skipped batches' handshakes would look like a flood.
  const uint64_t weight = 1 + std::exchange(skipped_segment_count_, 0) / segment_count;
  record_completions(packets, keys, responder_.count_completions(packets, result_, keys), weight);
}

void Filter::record_completions(std::span<const PacketView> packets, const LiveKeys& keys,
                                const CompletionCounts& counts, uint64_t weight) {
  const auto count_completions = [&](Validation validation, uint32_t count) {
    counters_.completions[static_cast<size_t>(validation)].add(count);
  };
  count_completions(Validation::kInvalid, counts.invalid);
  for (const uint16_t index : std::span(counts.valid_indexes, counts.valid)) {
    Segment completion;
    parse_segment(packets[index], completion);
    limiter_.count_completion(packets[index], completion, keys);
    const Validation validation = state_->record_completion(completion);
    count_completions(validation, 1);
    if (validation == Validation::kValid)
      counters_.traffic.add_count(result_.service_indexes[index], TrafficKind::kHandshake, weight);
  }
}

}  // namespace syntick
