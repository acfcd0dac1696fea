// Reads one vector of packets into lanes, and checks everything in them but the TCP options.
#pragma once

#include "cookie/common_layouts.hpp"
#include "cookie/syn_ack.hpp"
#include "packet/service_set.hpp"
#include "responder/lanes/transpose.hpp"

namespace syntick {

template <class Lanes, bool kIsIpv4>
class Group {
 public:
  using Word = typename Lanes::Word;
  using Identity = SynIdentity<Word, kIsIpv4>;

  Identity identity;
  SynOffer<Word> offer;
  Word option_word_count;
  Word outcome;
  Word service_index;  // for every outcome but kUndecided
  Word hash_low;
  Word hash_high;

  static SYNTICK_INLINE Word to_word(Outcome value) { return broadcast<Word>(static_cast<uint32_t>(value)); }

  // One bit for each lane.
  SYNTICK_INLINE uint32_t find_outcome(Outcome value) const {
    return Lanes::find_zeros(outcome ^ to_word(value));
  }

  static SYNTICK_INLINE bool has_more_than(Word counts, uint32_t limit) {
    return Lanes::find_zeros(get_max(counts, broadcast<Word>(limit)) - limit) != kAllLanes;
  }

  // Zero past each packet's own options.
  SYNTICK_INLINE Word get_option_word(uint32_t index) const {
    return index < kUsualOptionWords || has_long_options_ ? options_[index] : Word{};
  }

  // True if all options that matter have a common layout, which makes `offer` complete.
  SYNTICK_INLINE bool match_layouts() {
    const Word syn_mismatch =
        match_syn_layout<Lanes>(options_, option_word_count, offer) |
        (get_max(offer.mss, broadcast<Word>(uint32_t{get_min_mss(kIsIpv4)})) ^ offer.mss);
    const Word mismatch =
        outcome == to_word(Outcome::kSegment) ? match_segment_layout(options_, option_word_count) : Word{};
    return Lanes::find_zeros(outcome == to_word(Outcome::kSynAnswered) ? syn_mismatch : mismatch) ==
           kAllLanes;
  }

  SYNTICK_INLINE void read_packets(const PacketView* packets, const ServiceSet& services) {
    Word words[32];
    load_words<Lanes>(packets, 0, words);
    if constexpr (!kIsIpv4) load_words<Lanes>(packets, 16, words);
    const Word header_size = words[kTcpIndex + 3] >> 2 & 0x3c;
    const Word tcp_size = kIsIpv4 ? (Lanes::swap_bytes(words[0]) & 0xffff) - kIpv4HeaderSize
                                  : Lanes::swap_bytes(words[1]) >> 16;
    Word errors = check_sizes(header_size, tcp_size, Lanes::load_sizes(packets)) | check_ip_header(words);
    errors |= check_source(packets, words + kAddressIndex, errors, services) |
              find_services(packets, words, errors, services);
    option_word_count = errors == 0 ? (header_size - kTcpHeaderSize) >> 2 : Word{};

    WordSum<Word> sum;
    sum.add_word(Lanes::swap_bytes(tcp_size + kProtocolTcp));
    SYNTICK_UNROLL
    for (int index = kAddressIndex; index < kOptionIndex; ++index) sum.add_word(words[index]);
    keep_options<0, kUsualOptionWords>(words, sum);
    has_long_options_ = has_more_than(option_word_count, kUsualOptionWords);
    if (has_long_options_) {
      asm("" : "+r"(packets));  // or the compiler spills every packet pointer on the usual path
      Word later_words[32];
      load_words<Lanes>(packets, 16, later_words);
      keep_options<kUsualOptionWords, kMaxOptionWords>(later_words, sum);
    }
    SYNTICK_UNROLL
    for (int index = 0; index < Identity::kWordCount; ++index)
      identity.words[index] = words[kAddressIndex + index];
    offer.tcp_flags = words[kTcpIndex + 3] >> 8;
    const Word payload_size = errors == 0 ? tcp_size - header_size : Word{};
    if (has_more_than(payload_size, 0))
      sum.add_word(sum_payloads(packets, header_size + 4 * kTcpIndex, payload_size));

    const Word flags = offer.tcp_flags & (kSyn | kAck | kRst | kFin);
    outcome = flags == kSyn ? to_word(Outcome::kSynAnswered) : to_word(Outcome::kSegment);
    outcome = sum.finish_checksum() != 0 ? to_word(Outcome::kBadChecksum) : outcome;
    outcome = flags == (kSyn | kAck) ? to_word(Outcome::kSynAck) : outcome;
    const Word usable_flags =
        (flags & kSyn) != 0 ? ((flags & (kRst | kFin)) != 0 ? Word{} : flags) : flags & ~uint32_t{kFin};
    outcome = usable_flags == 0 ? to_word(Outcome::kBadFlags) : outcome;
    outcome = errors != 0 ? to_word(kUndecided) : outcome;
  }

 private:
  static constexpr uint32_t kAllLanes = (1U << Lanes::kCount) - 1;
  static constexpr int kMaxOptionWords = kMaxTcpOptionsSize / 4;
  static constexpr int kUsualOptionWords = 6;  // real clients send no more
  static constexpr int kAddressWords = Identity::kAddressWords;
  static constexpr int kTcpIndex = SynAck<Word, kIsIpv4>::kTcpIndex;
  static constexpr int kAddressIndex = kTcpIndex - 2 * kAddressWords;
  static constexpr int kOptionIndex = kTcpIndex + kTcpHeaderSize / 4;
  static_assert(kOptionIndex + kUsualOptionWords >= 16 &&
                kOptionIndex + kMaxOptionWords <= kPacketReadSize / 4);

  template <uint32_t kFirst, uint32_t kEnd>
  SYNTICK_INLINE void keep_options(const Word* words, WordSum<Word>& sum) {
    SYNTICK_UNROLL
    for (uint32_t index = kFirst; index < kEnd; ++index) {
      options_[index] = option_word_count > index ? words[kOptionIndex + index] : Word{};
      sum.add_word(options_[index]);
    }
  }

  // Zero if the TCP header lies in the segment and the segment in the packet.
  static SYNTICK_INLINE Word check_sizes(Word header_size, Word tcp_size, Word packet_size) {
    const Word total_size = tcp_size + 4 * kTcpIndex;
    return ((header_size - kTcpHeaderSize) | (tcp_size - header_size) | (packet_size - total_size)) >> 31;
  }

  // Zero for a valid, minimal header of an unfragmented TCP packet.
  static SYNTICK_INLINE Word check_ip_header(const Word* words) {
    if constexpr (kIsIpv4) {
      WordSum<Word> sum;
      SYNTICK_UNROLL
      for (int index = 0; index < kTcpIndex; ++index) sum.add_word(words[index]);
      return ((words[0] ^ 0x45) & 0xff) | (words[1] & to_wire(0x3fff)) |
             ((words[2] ^ kProtocolTcp << 8) & 0xff00) | sum.finish_checksum();
    } else {
      return ((words[0] ^ 0x60) & 0xf0) | ((words[1] ^ kProtocolTcp << 16) & 0xff0000);
    }
  }

  static SYNTICK_INLINE Address load_address(PacketView packet, int word_index) {
    const uint8_t* address = packet.data + 4 * word_index;
    return kIsIpv4 ? Address::load_ipv4(address) : Address::load_ipv6(address);
  }

  static SYNTICK_INLINE ServiceMatch find_service(PacketView packet, const ServiceSet& services) {
    return services.find_service(load_address(packet, kAddressIndex + kAddressWords),
                                 load_be16(packet.data + 4 * kTcpIndex + 2));
  }

  // kMaxServices for no service. Not inlined, or the compiler spills every packet pointer on the usual path.
  __attribute__((noinline)) static Word find_each_service(const PacketView* packets,
                                                          const ServiceSet& services) {
    uint32_t results[Lanes::kCount];
    for (uint32_t lane = 0; lane < Lanes::kCount; ++lane) {
      const ServiceMatch match = find_service(packets[lane], services);
      results[lane] = match.is_service ? match.index : kMaxServices;
    }
    return __builtin_bit_cast(Word, results);
  }

  // Sets `service_index`. Returns zero for a packet to a service; lanes with `errors` may get either result.
  // One lookup serves the whole vector while its packets go to one service.
  SYNTICK_INLINE Word find_services(const PacketView* packets, const Word* words, Word errors,
                                    const ServiceSet& services) {
    const Word* destination = words + kAddressIndex + kAddressWords;
    // An IPv4-mapped destination must not match an IPv4 service.
    const Word is_mapped = kIsIpv4 ? Word{} : destination[0] == 0 ? broadcast<Word>(1U) : Word{};
    const uint32_t lanes = Lanes::find_zeros(errors);
    const ServiceMatch first =
        find_service(packets[__builtin_ctz(lanes | 1U << (Lanes::kCount - 1))], services);
    const Service& service = services.services[first.index];
    const Word port_offset = (Lanes::swap_bytes(words[kTcpIndex]) & 0xffff) - uint32_t{service.first_port};
    Word difference =
        get_min(port_offset, broadcast<Word>(uint32_t{service.last_port} - service.first_port)) ^ port_offset;
    SYNTICK_UNROLL
    for (int index = 0; index < kAddressWords; ++index)
      difference |= destination[index] ^ service.address.words[4 - kAddressWords + index];
    service_index = broadcast<Word>(uint32_t{first.index});
    if (lanes == 0 || (first.is_service && (lanes & ~Lanes::find_zeros(difference)) == 0)) return is_mapped;

    const Word results = find_each_service(packets, services);
    service_index = results % kMaxServices;
    return results / kMaxServices | is_mapped;
  }

  // Zero for an address that is certainly a valid source.
  static SYNTICK_INLINE Word check_source(const PacketView* packets, const Word* source, Word errors,
                                          const ServiceSet& services) {
    const Word one = broadcast<Word>(1U);
    Word bad_source = source[0] == 0 ? one : Word{};
    if constexpr (kIsIpv4) {
      bad_source = source[0] == ~0U ? one : bad_source;
      bad_source = (source[0] & 0xf0) == 0xe0 ? one : bad_source;
      bad_source = (source[0] & 0xff) == 127 ? one : bad_source;
    } else {
      bad_source = (source[0] & 0xff) == 0xff ? one : bad_source;
    }
    const AddressPattern& pattern = services.patterns[kIsIpv4];
    Word difference = errors;
    SYNTICK_UNROLL
    for (int index = 4 - kAddressWords; index < 4; ++index)
      difference |=
          (source[index + kAddressWords - 4] ^ pattern.bits.words[index]) & pattern.mask.words[index];
    for (uint32_t lanes = Lanes::find_zeros(difference); lanes != 0; lanes &= lanes - 1) {
      const int lane = __builtin_ctz(lanes);
      if (services.contains_address(load_address(packets[lane], kAddressIndex))) bad_source[lane] = 1;
    }
    return bad_source;
  }

  static SYNTICK_INLINE uint32_t sum_payload(const uint8_t* data, uint32_t size) {
    const uint32_t vectors_size = size / sizeof(Word) * sizeof(Word);
    uint64_t sum = sum_bytes(data + vectors_size, size - vectors_size);
    if (vectors_size != 0) {
      WordSum<Word> lane_sums;
      for (uint32_t offset = 0; offset < vectors_size; offset += sizeof(Word))
        lane_sums.add_word(load_raw<Word>(data + offset));
      const Word lanes = lane_sums.finish_checksum() ^ 0xffff;
      SYNTICK_UNROLL
      for (uint32_t lane = 0; lane < Lanes::kCount; ++lane) sum += lanes[lane];
    }
    return finish_checksum(sum) ^ 0xffffU;
  }

  static SYNTICK_INLINE Word sum_payloads(const PacketView* packets, Word offsets, Word sizes) {
    Word sums{};
    for (uint32_t lanes = Lanes::find_zeros(sizes) ^ kAllLanes; lanes != 0; lanes &= lanes - 1) {
      const int lane = __builtin_ctz(lanes);
      sums[lane] = sum_payload(packets[lane].data + offsets[lane], sizes[lane]);
    }
    return sums;
  }

  Word options_[kMaxOptionWords];
  bool has_long_options_;
};

}  // namespace syntick
