// Answers a SYN in place, inside the XDP program. Handles a valid SYN without IP options or payload whose TCP
// options have a common layout. Other SYNs go to a worker.
#pragma once

#include "bpf/helpers.hpp"
#include "cookie/common_layouts.hpp"
#include "cookie/syn_ack.hpp"
#include "responder/classify.hpp"

namespace syntick::bpf {

struct BpfLanes : ScalarLanes {
  // The verifier of Linux 6.1 loses track of the index's range.
  static SYNTICK_INLINE Word look_up(const uint8_t* table, uint64_t index) {
    index = make_opaque(index);
    return index < ProfileTable::kSize ? table[index] : 0;
  }
};

template <bool kIsIpv4>
class OffloadedSyn {
 public:
  SYNTICK_INLINE OffloadedSyn(uint8_t* packet, const uint8_t* end) : packet_(packet), end_(end) {}

  SYNTICK_INLINE bool is_syn() const {
    return has_words(kOptionIndex + 1) && (get_tcp_flags() & (kSyn | kAck | kRst | kFin)) == kSyn;
  }

  // Call after is_syn(). True if the SYN is for a service and its fixed headers are valid, apart from the TCP
  // checksum.
  SYNTICK_INLINE bool check_headers(const auto& services) const {
    return check_ip_header(get_tcp_size()) && check_endpoints(services);
  }

  // Call after check_headers(). Returns false and leaves the packet unchanged, unless Responder would answer
  // it.
  SYNTICK_INLINE bool write_reply(const SlotKey& key) {
    discard_loaded_values();
    const CookieInputs inputs{hash_identity(key.hash_key, load_identity()), &key.server};
    keep_on_stack(inputs);
    // BPF has no conditional move. With a constant size, the selections of the lane code fold away.
    switch (get_tcp_size()) {
      case kTcpHeaderSize + 12:
        return write_reply<3>(inputs);
      case kTcpHeaderSize + 20:
        return write_reply<5>(inputs);
      case kTcpHeaderSize + 24:
        return write_reply<6>(inputs);
      case kTcpHeaderSize + 4:
        return write_reply<1>(inputs);
      default:
        return false;
    }
  }

 private:
  using Identity = SynIdentity<uint32_t, kIsIpv4>;
  using Reply = SynAck<uint32_t, kIsIpv4>;

  struct CookieInputs {
    uint64_t hash;
    const ServerOptions* server;
  };

  static constexpr int kTcpIndex = Reply::kTcpIndex;
  static constexpr int kAddressIndex = kTcpIndex - 2 * Identity::kAddressWords;
  static constexpr int kOptionIndex = kTcpIndex + kTcpHeaderSize / 4;
  static constexpr int kMaxOptionWords = 6;

  // The reply is never longer than the SYN. The frame keeps its size, with zeros as link-layer padding, which
  // saves a call to bpf_xdp_adjust_tail().
  template <int kOptionWords>
  SYNTICK_INLINE bool write_reply(const CookieInputs& inputs) {
    constexpr int kWordCount = kOptionIndex + kOptionWords;
    if (!has_words(kWordCount) || !check_tcp_checksum(kWordCount)) return false;
    discard_loaded_values();
    uint32_t options[kMaxOptionWords]{};
    SYNTICK_UNROLL
    for (int index = 0; index < kOptionWords; ++index) options[index] = load_word(kOptionIndex + index);
    SynOffer<uint32_t> offer{};
    offer.tcp_flags = get_tcp_flags();
    if (match_syn_layout<BpfLanes, uint32_t>(options, kOptionWords, offer) != 0 ||
        offer.mss < get_min_mss(kIsIpv4)) {
      return false;
    }
    discard_loaded_values();
    Reply reply;
    build_syn_ack<BpfLanes, uint32_t>(*inputs.server, load_identity(), offer, inputs.hash, inputs.hash >> 32,
                                      reply);
    SYNTICK_UNROLL
    for (int index = 0; index < kWordCount; ++index)
      store_raw(packet_ + 4 * index, index < Reply::kWordCount ? reply.words[index] : 0);
    return true;
  }

  SYNTICK_INLINE Identity load_identity() const {
    Identity identity;
    SYNTICK_UNROLL
    for (int index = 0; index < Identity::kWordCount; ++index)
      identity.words[index] = load_word(kAddressIndex + index);
    return identity;
  }

  SYNTICK_INLINE uint32_t get_tcp_size() const { return packet_[4 * kTcpIndex + 12] >> 4 << 2; }
  SYNTICK_INLINE uint32_t get_tcp_flags() const { return packet_[4 * kTcpIndex + 13]; }
  SYNTICK_INLINE bool has_words(int count) const { return packet_ + 4 * count <= end_; }
  SYNTICK_INLINE uint32_t load_word(int index) const { return load_raw<uint32_t>(packet_ + 4 * index); }

  SYNTICK_INLINE Address load_address(int index) const {
    return kIsIpv4 ? Address::load_ipv4(packet_ + 4 * index) : Address::load_ipv6(packet_ + 4 * index);
  }

  SYNTICK_INLINE bool check_ip_header(uint32_t tcp_size) const {
    if constexpr (!kIsIpv4)
      return packet_[0] >> 4 == 6 && load_be16(packet_ + 4) == tcp_size && packet_[6] == kProtocolTcp;
    return packet_[0] == 0x45 && load_be16(packet_ + 2) == kIpv4HeaderSize + tcp_size &&
           (load_word(1) & to_wire(0x3fff)) == 0 && packet_[9] == kProtocolTcp &&
           finish_checksum(sum_bytes(packet_, kIpv4HeaderSize)) == 0;
  }

  SYNTICK_INLINE bool check_tcp_checksum(int word_count) const {
    uint64_t sum = (4 * (word_count - kTcpIndex) + kProtocolTcp) << 8;
    SYNTICK_UNROLL
    for (int index = kAddressIndex; index < word_count; ++index) sum += load_word(index);
    return finish_checksum(sum) == 0;
  }

  SYNTICK_INLINE bool check_endpoints(const auto& services) const {
    const Address source = load_address(kAddressIndex);
    const Address destination = load_address(kAddressIndex + Identity::kAddressWords);
    return source.is_ipv4() == kIsIpv4 && destination.is_ipv4() == kIsIpv4 && is_unicast_source(source) &&
           services.contains(destination, load_be16(packet_ + 4 * kTcpIndex + 2)) &&
           !services.contains_address(source);
  }

  uint8_t* packet_;
  const uint8_t* end_;
};

}  // namespace syntick::bpf
