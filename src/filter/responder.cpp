#include "filter/responder.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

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
constexpr uint32_t kMinLanePackets = 6;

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

void mark_unhandled(uint64_t* bits, uint32_t index) { bits[index / 64] |= uint64_t{1} << index % 64; }

// Runs each address family of packets [first, end) through its kernel.
void run_kernels(const LaneKernels& kernels, LaneJob job, uint32_t first, uint32_t end) {
  uint32_t ipv4_indexes[kMaxBatchSize + kIndexListSlack];
  uint32_t ipv6_indexes[kMaxBatchSize + kIndexListSlack];
  uint32_t ipv4_count = 0;
  for (uint32_t index = first; index < end; ++index) {
    ipv4_indexes[ipv4_count] = ipv6_indexes[index - first - ipv4_count] = index;
    ipv4_count += job.packets[index].data[0] < 0x60 ? 1 : 0;
  }
  const auto run_kernel = [&job](auto* kernel, uint32_t* indexes, uint32_t count) {
    job.indexes = indexes;
    job.count = count;
    if (count >= kMinLanePackets) return kernel(job);
    for (const uint32_t index : std::span(indexes, count)) mark_unhandled(job.unhandled_bits, index);
  };
  run_kernel(kernels.answer_ipv4, ipv4_indexes, ipv4_count);
  run_kernel(kernels.answer_ipv6, ipv6_indexes, end - first - ipv4_count);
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
    constexpr uint32_t kMinRangeSize = 32;
    const uint32_t first = end;
    end += std::min(packet_count - first, std::max(reply_budget - result.reply_count, kMinRangeSize));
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
  std::array<uint64_t, kMaxBatchSize / 64> unhandled_bits{};
  if (kernels_ != nullptr && keys.count != 0) {
    run_kernels(*kernels_,
                {.packets = packets.data(),
                 .indexes = nullptr,
                 .count = 0,
                 .services = &services_,
                 .key = is_shedding ? nullptr : keys.keys,
                 .replies = result.replies,
                 .reply_sizes = result.reply_sizes,
                 .unhandled_bits = unhandled_bits.data()},
                first, end);
  } else {
    for (uint32_t index = first; index < end; ++index) mark_unhandled(unhandled_bits.data(), index);
  }

  const Outcome syn_outcome = is_shedding ? Outcome::kShed : Outcome::kSynAnswered;
  std::memset(result.outcomes + first, static_cast<int>(syn_outcome), end - first);
  const uint32_t earlier_other_count = result.other_count;
  for (uint32_t word_index = 0; word_index < unhandled_bits.size(); ++word_index) {
    for (uint64_t bits = unhandled_bits[word_index]; bits != 0; bits &= bits - 1) {
      const uint32_t index = word_index * 64 + std::countr_zero(bits);
      const Outcome outcome =
          process_packet(packets[index], keys, is_shedding, result.replies[index], result.reply_sizes[index]);
      result.outcomes[index] = outcome;
      if (outcome != syn_outcome) result.other_indexes[result.other_count++] = static_cast<uint16_t>(index);
    }
  }
  (is_shedding ? result.shed_count : result.reply_count) +=
      end - first - (result.other_count - earlier_other_count);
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
