#include "filter/responder.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>

#include "cookie/syn_ack.hpp"
#include "filter/classify.hpp"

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

// Runs the kernel of the more common address family over all packets in place, which needs no index lists.
// The other family's packets are then gathered for theirs.
uint32_t run_kernels(const LaneKernels& kernels, const LaneJob& job) {
  const std::span sample(job.packets, std::min(job.count, 16U));
  const bool is_mostly_ipv6 =
      2 * static_cast<size_t>(std::ranges::count_if(sample, is_ipv6_packet)) > sample.size();
  const uint32_t other_count = (is_mostly_ipv6 ? kernels.process_ipv6 : kernels.process_ipv4)(job);
  if (other_count < kMinLanePackets) return other_count;

  PacketView packets[kMaxBatchSize];
  uint16_t indexes[kMaxBatchSize];
  uint32_t count = 0;
  for (const uint16_t index : std::span(job.other_indexes, other_count)) {
    if (is_ipv6_packet(job.packets[index]) == is_mostly_ipv6) continue;
    packets[count] = job.packets[index];
    indexes[count++] = index;
  }
  if (count < kMinLanePackets) return other_count;

  BatchResult result;
  (is_mostly_ipv6 ? kernels.process_ipv4
                  : kernels.process_ipv6)({packets, count, job.services, job.key, result.replies,
                                           result.reply_sizes, result.outcomes, result.other_indexes});
  for (uint32_t position = 0; position < count; ++position) {
    const uint16_t index = indexes[position];
    job.outcomes[index] = result.outcomes[position];
    std::memcpy(job.reply_sizes + index, result.reply_sizes + position, 1);
    std::memcpy(job.replies[index], result.replies[position], sizeof(SynAck<uint32_t, false>::words));
  }
  return other_count;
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
  uint16_t offsets[kMaxBatchSize];
  uint32_t offset_count = count;
  if (kernels_ != nullptr && keys.count != 0 && count >= kMinLanePackets) {
    offset_count = run_kernels(
        *kernels_, {&packets[first], count, &services_, is_shedding ? nullptr : keys.keys,
                    result.replies + first, result.reply_sizes + first, result.outcomes + first, offsets});
  } else {
    std::fill_n(result.outcomes + first, count, kUndecided);
    std::iota(offsets, offsets + count, 0);
  }

  const Outcome syn_outcome = is_shedding ? Outcome::kShed : Outcome::kSynAnswered;
  uint32_t other_count = result.other_count;
  for (const uint16_t offset : std::span(offsets, offset_count)) {
    const uint32_t index = first + offset;
    Outcome& outcome = result.outcomes[index];
    if (outcome == kUndecided) {
      outcome =
          process_packet(packets[index], keys, is_shedding, result.replies[index], result.reply_sizes[index]);
    }
    if (outcome != syn_outcome) result.other_indexes[other_count++] = static_cast<uint16_t>(index);
  }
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

bool Responder::search_cookie(const LiveKeys& keys, const Segment& segment, int32_t first_offset,
                              int32_t last_offset) const {
  for (const SlotKey& key : std::span(keys.keys, keys.count)) {
    for (int32_t offset = first_offset; offset <= last_offset; ++offset) {
      if (kernels_ != nullptr) offset = kernels_->find_offset(key.hash_key, segment, offset, last_offset);
      const uint64_t hash =
          hash_flow(key.hash_key, segment.flow, segment.sequence - 1 - static_cast<uint32_t>(offset));
      Handshake handshake;
      if (offset <= last_offset && decode_cookie(hash, key.server, segment, handshake)) return true;
    }
  }
  return false;
}

}  // namespace syntick
