// Classifies packets and answers SYNs on vector lanes, in stages: read, scan the options, hash, and reply.
// A chunk is four groups, whose options fill one vector of byte lanes.
#pragma once

#include "packet/option_scanner.hpp"
#include "probe/format.hpp"
#include "responder/lanes/group.hpp"
#include "responder/lanes/hash_lanes.hpp"
#include "responder/lanes/known_syn_lanes.hpp"
#include "responder/lanes/prefetcher.hpp"
#include "responder/lanes/screening.hpp"
#include "responder/lanes/validation.hpp"

namespace syntick {

template <class Lanes, bool kIsIpv4>
class Pipeline {
 public:
  static void process_packets(const LaneJob& job) {
    Pipeline pipeline(job);
    for (uint32_t first = 0; first < job.count; first += kChunkSize) pipeline.process_chunk(first);
  }

 private:
  using Word = typename Lanes::Word;
  using Bytes = typename Lanes::Bytes;
  using PacketGroup = Group<Lanes, kIsIpv4>;
  using Reply = SynAck<Word, kIsIpv4>;
  using Identity = typename PacketGroup::Identity;

  static constexpr uint32_t kGroupCount = 4;
  static constexpr uint32_t kChunkSize = kGroupCount * Lanes::kCount;
  static constexpr uint32_t kPrefetchDistance = 192;  // in packets
  static_assert(kMaxChunkSize % kChunkSize == 0);

  SYNTICK_INLINE explicit Pipeline(const LaneJob& job) : job_(job) {
    PacketGroup::expect_service(job.packets[0], *job.services, expected_service_);
  }

  SYNTICK_INLINE void process_chunk(uint32_t first) {
    const uint32_t count = get_min(job_.count - first, kChunkSize);
    const uint32_t group_count = (count + Lanes::kCount - 1) / Lanes::kCount;
    view_prefetcher_.set_position(job_.packets + first, kPrefetchDistance * sizeof(PacketView));
    packet_prefetcher_.set_position(job_.packets[first].data, kPrefetchDistance * 64);
    uint32_t syn_lanes = 0;
    bool has_common_layouts = true;
    for (uint32_t index = 0; index < group_count; ++index) {
      read_group(first + index * Lanes::kCount, groups_[index]);
      syn_lanes |= groups_[index].find_outcome(Outcome::kSynAnswered);
      has_common_layouts &= groups_[index].match_layouts();
    }
    // A short chunk repeats its last group.
    PacketGroup* groups[kGroupCount];
    for (uint32_t index = 0; index < kGroupCount; ++index)
      groups[index] = groups_ + get_min(index, group_count - 1);
    if (!has_common_layouts) scan_options(groups);
    if (job_.key != nullptr && syn_lanes != 0) {
      for (uint32_t index = 0; index < group_count && job_.known_syns.tags != nullptr; ++index) {
        groups_[index].known_flag = match_known_syns<Lanes>(job_.known_syns, groups_[index].identity);
        Lanes::store_bytes(groups_[index].known_flag, job_.known_flags + first + index * Lanes::kCount);
      }
      for (uint32_t index = 0; index < group_count; index += 2)
        hash_groups(*groups[index], *groups[index + 1]);
      for (uint32_t index = 0; index < group_count; ++index)
        write_replies(groups_[index], first + index * Lanes::kCount);
    }

    const Word syn_outcome =
        PacketGroup::to_word(job_.key != nullptr ? Outcome::kSynAnswered : Outcome::kShed);
    for (uint32_t index = 0; index < group_count; ++index) {
      const Word outcome = groups_[index].outcome;
      const uint32_t offset = first + index * Lanes::kCount;
      Lanes::store_bytes(groups_[index].service_index, job_.service_indexes + offset);
      Lanes::store_bytes(groups_[index].offer.tcp_flags & 0xff, job_.tcp_flags + offset);
      Lanes::store_bytes(get_probe_flag(groups_[index]), job_.probe_flags + offset);
      Lanes::store_bytes(outcome == PacketGroup::to_word(Outcome::kSynAnswered) ? syn_outcome : outcome,
                         job_.outcomes + offset);
    }
  }

  static SYNTICK_INLINE Word get_probe_flag(const PacketGroup& group) {
    const Word raw_window = group.offer.tcp_flags >> 8;  // it follows the flags
    return Word(raw_window == to_wire(kProbeWindow) >> 16) & 1;
  }

  SYNTICK_INLINE void prefetch_packets() {
    if (job_.prefetch_queue == nullptr) return packet_prefetcher_.prefetch_step();
    // A chunk has ten of these calls, and the transport's own passes prefetch the rest.
    is_prefetch_due_ = kChunkSize >= 16 * PrefetchQueue::kStepSize || !is_prefetch_due_;
    if (is_prefetch_due_) job_.prefetch_queue->prefetch_step();
  }

  SYNTICK_INLINE void read_group(uint32_t first, PacketGroup& group) {
    const PacketView* packets = job_.packets + first;
    view_prefetcher_.prefetch_step();
    prefetch_packets();
    PacketView padded[Lanes::kCount];
    if (job_.count - first < Lanes::kCount) {
      for (uint32_t lane = 0; lane < Lanes::kCount; ++lane)
        padded[lane] = packets[get_min(lane, job_.count - first - 1)];
      packets = padded;
    }
    group.read_packets(packets, *job_.services, expected_service_);
  }

  __attribute__((noinline)) static void scan_options(PacketGroup* const* groups) {
    Word word_counts{};
    Word longest{};
    for (uint32_t index = 0; index < kGroupCount; ++index) {
      word_counts |= groups[index]->option_word_count << 8 * index;
      longest = get_max(longest, groups[index]->option_word_count);
    }
    Bytes bytes[kMaxTcpOptionsSize + OptionScanner<Bytes>::kLookahead];
    uint32_t size = 0;
    for (; PacketGroup::has_more_than(longest, size / 4); size += 4) {
      Word words[4];
      SYNTICK_UNROLL
      for (int index = 0; index < 4; ++index) words[index] = groups[index]->get_option_word(size / 4);
      transpose_bytes(words);
      SYNTICK_UNROLL
      for (int index = 0; index < 4; ++index) bytes[size + index] = Bytes(words[index]);
    }
    SYNTICK_UNROLL
    for (int index = 0; index < OptionScanner<Bytes>::kLookahead; ++index) bytes[size + index] = Bytes{};

    constexpr uint32_t kMinMss = get_min_mss(kIsIpv4);
    OptionScanner<Bytes> scanner(Bytes(word_counts * 4));
    scanner.mss[0] = broadcast<Bytes>(uint8_t{kMinMss >> 8});
    scanner.mss[1] = broadcast<Bytes>(uint8_t{kMinMss & 0xff});
    scanner.window_scale = broadcast<Bytes>(kNoWindowScale);
    for (uint32_t position = 0; position < size; ++position) scanner.scan_position(bytes + position);

    Word values[4] = {Word(scanner.mss[1]), Word(scanner.mss[0]), Word(scanner.window_scale),
                      Word(scanner.is_malformed)};
    Word timestamps[4] = {Word(scanner.timestamp_value[0]), Word(scanner.timestamp_value[1]),
                          Word(scanner.timestamp_value[2]), Word(scanner.timestamp_value[3])};
    transpose_bytes(values);
    transpose_bytes(timestamps);
    SYNTICK_UNROLL
    for (int index = 0; index < 4; ++index) {
      SynOffer<Word>& offer = groups[index]->offer;
      offer.mss = values[index] & 0xffff;
      offer.window_scale = values[index] >> 16 & 0xff;
      offer.sack_permitted = Word(scanner.sack_permitted) & 0xffU << 8 * index;
      offer.has_timestamps = Word(scanner.has_timestamps) & 0xffU << 8 * index;
      offer.timestamp_value = timestamps[index];
      Word& outcome = groups[index]->outcome;
      const Word syn_outcome = offer.mss < kMinMss ? PacketGroup::to_word(Outcome::kMssTooSmall) : outcome;
      const Word with_options =
          outcome == PacketGroup::to_word(Outcome::kSynAnswered) ? syn_outcome : outcome;
      const Word if_malformed = outcome <= PacketGroup::to_word(Outcome::kSegment)
                                    ? PacketGroup::to_word(Outcome::kBadOptions)
                                    : outcome;
      const Word scanned = values[index] >> 24 != 0 ? if_malformed : with_options;
      outcome = outcome == PacketGroup::to_word(Outcome::kOtherTraffic) ? outcome : scanned;
    }
  }

  SYNTICK_INLINE void hash_groups(PacketGroup& first, PacketGroup& second) {
    SynIdentity<WordPair<Lanes>, kIsIpv4> identity;
    SYNTICK_UNROLL
    for (int index = 0; index < Identity::kWordCount; ++index) {
      identity.words[index] = {{first.identity.words[index], second.identity.words[index]}};
    }
    prefetch_packets();
    const HashWords<Lanes> hashes = hash_identity(job_.key->hash_key, identity);
    first.hash_low = hashes.get_low_words(0);
    first.hash_high = hashes.get_high_words(0);
    second.hash_low = hashes.get_low_words(1);
    second.hash_high = hashes.get_high_words(1);
  }

  // Lanes with another outcome are written too; nothing reads their replies.
  SYNTICK_INLINE void write_replies(const PacketGroup& group, uint32_t first) {
    // Their scales must not send the group down the slower path for rare ones.
    SynOffer<Word> offer = group.offer;
    offer.window_scale = group.outcome == PacketGroup::to_word(Outcome::kSynAnswered)
                             ? offer.window_scale
                             : broadcast<Word>(uint32_t{kNoWindowScale});
    Reply reply;
    build_syn_ack<Lanes>(job_.key->server, group.identity, offer, group.hash_low, group.hash_high, reply);
    prefetch_packets();
    // The padding of an IPv6 reply would touch another cache line.
    if (kIsIpv4 && job_.is_in_place && job_.count - first >= Lanes::kCount)
      return store_in_place(group, reply, first);
    Lanes::store_bytes(reply.size, job_.reply_sizes + first);
    store_words<Lanes, Reply::kWordCount>(reply.words,
                                          [&](uint32_t lane) { return job_.replies[first + lane]; });
  }

  // The SYNs are still in the first-level cache, which they leave before the batch ends.
  SYNTICK_INLINE void store_in_place(const PacketGroup& group, const Reply& reply, uint32_t first) {
    const Word is_kept = (group.outcome ^ PacketGroup::to_word(Outcome::kSynAnswered)) | group.known_flag |
                         get_probe_flag(group);
    Lanes::store_bytes(is_kept != 0 ? reply.size : reply.size | kInPlaceFlag, job_.reply_sizes + first);
    PacketView outputs[Lanes::kCount];
    __builtin_memcpy(outputs, job_.packets + first, sizeof(outputs));
    for (uint32_t lanes = Lanes::find_zeros(is_kept) ^ ((1U << Lanes::kCount) - 1); lanes != 0;
         lanes &= lanes - 1)
      outputs[__builtin_ctz(lanes)].data = job_.replies[first + __builtin_ctz(lanes)];
    store_words<Lanes, Reply::kWordCount>(
        reply.words, [&](uint32_t lane) { return const_cast<uint8_t*>(outputs[lane].data); });
  }

  const LaneJob job_;
  ExpectedService expected_service_;
  // The transposing loads touch packets out of order, which the hardware prefetcher does not follow. Packets
  // usually lie back to back, so a fixed distance needs no pointer loads and reaches into the next batch. A
  // chunk has ten steps, which cover 90 bytes for each packet.
  Prefetcher<kChunkSize * 9> packet_prefetcher_;
  Prefetcher<Lanes::kCount * sizeof(PacketView)> view_prefetcher_;
  bool is_prefetch_due_ = false;
  PacketGroup groups_[kGroupCount];
};

template <class Lanes, bool kIsIpv4>
constexpr FamilyKernels kFamilyKernels = {Pipeline<Lanes, kIsIpv4>::process_packets,
                                          keep_tag_matches<Lanes, kIsIpv4>, find_offset<Lanes, kIsIpv4>};

template <class Lanes>
constexpr LaneKernels make_kernels() {
  return {kFamilyKernels<Lanes, true>, kFamilyKernels<Lanes, false>, Screener<Lanes>::screen_packets};
}

}  // namespace syntick
