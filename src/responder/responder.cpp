#include "responder/responder.hpp"

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "cookie/syn_ack.hpp"
#include "responder/classify.hpp"

namespace syntick {
namespace {

struct InstructionSetInfo {
  std::string_view name;
  const LaneKernels* kernels;
};

const InstructionSetInfo& get_info(InstructionSet instruction_set) {
  static constexpr std::array<InstructionSetInfo, 3> kInfos = {
      {{"scalar", nullptr}, {"avx2", &kAvx2Kernels}, {"avx512", &kAvx512Kernels}}};
  return kInfos.at(static_cast<size_t>(instruction_set));
}

// Below this, filling a chunk of lanes costs more than the general parser.
constexpr uint32_t kMinLanePackets = 4;

template <bool kIsIpv4>
uint8_t write_reply(const SlotKey& key, const Segment& syn, const SynOffer<uint32_t>& offer,
                    uint8_t* output) {
  SynAck<uint32_t, kIsIpv4> reply;
  static_assert(sizeof(reply.words) <= kMaxReplySize);
  answer_syn(key, get_identity<kIsIpv4>(syn.flow, syn.sequence), offer, reply);
  SYNTICK_UNROLL
  for (int index = 0; index < SynAck<uint32_t, kIsIpv4>::kWordCount; ++index)
    store_raw(output + 4 * index, reply.words[index]);
  return static_cast<uint8_t>(reply.size);
}

bool is_ipv6_packet(PacketView packet) { return packet.data[0] >> 4 == 6; }

// Calls visit(index) for each index below `count` whose outcome is `value` or, without kIsEqual, another one.
// Reads `outcomes` up to the next multiple of kMaxChunkSize.
template <bool kIsEqual, class Visitor>
SYNTICK_INLINE void visit_outcomes(const Outcome* outcomes, uint32_t count, Outcome value, Visitor visit) {
  for (uint32_t first = 0; first < count; first += kMaxChunkSize) {
    uint64_t bits = 0;
    SYNTICK_UNROLL
    for (uint32_t offset = 0; offset < kMaxChunkSize; offset += sizeof(__m128i)) {
      const __m128i bytes = _mm_loadu_si128(reinterpret_cast<const __m128i*>(outcomes + first + offset));
      const int matches = _mm_movemask_epi8(_mm_cmpeq_epi8(bytes, _mm_set1_epi8(static_cast<char>(value))));
      bits |= static_cast<uint64_t>(matches) << offset;
    }
    bits = (kIsEqual ? bits : ~bits) & ~uint64_t{0} >> (64 - std::min(count - first, kMaxChunkSize));
    for (; bits != 0; bits &= bits - 1) visit(first + static_cast<uint32_t>(std::countr_zero(bits)));
  }
}

// Runs the kernel of the more common address family over all packets in place, which needs no index lists.
// The other family's packets are then gathered for theirs.
void run_kernels(const LaneKernels& kernels, const LaneJob& job) {
  const std::span sample(job.packets, std::min(job.count, 16U));
  const bool is_mostly_ipv6 =
      2 * static_cast<size_t>(std::ranges::count_if(sample, is_ipv6_packet)) > sample.size();
  kernels.get_family(!is_mostly_ipv6).process_packets(job);

  PacketView packets[kMaxBatchSize];
  uint16_t indexes[kMaxBatchSize];
  uint32_t count = 0;
  visit_outcomes<true>(job.outcomes, job.count, kUndecided, [&, all = job.packets](uint32_t index) {
    packets[count] = all[index];
    indexes[count] = static_cast<uint16_t>(index);
    count += is_ipv6_packet(all[index]) != is_mostly_ipv6;
  });
  if (count < kMinLanePackets) return;

  BatchResult result;
  kernels.get_family(is_mostly_ipv6)
      .process_packets(
          {packets, count, job.services, job.key, result.replies, result.reply_sizes, result.outcomes});
  const LaneJob output = job;  // a copy, which the byte stores cannot alias
  for (uint32_t position = 0; position < count; ++position) {
    const uint16_t index = indexes[position];
    output.outcomes[index] = result.outcomes[position];
    std::memcpy(output.reply_sizes + index, result.reply_sizes + position, 1);
    std::memcpy(output.replies[index], result.replies[position], sizeof(SynAck<uint32_t, false>::words));
  }
}

void count_completion(PacketView packet, const LiveKeys& keys, CompletionCounts& counts) {
  Segment segment;
  if (parse_segment(packet, segment) != ParseStatus::kOk || !segment.is_completion_candidate()) return;
  Handshake handshake{};
  ++(validate_completion(keys, segment, handshake) ? counts.valid : counts.invalid);
}

}  // namespace

std::vector<InstructionSet> get_supported_instruction_sets() {
  std::vector<InstructionSet> supported = {InstructionSet::kScalar};
  if (__builtin_cpu_supports("avx2")) supported.push_back(InstructionSet::kAvx2);
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl") &&
      __builtin_cpu_supports("avx512dq")) {
    supported.push_back(InstructionSet::kAvx512);
  }
  return supported;
}

std::string_view get_name(InstructionSet instruction_set) { return get_info(instruction_set).name; }

Responder::Responder(const ServiceSet& services, InstructionSet instruction_set)
    : services_(services), instruction_set_(instruction_set), kernels_(get_info(instruction_set).kernels) {}

void Responder::process_batch(std::span<const PacketView> packets, const LiveKeys& keys,
                              uint32_t reply_budget, BatchResult& result) const {
  result.reply_count = result.other_count = result.shed_count = 0;
  const auto packet_count = static_cast<uint32_t>(packets.size());
  // The budget goes to the earliest SYNs, so that neither address family is preferred.
  uint32_t end = 0;
  while (end < packet_count && result.reply_count < reply_budget) {
    const uint32_t first = end;
    const uint32_t budget_left = std::min(reply_budget - result.reply_count, kMaxBatchSize);
    end = std::min(packet_count, first + (budget_left + kMaxChunkSize - 1) / kMaxChunkSize * kMaxChunkSize);
    process_range(packets, first, end, keys, false, result);
  }
  for (uint32_t index = end; result.reply_count > reply_budget;) {
    if (result.outcomes[--index] != Outcome::kSynAnswered) continue;
    result.outcomes[index] = Outcome::kShed;
    --result.reply_count;
    ++result.shed_count;
  }
  if (end < packet_count) process_range(packets, end, packet_count, keys, true, result);
}

void Responder::process_range(std::span<const PacketView> packets, uint32_t first, uint32_t end,
                              const LiveKeys& keys, bool is_shedding, BatchResult& result) const {
  const uint32_t count = end - first;
  Outcome* const outcomes = result.outcomes + first;
  if (kernels_ != nullptr && keys.count != 0 && count >= kMinLanePackets) {
    run_kernels(*kernels_, {&packets[first], count, &services_, is_shedding ? nullptr : keys.keys,
                            result.replies + first, result.reply_sizes + first, outcomes});
  } else {
    std::fill_n(outcomes, count, kUndecided);
  }
  visit_outcomes<true>(outcomes, count, kUndecided, [&](uint32_t offset) {
    const uint32_t index = first + offset;
    outcomes[offset] =
        process_packet(packets[index], keys, is_shedding, result.replies[index], result.reply_sizes[index]);
  });

  uint32_t other_count = result.other_count;
  visit_outcomes<false>(
      outcomes, count, is_shedding ? Outcome::kShed : Outcome::kSynAnswered,
      [&](uint32_t offset) { result.other_indexes[other_count++] = static_cast<uint16_t>(first + offset); });
  (is_shedding ? result.shed_count : result.reply_count) += count - (other_count - result.other_count);
  result.other_count = other_count;
}

Outcome Responder::process_packet(PacketView packet, const LiveKeys& keys, bool is_shedding, uint8_t* reply,
                                  uint8_t& reply_size) const {
  Segment syn;
  const Outcome outcome = classify_packet(packet, services_, syn);
  if (outcome != Outcome::kSynAnswered) return outcome;
  if (keys.count == 0) return Outcome::kNoKeyring;
  if (is_shedding) return Outcome::kShed;
  const bool is_ipv4 = syn.flow.is_ipv4();
  const SynOffer<uint32_t> offer = get_offer(syn);
  if (offer.mss < get_min_mss(is_ipv4)) return Outcome::kMssTooSmall;
  reply_size = is_ipv4 ? write_reply<true>(keys.keys[0], syn, offer, reply)
                       : write_reply<false>(keys.keys[0], syn, offer, reply);
  return Outcome::kSynAnswered;
}

CompletionCounts Responder::count_completions(std::span<const PacketView> packets, const BatchResult& result,
                                              const LiveKeys& keys) const {
  CompletionCounts counts;
  PacketView candidates[2][kMaxBatchSize];  // indexed by is_ipv4
  uint32_t candidate_counts[2] = {};
  for (const uint16_t index : std::span(result.other_indexes, result.other_count)) {
    if (result.outcomes[index] != Outcome::kSegment) continue;
    const PacketView packet = packets[index];
    const bool is_ipv4 = !is_ipv6_packet(packet);
    const bool has_minimal_header = is_ipv4 ? packet.data[0] == 0x45 : packet.data[6] == kProtocolTcp;
    if (has_minimal_header) {
      const Segment segment = {.flags = packet.data[(is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize) + 13]};
      candidates[is_ipv4][candidate_counts[is_ipv4]] = packet;
      candidate_counts[is_ipv4] += segment.is_completion_candidate();
    } else {
      count_completion(packet, keys, counts);
    }
  }
  for (const bool is_ipv4 : {false, true}) {
    uint32_t count = candidate_counts[is_ipv4];
    if (kernels_ != nullptr && count >= kMinLanePackets)
      count = kernels_->get_family(is_ipv4).keep_tag_matches(keys, candidates[is_ipv4], count);
    counts.invalid += candidate_counts[is_ipv4] - count;
    for (const PacketView packet : std::span(candidates[is_ipv4], count))
      count_completion(packet, keys, counts);
  }
  return counts;
}

bool Responder::search_cookie(const LiveKeys& keys, const Segment& segment, int32_t first_offset,
                              int32_t last_offset) const {
  for (const SlotKey& key : std::span(keys.keys, keys.count)) {
    for (int32_t offset = first_offset; offset <= last_offset; ++offset) {
      if (kernels_ != nullptr)
        offset = kernels_->get_family(segment.flow.is_ipv4())
                     .find_offset(key.hash_key, segment, offset, last_offset);
      const uint64_t hash =
          hash_flow(key.hash_key, segment.flow, segment.sequence - 1 - static_cast<uint32_t>(offset));
      Handshake handshake;
      if (offset <= last_offset && decode_cookie(hash, key.server, segment, handshake)) return true;
    }
  }
  return false;
}

}  // namespace syntick
