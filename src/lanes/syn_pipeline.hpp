// Answers SYNs on vector lanes, in stages: check the headers, scan the options, hash, and build the replies.
// A chunk is four groups, and a group is one vector of packets.
#pragma once

#include "cookie/syn_ack.hpp"
#include "lanes/hash_lanes.hpp"
#include "lanes/kernels.hpp"
#include "lanes/transpose.hpp"
#include "packet/option_scanner.hpp"

namespace syntick {

template <class Lanes, bool kIsIpv4>
class SynPipeline {
 public:
  static void answer_syns(const LaneJob& job) {
    // Unused lanes repeat the last packet, and so write the same reply again.
    for (uint32_t index = job.count; index % Lanes::kCount != 0; ++index)
      job.indexes[index] = job.indexes[index - 1];
    SynPipeline pipeline(job);
    for (uint32_t first = 0; first < job.count; first += kChunkSize) {
      pipeline.process_chunk(job.indexes + first, get_min(job.count - first, kChunkSize));
    }
  }

 private:
  using Word = typename Lanes::Word;
  using Bytes = typename Lanes::Bytes;
  using Identity = SynIdentity<Word, kIsIpv4>;
  using Reply = SynAck<Word, kIsIpv4>;

  static constexpr uint32_t kGroupCount = 4;
  static constexpr uint32_t kChunkSize = kGroupCount * Lanes::kCount;
  static constexpr uint32_t kAllLanes = (1U << Lanes::kCount) - 1;
  static constexpr int kAddressWords = Identity::kAddressWords;
  static constexpr int kTcpIndex = Reply::kTcpIndex;
  static constexpr int kAddressIndex = kTcpIndex - 2 * kAddressWords;
  static constexpr int kOptionIndex = kTcpIndex + kTcpHeaderSize / 4;
  static constexpr int kMaxOptionWords = kMaxTcpOptionsSize / 4;
  // Real clients send at most 24 bytes of options. Longer lists take one more load.
  static constexpr int kUsualWords = kIsIpv4 ? 16 : 24;
  static_assert(kUsualWords + 4 >= kOptionIndex + kMaxOptionWords &&
                4 * (kUsualWords + 4) <= kPacketReadSize);

  struct Group {
    Identity identity;
    SynOffer<Word> offer;
    Word options[kMaxOptionWords];  // zero past the packet's own
    Word option_word_count;
    Word errors;  // nonzero where the general parser must decide
    Word hash_low;
    Word hash_high;
  };

  SYNTICK_INLINE explicit SynPipeline(const LaneJob& job) : job_(job) {}

  SYNTICK_INLINE void process_chunk(const uint32_t* indexes, uint32_t count) {
    const uint32_t group_count = (count + Lanes::kCount - 1) / Lanes::kCount;
    uint32_t syn_lanes = 0;
    for (uint32_t index = 0; index < group_count; ++index) {
      read_group(indexes + index * Lanes::kCount, groups_[index]);
      syn_lanes |= Lanes::find_zeros(groups_[index].errors);
    }
    if (job_.key != nullptr && syn_lanes != 0) {
      for (uint32_t index = group_count; index < kGroupCount; ++index) groups_[index] = groups_[0];
      scan_options();
      for (uint32_t index = 0; index < group_count; index += 2)
        hash_groups(groups_[index], groups_[index + 1]);
      for (uint32_t index = 0; index < group_count; ++index)
        write_replies(groups_[index], indexes + index * Lanes::kCount);
    }
    for (uint32_t index = 0; index < group_count; ++index) {
      for (uint32_t lanes = Lanes::find_zeros(groups_[index].errors) ^ kAllLanes; lanes != 0;
           lanes &= lanes - 1) {
        const uint32_t packet_index = indexes[index * Lanes::kCount + __builtin_ctz(lanes)];
        job_.unhandled_bits[packet_index / 64] |= uint64_t{1} << packet_index % 64;
      }
    }
  }

  SYNTICK_INLINE void read_group(const uint32_t* indexes, Group& group) const {
    const uint8_t* packets[Lanes::kCount];
    Word sizes{};
    SYNTICK_UNROLL
    for (uint32_t lane = 0; lane < Lanes::kCount; ++lane) {
      packets[lane] = job_.packets[indexes[lane]].data;
      sizes[lane] = job_.packets[indexes[lane]].size;
    }
    Word words[kUsualWords + 4]{};
    load_words<Lanes, 0, kUsualWords>(packets, words);
    const Word tcp_size = words[kTcpIndex + 3] >> 2 & 0x3c;
    Word errors = check_headers(words, tcp_size, sizes) | check_endpoints(words);
    const Word option_word_count = errors == 0 ? (tcp_size - kTcpHeaderSize) >> 2 : Word{};
    if (has_more_than(option_word_count, kUsualWords - kOptionIndex))
      load_words<Lanes, kUsualWords, 4>(packets, words);

    WordSum<Word> sum;
    sum.add_word((tcp_size + kProtocolTcp) << 8);
    SYNTICK_UNROLL
    for (int index = kAddressIndex; index < kOptionIndex; ++index) sum.add_word(words[index]);
    SYNTICK_UNROLL
    for (uint32_t index = 0; index < kMaxOptionWords; ++index) {
      group.options[index] = option_word_count > index ? words[kOptionIndex + index] : Word{};
      sum.add_word(group.options[index]);
    }
    SYNTICK_UNROLL
    for (int index = 0; index < Identity::kWordCount; ++index)
      group.identity.words[index] = words[kAddressIndex + index];
    group.offer.tcp_flags = words[kTcpIndex + 3] >> 8;
    group.option_word_count = option_word_count;
    group.errors = errors | sum.finish_checksum();
  }

  static SYNTICK_INLINE bool has_more_than(Word counts, uint32_t limit) {
    return Lanes::find_zeros(get_max(counts, broadcast<Word>(limit)) - limit) != kAllLanes;
  }

  // Zero for an unfragmented SYN that consists of a minimal IP header and a TCP header.
  static SYNTICK_INLINE Word check_headers(const Word* words, Word tcp_size, Word sizes) {
    const Word total_size = get_max(tcp_size, broadcast<Word>(kTcpHeaderSize)) + 4 * kTcpIndex;
    Word errors = (get_min(total_size, sizes) ^ (tcp_size + 4 * kTcpIndex)) |
                  (total_size ^ (tcp_size + 4 * kTcpIndex)) |
                  ((words[kTcpIndex + 3] >> 8 & (kSyn | kAck | kRst | kFin)) ^ kSyn);
    if constexpr (kIsIpv4) {
      WordSum<Word> sum;
      SYNTICK_UNROLL
      for (int index = 0; index < kTcpIndex; ++index) sum.add_word(words[index]);
      errors |= (words[0] & to_wire(0xff00ffff)) ^ (total_size << 24 | to_wire(0x45000000));
      errors |= words[1] & to_wire(0x3fff);
      return errors | ((words[2] >> 8 & 0xff) ^ kProtocolTcp) | sum.finish_checksum();
    } else {
      errors |= (words[0] & 0xf0) ^ 0x60;
      return errors | ((words[1] & to_wire(0xffffff00)) ^ (tcp_size << 8 | to_wire(kProtocolTcp << 8)));
    }
  }

  // Zero for a packet to a service from an address that is certainly a valid source.
  SYNTICK_INLINE Word check_endpoints(const Word* words) const {
    const Word* source = words + kAddressIndex;
    const Word* destination = source + kAddressWords;
    const Word one = broadcast<Word>(1U);
    Word bad_source = source[0] == 0 ? one : Word{};
    if constexpr (kIsIpv4) {
      bad_source = source[0] == ~0U ? one : bad_source;
      bad_source = (source[0] & 0xf0) == 0xe0 ? one : bad_source;
      bad_source = (source[0] & 0xff) == 127 ? one : bad_source;
    } else {
      bad_source = (source[0] & 0xff) == 0xff ? one : bad_source;
    }
    Word no_service = one;
    for (uint32_t service_index = 0; service_index < job_.services->count; ++service_index) {
      const Endpoint& service = job_.services->endpoints[service_index];
      if (service.address.is_ipv4() != kIsIpv4) continue;
      Word source_difference{};
      Word destination_difference = words[kTcpIndex] >> 16 ^ uint32_t { __builtin_bswap16(service.port) };
      SYNTICK_UNROLL
      for (int index = 0; index < kAddressWords; ++index) {
        source_difference |= source[index] ^ service.address.words[4 - kAddressWords + index];
        destination_difference |= destination[index] ^ service.address.words[4 - kAddressWords + index];
      }
      bad_source = source_difference == 0 ? one : bad_source;
      no_service = get_min(no_service, destination_difference);
    }
    return bad_source | no_service;
  }

  __attribute__((noinline)) void scan_options() {
    Word word_counts{};
    Word longest{};
    for (uint32_t index = 0; index < kGroupCount; ++index) {
      word_counts |= groups_[index].option_word_count << 8 * index;
      longest = get_max(longest, groups_[index].option_word_count);
    }
    Bytes bytes[kMaxTcpOptionsSize + OptionScanner<Bytes>::kLookahead];
    uint32_t size = 0;
    for (; has_more_than(longest, size / 4); size += 4) {
      Word words[4];
      SYNTICK_UNROLL
      for (int index = 0; index < 4; ++index) words[index] = groups_[index].options[size / 4];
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
      SynOffer<Word>& offer = groups_[index].offer;
      offer.mss = values[index] & 0xffff;
      offer.window_scale = values[index] >> 16 & 0xff;
      offer.sack_permitted = Word(scanner.sack_permitted) & 0xffU << 8 * index;
      offer.has_timestamps = Word(scanner.has_timestamps) & 0xffU << 8 * index;
      offer.timestamp_value = timestamps[index];
      groups_[index].errors |=
          values[index] >> 24 | (get_max(offer.mss, broadcast<Word>(kMinMss)) ^ offer.mss);
    }
  }

  SYNTICK_INLINE void hash_groups(Group& first, Group& second) const {
    SynIdentity<WordPair<Lanes>, kIsIpv4> identity;
    SYNTICK_UNROLL
    for (int index = 0; index < Identity::kWordCount; ++index) {
      identity.words[index] = {{first.identity.words[index], second.identity.words[index]}};
    }
    const HashWords<Lanes> hashes = hash_identity(job_.key->hash_key, identity);
    first.hash_low = hashes.get_low_words(0);
    first.hash_high = hashes.get_high_words(0);
    second.hash_low = hashes.get_low_words(1);
    second.hash_high = hashes.get_high_words(1);
  }

  // Lanes with errors are written too; nothing reads their replies.
  SYNTICK_INLINE void write_replies(const Group& group, const uint32_t* indexes) const {
    Reply reply;
    build_syn_ack<Lanes>(job_.key->server, group.identity, group.offer, group.hash_low, group.hash_high,
                         reply);
    uint8_t* outputs[Lanes::kCount];
    SYNTICK_UNROLL
    for (uint32_t lane = 0; lane < Lanes::kCount; ++lane) {
      outputs[lane] = job_.replies[indexes[lane]];
      job_.reply_sizes[indexes[lane]] = static_cast<uint8_t>(reply.size[lane]);
    }
    store_words<Lanes, Reply::kWordCount>(reply.words, outputs);
  }

  const LaneJob job_;
  Group groups_[kGroupCount];
};

template <class Lanes>
constexpr LaneKernels make_kernels() {
  return {SynPipeline<Lanes, true>::answer_syns, SynPipeline<Lanes, false>::answer_syns, find_offset<Lanes>};
}

}  // namespace syntick
