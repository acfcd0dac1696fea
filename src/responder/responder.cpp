#include "responder/responder.hpp"

#include <algorithm>
#include <array>
#include <cstring>

#include "cookie/syn_ack.hpp"
#include "probe/format.hpp"
#include "responder/byte_masks.hpp"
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

bool has_minimal_header(PacketView packet, bool is_ipv4) {
  return is_ipv4 ? packet.data[0] == 0x45 : packet.data[6] == kProtocolTcp;
}

LaneJob make_job(std::span<const PacketView> packets, const ServiceSet* services, const SlotKey* key,
                 BatchResult& result, uint32_t first = 0) {
  return {packets.data(),
          static_cast<uint32_t>(packets.size()),
          services,
          key,
          result.replies + first,
          result.reply_sizes + first,
          result.outcomes + first,
          result.service_indexes + first,
          result.tcp_flags + first,
          result.probe_flags + first,
          result.known_flags + first};
}

// Some of a batch's packets, each with its index in the batch.
struct PacketList {
  PacketView packets[kMaxBatchSize];
  uint16_t indexes[kMaxBatchSize];
  uint32_t count = 0;

  void set_packet(uint32_t position, PacketView packet, uint32_t index) {
    packets[position] = packet;
    indexes[position] = static_cast<uint16_t>(index);
  }

  // `output` is a copy, which the byte stores cannot alias.
  void scatter_results(const BatchResult& result, const LaneJob output) const {
    for (uint32_t position = 0, end = count; position < end; ++position) {
      const uint16_t index = indexes[position];
      output.outcomes[index] = result.outcomes[position];
      output.service_indexes[index] = result.service_indexes[position];
      output.tcp_flags[index] = result.tcp_flags[position];
      output.probe_flags[index] = result.probe_flags[position];
      std::memcpy(output.known_flags + index, result.known_flags + position, 1);
      std::memcpy(output.reply_sizes + index, result.reply_sizes + position, 1);
      std::memcpy(output.replies[index], result.replies[position], sizeof(SynAck<uint32_t, false>::words));
    }
  }
};

// Copies of packets without their IP options or extension headers, which lanes then decide like the
// originals.
class StrippedPackets {
 public:
  // Returns `packet` itself if it has nothing to strip, is malformed or is large.
  SYNTICK_INLINE PacketView strip_packet(PacketView packet, bool is_ipv4) {
    if (has_minimal_header(packet, is_ipv4)) return packet;
    return is_ipv4 ? strip_options(packet) : strip_extension_headers(packet);
  }

 private:
  // Beyond this, the general parser's cost is mostly the checksum.
  static constexpr uint32_t kMaxSegmentSize = 256;
  static constexpr uint32_t kMaxIpOptionsSize = 40;
  static constexpr uint32_t kBlockSize = 64;

  static SYNTICK_INLINE uint32_t sum_ip_options(const uint8_t* options, uint32_t size) {
    using Words = uint32_t __attribute__((vector_size(16)));
    using Offsets = int32_t __attribute__((vector_size(16)));
    Words sums{};
    SYNTICK_UNROLL
    for (int32_t offset = 0; offset < int32_t{kMaxIpOptionsSize}; offset += sizeof(Words)) {
      const Words words = load_raw<Words>(options + offset) &
                          Words(Offsets{0, 4, 8, 12} + offset < static_cast<int32_t>(size));
      sums += (words & 0xffff) + (words >> 16);
    }
    return sums[0] + sums[1] + sums[2] + sums[3];
  }

  // Has no branch on the size of the options, which an attacker would vary.
  SYNTICK_INLINE PacketView strip_options(PacketView packet) {
    const uint32_t old_word = load_raw<uint32_t>(packet.data);
    const uint32_t header_size = (old_word & 0x0f) * 4;
    const uint32_t total_size = load_be16(packet.data + 2);
    const uint32_t segment_size = total_size - header_size;
    if ((old_word & 0xf0) != 0x40 || header_size < kIpv4HeaderSize || total_size > packet.size ||
        segment_size > kMaxSegmentSize) {
      return packet;
    }
    uint8_t* const copy = copy_packet<kIpv4HeaderSize>(packet, header_size, segment_size);
    const uint32_t new_word = (old_word & 0xff00) | to_wire(0x45000000 | (kIpv4HeaderSize + segment_size));
    store_raw(copy, new_word);
    // The checksum absorbs what the header has lost, so a wrong one stays wrong.
    const uint64_t sum = uint64_t{old_word} + ~new_word + load_raw<uint16_t>(packet.data + 10) +
                         sum_ip_options(packet.data + kIpv4HeaderSize, header_size - kIpv4HeaderSize);
    store_raw(copy + 10, static_cast<uint16_t>(~finish_checksum(sum)));
    return {copy, kIpv4HeaderSize + segment_size};
  }

  PacketView strip_extension_headers(PacketView packet) {
    IpHeader header;
    if (parse_ip_header(packet.data, packet.data + packet.size, header) != ParseStatus::kOk ||
        header.is_fragment || header.total_size > packet.size ||
        header.total_size - header.header_size > kMaxSegmentSize) {
      return packet;
    }
    const uint32_t segment_size = header.total_size - header.header_size;
    uint8_t* const copy = copy_packet<kIpv6HeaderSize>(packet, header.header_size, segment_size);
    store_be16(copy + 4, static_cast<uint16_t>(segment_size));
    copy[6] = header.protocol;
    return {copy, kIpv6HeaderSize + segment_size};
  }

  template <uint32_t kHeaderSize>
  SYNTICK_INLINE uint8_t* copy_packet(PacketView packet, uint32_t segment_offset, uint32_t segment_size) {
    uint8_t* const copy = bytes_ + size_;
    size_ += kHeaderSize + segment_size;
    std::memcpy(copy, packet.data, kHeaderSize);
    if (segment_size <= kBlockSize && segment_offset + kBlockSize <= kPacketReadSize) {
      std::memcpy(copy + kHeaderSize, packet.data + segment_offset, kBlockSize);
    } else {
      std::memcpy(copy + kHeaderSize, packet.data + segment_offset, segment_size);
    }
    return copy;
  }

  uint8_t bytes_[kMaxBatchSize * (kIpv6HeaderSize + kMaxSegmentSize) + kPacketReadSize];
  uint32_t size_ = 0;
};

// Runs the kernel of the more common address family over all packets in place, which needs no index lists.
// The other family's packets, and those with longer IP headers, are then gathered for theirs.
void run_kernels(const LaneKernels& kernels, const LaneJob& job) {
  const std::span sample(job.packets, std::min(job.count, 16U));
  const bool is_mostly_ipv4 =
      2 * static_cast<size_t>(std::ranges::count_if(sample, is_ipv6_packet)) <= sample.size();
  // If most packets need stripping, the first pass would decide few.
  const bool has_first_pass =
      2 * static_cast<size_t>(std::ranges::count_if(
              sample, [=](PacketView packet) { return has_minimal_header(packet, is_mostly_ipv4); })) >=
      sample.size();
  if (has_first_pass) {
    kernels.get_family(is_mostly_ipv4).process_packets(job);
  } else {
    std::fill_n(job.outcomes, job.count, kUndecided);
  }

  StrippedPackets stripped;
  PacketList lists[2];  // indexed by is_ipv4
  PacketList& minority = lists[!is_mostly_ipv4];
  PacketList& majority = lists[is_mostly_ipv4];
  uint32_t minority_count = 0;  // in a register
  uint32_t majority_count = 0;
  visit_outcomes(job.outcomes, job.count, kUndecided, [&, all = job.packets](uint32_t index) {
    const bool is_ipv4 = !is_ipv6_packet(all[index]);
    const PacketView packet = stripped.strip_packet(all[index], is_ipv4);
    if (is_ipv4 != is_mostly_ipv4) {
      minority.set_packet(minority_count++, packet, index);
    } else if (!has_first_pass || packet.data != all[index].data) {
      majority.set_packet(majority_count++, packet, index);
    }
  });
  minority.count = minority_count;
  majority.count = majority_count;
  for (const bool is_ipv4 : {false, true}) {
    const PacketList& list = lists[is_ipv4];
    if (list.count < kMinLanePackets) continue;
    // A list of all packets is in their order, so its results need no scattering.
    const bool is_whole = list.count == job.count;
    BatchResult result;
    LaneJob list_job = is_whole ? job : make_job({list.packets, list.count}, job.services, job.key, result);
    list_job.packets = list.packets;
    list_job.is_in_place = false;  // some are copies
    list_job.prefetch_queue = job.prefetch_queue;
    list_job.known_syns = job.known_syns;
    kernels.get_family(is_ipv4).process_packets(list_job);
    if (!is_whole) list.scatter_results(result, job);
  }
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

void BatchResult::count_outcomes(uint32_t packet_count) {
  uint32_t answered_count = 0;
  uint32_t listed_count = 0;
  for (uint32_t first = 0; first < packet_count; first += kMaxChunkSize) {
    const uint64_t all = get_chunk_mask(first, packet_count);
    const uint64_t answered = find_bytes(outcomes + first, Outcome::kSynAnswered) & all;
    answered_count += static_cast<uint32_t>(std::popcount(answered));
    if (answered == all) continue;
    visit_bits(all & ~answered & ~find_bytes(outcomes + first, Outcome::kShed), first,
               [&](uint32_t index) { other_indexes[listed_count++] = static_cast<uint16_t>(index); });
  }
  reply_count = answered_count;
  other_count = listed_count;
  shed_count = packet_count - answered_count - listed_count;
}

void BatchResult::limit_replies(uint32_t packet_count, uint32_t max_reply_count) {
  for (uint32_t index = packet_count; reply_count > max_reply_count;) {
    if (outcomes[--index] != Outcome::kSynAnswered) continue;
    outcomes[index] = Outcome::kShed;
    --reply_count;
    ++shed_count;
  }
}

Responder::Responder(const ServiceSet& services, InstructionSet instruction_set)
    : services_(services), instruction_set_(instruction_set), kernels_(get_info(instruction_set).kernels) {}

void Responder::process_batch(std::span<const PacketView> packets, const LiveKeys& keys,
                              uint32_t reply_budget, BatchResult& result) const {
  const auto packet_count = static_cast<uint32_t>(packets.size());
  // The budget goes to the earliest SYNs, so that neither address family is preferred.
  result.count_outcomes(0);
  uint32_t end = 0;
  while (end < packet_count && result.reply_count < reply_budget) {
    const uint32_t first = end;
    const uint32_t budget_left = std::min(reply_budget - result.reply_count, kMaxBatchSize);
    end = std::min(packet_count, first + (budget_left + kMaxChunkSize - 1) / kMaxChunkSize * kMaxChunkSize);
    process_range(packets, first, end, keys, false, result);
    result.count_outcomes(end);
  }
  result.limit_replies(end, reply_budget);
  if (end == packet_count) return;
  process_range(packets, end, packet_count, keys, true, result);
  result.count_outcomes(packet_count);
}

void Responder::process_in_place(std::span<const PacketView> packets, const LiveKeys& keys,
                                 BatchResult& result) const {
  const auto packet_count = static_cast<uint32_t>(packets.size());
  process_range(packets, 0, packet_count, keys, false, result, known_syns_.tags != nullptr);
  result.count_outcomes(packet_count);
}

void Responder::process_range(std::span<const PacketView> packets, uint32_t first, uint32_t end,
                              const LiveKeys& keys, bool is_shedding, BatchResult& result,
                              bool is_in_place) const {
  const uint32_t count = end - first;
  Outcome* const outcomes = result.outcomes + first;
  if (kernels_ != nullptr && keys.count != 0 && count >= kMinLanePackets) {
    LaneJob job =
        make_job(packets.subspan(first, count), &services_, is_shedding ? nullptr : keys.keys, result, first);
    job.prefetch_queue = prefetch_queue_;
    job.known_syns = known_syns_;
    job.is_in_place = is_in_place;
    run_kernels(*kernels_, job);
  } else {
    std::fill_n(outcomes, count, kUndecided);
  }
  visit_outcomes(outcomes, count, kUndecided, [&](uint32_t offset) {
    outcomes[offset] = process_packet(packets[first + offset], keys, is_shedding, first + offset, result);
  });
}

Outcome Responder::process_packet(PacketView packet, const LiveKeys& keys, bool is_shedding, uint32_t index,
                                  BatchResult& result) const {
  Segment syn;
  const Outcome outcome = classify_packet(packet, services_, syn);
  result.tcp_flags[index] = syn.flags;
  result.probe_flags[index] = has_probe_window(syn.window) ? 1 : 0;
  result.service_indexes[index] =
      services_.find_service(syn.flow.destination, syn.flow.destination_port).index;
  if (outcome != Outcome::kSynAnswered) return outcome;
  if (keys.count == 0) return Outcome::kNoKeyring;
  const bool is_ipv4 = syn.flow.is_ipv4();
  const SynOffer<uint32_t> offer = get_offer(syn);
  if (offer.mss < get_min_mss(is_ipv4)) return Outcome::kMssTooSmall;
  if (is_shedding) return Outcome::kShed;
  result.known_flags[index] = 1;
  result.reply_sizes[index] = is_ipv4 ? write_reply<true>(keys.keys[0], syn, offer, result.replies[index])
                                      : write_reply<false>(keys.keys[0], syn, offer, result.replies[index]);
  return Outcome::kSynAnswered;
}

void Responder::answer_syns(std::span<const PacketView> packets, const LiveKeys& keys,
                            std::span<const uint16_t> indexes, BatchResult& result) const {
  PacketList syns;
  for (const uint16_t index : indexes) syns.set_packet(syns.count++, packets[index], index);
  BatchResult answers;
  process_range({syns.packets, syns.count}, 0, syns.count, keys, false, answers);
  syns.scatter_results(answers, make_job(packets, nullptr, nullptr, result));
  result.reply_count += syns.count;
  result.shed_count -= syns.count;
}

CompletionCounts Responder::count_completions(std::span<const PacketView> packets, const BatchResult& result,
                                              const LiveKeys& keys) const {
  CompletionCounts counts;
  const auto validate_packet = [&](uint16_t index) {
    Segment segment;
    Handshake handshake{};
    if (parse_segment(packets[index], segment) == ParseStatus::kOk &&
        validate_completion(keys, segment, handshake))
      counts.valid_indexes[counts.valid++] = index;
  };
  uint32_t total_count = 0;
  uint16_t candidates[2][kMaxBatchSize];  // indexed by is_ipv4
  uint32_t candidate_counts[2] = {};
  for (const uint16_t index : std::span(result.other_indexes, result.other_count)) {
    if (result.outcomes[index] != Outcome::kSegment ||
        !Segment{.flags = result.tcp_flags[index]}.is_completion_candidate()) {
      continue;
    }
    ++total_count;
    const bool is_ipv4 = !is_ipv6_packet(packets[index]);
    if (has_minimal_header(packets[index], is_ipv4)) {
      candidates[is_ipv4][candidate_counts[is_ipv4]++] = index;
    } else {
      validate_packet(index);
    }
  }
  for (const bool is_ipv4 : {false, true}) {
    uint32_t count = candidate_counts[is_ipv4];
    if (kernels_ != nullptr && count >= kMinLanePackets)
      count =
          kernels_->get_family(is_ipv4).keep_tag_matches(keys, packets.data(), candidates[is_ipv4], count);
    std::for_each_n(candidates[is_ipv4], count, validate_packet);
  }
  counts.invalid = total_count - counts.valid;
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
