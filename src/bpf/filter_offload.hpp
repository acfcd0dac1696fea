// Answers a SYN in place, inside the XDP program. Handles a valid SYN without IP options or payload whose TCP
// options have a common layout. Other SYNs go to a worker.
#pragma once

#include "cookie/common_layouts.hpp"
#include "cookie/syn_ack.hpp"
#include "filter/classify.hpp"

namespace syntick::bpf {

template <bool kIsIpv4>
class OffloadedSyn {
 public:
  SYNTICK_INLINE OffloadedSyn(uint8_t* packet, const uint8_t* end) : packet_(packet), end_(end) {}

  // True only for a packet that Responder would answer.
  SYNTICK_INLINE bool parse_packet(const ServiceSet& services) {
    if (!has_words(kOptionIndex + 1)) return false;
    const uint32_t control = load_word(kTcpIndex + 3);
    const uint32_t tcp_size = control >> 2 & 0x3c;
    const uint32_t option_word_count = (tcp_size - kTcpHeaderSize) / 4;
    offer_.tcp_flags = control >> 8;
    if ((offer_.tcp_flags & (kSyn | kAck | kRst | kFin)) != kSyn || !check_ip_header(tcp_size) ||
        !check_endpoints(services)) {
      return false;
    }
    uint64_t sum = (tcp_size + kProtocolTcp) << 8;
    SYNTICK_UNROLL
    for (int index = kAddressIndex; index < kOptionIndex; ++index) sum += load_word(index);
    uint32_t options[kMaxOptionWords]{};
    SYNTICK_UNROLL
    for (uint32_t index = 0; index < kMaxOptionWords && index < option_word_count; ++index) {
      if (!has_words(kOptionIndex + index + 1)) return false;
      options[index] = load_word(kOptionIndex + index);
      sum += options[index];
    }
    return match_syn_layout<ScalarLanes>(options, option_word_count, offer_) == 0 &&
           finish_checksum(sum) == 0 && offer_.mss >= get_min_mss(kIsIpv4);
  }

  // The reply is never longer than the SYN. The frame keeps its size, with zeros as link-layer padding,
  // which saves a call to bpf_xdp_adjust_tail().
  SYNTICK_INLINE void write_reply(const SlotKey& key) {
    Identity identity;
    SYNTICK_UNROLL
    for (int index = 0; index < Identity::kWordCount; ++index)
      identity.words[index] = load_word(kAddressIndex + index);
    Reply reply;
    answer_syn(key, identity, offer_, reply);
    SYNTICK_UNROLL
    for (int index = 0; index <= Reply::kWordCount; ++index) {
      if (index > kOptionIndex && !has_words(index + 1)) break;
      store_raw(packet_ + 4 * index, index < Reply::kWordCount ? reply.words[index] : 0);
    }
  }

 private:
  using Identity = SynIdentity<uint32_t, kIsIpv4>;
  using Reply = SynAck<uint32_t, kIsIpv4>;

  static constexpr int kTcpIndex = Reply::kTcpIndex;
  static constexpr int kAddressIndex = kTcpIndex - 2 * Identity::kAddressWords;
  static constexpr int kOptionIndex = kTcpIndex + kTcpHeaderSize / 4;
  static constexpr uint32_t kMaxOptionWords = 6;

  SYNTICK_INLINE bool has_words(int count) const { return packet_ + 4 * count <= end_; }
  SYNTICK_INLINE uint32_t load_word(int index) const { return load_raw<uint32_t>(packet_ + 4 * index); }

  SYNTICK_INLINE Address load_address(int index) const {
    return kIsIpv4 ? Address::load_ipv4(packet_ + 4 * index) : Address::load_ipv6(packet_ + 4 * index);
  }

  SYNTICK_INLINE bool check_ip_header(uint32_t tcp_size) const {
    if constexpr (!kIsIpv4) return load_be16(packet_ + 4) == tcp_size && packet_[6] == kProtocolTcp;
    return packet_[0] == 0x45 && load_be16(packet_ + 2) == kIpv4HeaderSize + tcp_size &&
           (load_word(1) & to_wire(0x3fff)) == 0 && packet_[9] == kProtocolTcp &&
           finish_checksum(sum_bytes(packet_, kIpv4HeaderSize)) == 0;
  }

  SYNTICK_INLINE bool check_endpoints(const ServiceSet& services) const {
    const Address source = load_address(kAddressIndex);
    const Address destination = load_address(kAddressIndex + Identity::kAddressWords);
    return source.is_ipv4() == kIsIpv4 && destination.is_ipv4() == kIsIpv4 &&
           services.contains(destination, load_be16(packet_ + 4 * kTcpIndex + 2)) &&
           is_unicast_source(source) && !services.contains_address(source);
  }

  uint8_t* packet_;
  const uint8_t* end_;
  SynOffer<uint32_t> offer_{};
};

}  // namespace syntick::bpf
