// Reads one vector of packets into lanes, and checks everything in them but the TCP options.
#pragma once

#include "cookie/common_layouts.hpp"
#include "cookie/syn_ack.hpp"
#include "packet/service_set.hpp"
#include "responder/lanes/transpose.hpp"

namespace syntick {

// The service of the latest packet that was looked up. While a batch's packets go to it, they need no lookup.
struct ExpectedService {
  Address address{};
  uint32_t first_port = 1 << 16;  // matches no packet
  uint32_t port_span = 0;
  uint32_t index = 0;
};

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
  Word known_flag;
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

  static SYNTICK_INLINE void expect_service(PacketView packet, const ServiceSet& services,
                                            ExpectedService& expected) {
    const uint32_t index = find_service(packet, services);
    if (index >= kMaxServices) return;
    const Service& service = services.services[index];
    expected = {service.address, service.first_port, uint32_t{service.last_port} - service.first_port, index};
  }

  SYNTICK_INLINE void read_packets(const PacketView* packets, const ServiceSet& services,
                                   ExpectedService& expected) {
    Word words[32];
    load_words<Lanes>(packets, 0, words);
    if constexpr (!kIsIpv4) load_words<Lanes>(packets, 16, words);
    const Word header_size = words[kTcpIndex + 3] >> 2 & 0x3c;
    const Word tcp_size = kIsIpv4 ? (Lanes::swap_bytes(words[0]) & 0xffff) - kIpv4HeaderSize
                                  : Lanes::swap_bytes(words[1]) >> 16;
    const Word errors = check_sizes(header_size, tcp_size, Lanes::load_sizes(packets)) |
                        check_ip_header(words) | check_source(words + kAddressIndex);
    const uint32_t valid_lanes = Lanes::find_zeros(errors);
    const uint32_t unexpected_lanes = valid_lanes & ~Lanes::find_zeros(compare_destination(words, expected));
    const uint32_t suspect_lanes =
        valid_lanes & Lanes::find_zeros(compare_source(words + kAddressIndex, services));
    service_index = broadcast<Word>(expected.index);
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
    outcome = (broadcast<Word>(kBadFlagValues) >> flags & 1) != 0 ? to_word(Outcome::kBadFlags) : outcome;
    outcome = errors != 0 ? to_word(kUndecided) : outcome;
    if ((unexpected_lanes | suspect_lanes) != 0) [[unlikely]]
      look_up_endpoints(packets, services, unexpected_lanes, suspect_lanes, expected);
  }

 private:
  template <class>
  friend class Screener;

  static constexpr uint32_t kAllLanes = (1U << Lanes::kCount) - 1;
  static constexpr uint32_t kOtherPort = kMaxServices;
  static constexpr uint32_t kOtherAddress = 2 * kMaxServices;
  // Bit n is set if the flags n have none of SYN, ACK and RST, or SYN with FIN or RST.
  static constexpr uint32_t kBadFlagValues = [] {
    const uint32_t with_syn = 1U << (kSyn | kFin) | 1U << (kSyn | kRst) | 1U << (kSyn | kFin | kRst);
    return 1U << 0 | 1U << kFin | with_syn | with_syn << kAck;
  }();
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

  // The index, plus kOtherPort for another port of a service's address, or else kOtherAddress. An IPv4-mapped
  // destination must not match an IPv4 service.
  static SYNTICK_INLINE uint32_t find_service(PacketView packet, const ServiceSet& services) {
    const Address destination = load_address(packet, kAddressIndex + kAddressWords);
    const ServiceMatch match = services.find_service(destination, load_be16(packet.data + 4 * kTcpIndex + 2));
    if (!match.has_address || destination.is_ipv4() != kIsIpv4) return kOtherAddress;
    return match.index + (match.is_service ? 0 : kOtherPort);
  }

  // Called last and not inlined, or the compiler spills the packets' words and pointers on the usual path.
  __attribute__((noinline)) void look_up_endpoints(const PacketView* packets, const ServiceSet& services,
                                                   uint32_t unexpected_lanes, uint32_t suspect_lanes,
                                                   ExpectedService& expected) {
    if (unexpected_lanes != 0) {
      uint32_t indexes[Lanes::kCount];
      for (uint32_t lane = 0; lane < Lanes::kCount; ++lane)
        indexes[lane] = find_service(packets[lane], services);
      service_index = __builtin_bit_cast(Word, indexes) % kMaxServices;
      const Word other_outcome = outcome == to_word(kUndecided) ? outcome : to_word(Outcome::kOtherTraffic);
      outcome = __builtin_bit_cast(Word, indexes) >= kOtherPort ? other_outcome : outcome;
      outcome = __builtin_bit_cast(Word, indexes) == kOtherAddress ? to_word(kUndecided) : outcome;
      expect_service(packets[__builtin_ctz(unexpected_lanes)], services, expected);
    }
    for (; suspect_lanes != 0; suspect_lanes &= suspect_lanes - 1) {
      const int lane = __builtin_ctz(suspect_lanes);
      if (services.contains_address(load_address(packets[lane], kAddressIndex)))
        outcome[lane] = static_cast<uint32_t>(kUndecided);
    }
  }

  // Zero for a packet to the expected service.
  static SYNTICK_INLINE Word compare_destination(const Word* words, const ExpectedService& expected) {
    const Word port_offset = (Lanes::swap_bytes(words[kTcpIndex]) & 0xffff) - expected.first_port;
    Word difference = get_min(port_offset, broadcast<Word>(expected.port_span)) ^ port_offset;
    SYNTICK_UNROLL
    for (int index = 0; index < kAddressWords; ++index)
      difference |=
          words[kAddressIndex + kAddressWords + index] ^ expected.address.words[4 - kAddressWords + index];
    return difference;
  }

  // Zero for a source that may be a service's address.
  static SYNTICK_INLINE Word compare_source(const Word* source, const ServiceSet& services) {
    const AddressPattern& pattern = services.patterns[kIsIpv4];
    Word difference{};
    SYNTICK_UNROLL
    for (int index = 4 - kAddressWords; index < 4; ++index)
      difference |=
          (source[index + kAddressWords - 4] ^ pattern.bits.words[index]) & pattern.mask.words[index];
    return difference;
  }

  // Zero for an address that is certainly unicast.
  static SYNTICK_INLINE Word check_source(const Word* source) {
    const Word one = broadcast<Word>(1U);
    Word bad_source = source[0] == 0 ? one : Word{};
    if constexpr (kIsIpv4) {
      bad_source = source[0] == ~0U ? one : bad_source;
      bad_source = (source[0] & 0xf0) == 0xe0 ? one : bad_source;
      bad_source = (source[0] & 0xff) == 127 ? one : bad_source;
    } else {
      bad_source = (source[0] & 0xff) == 0xff ? one : bad_source;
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
