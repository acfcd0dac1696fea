// The fast path for SYNs: no IP options, no payload, and no TCP options or a common layout of them. The
// others are left to general_syn.hpp.
#pragma once

#include "cookie/common_layouts.hpp"
#include "cookie/syn_ack.hpp"
#include "responder/classify.hpp"
#include "xdp/bpf/frame.hpp"

namespace syntick::bpf {

struct BpfLanes : ScalarLanes {
  // The verifier of Linux 6.1 loses track of the index's range.
  static SYNTICK_INLINE Word look_up(const uint8_t* table, uint64_t index) {
    index = make_opaque(index);
    return index < ProfileTable::kSize ? table[index] : 0;
  }
};

struct SynKey {
  Flow flow;  // its destination address is not set
  uint32_t sequence;
};

// What the fast path needs besides the packet. It stays on the stack, so that it takes no registers.
struct SynContext {
  xdp_md* context;
  const SlotKey* key;
  uint64_t hash;
  uint32_t ip_offset;
  uint32_t tcp_size;  // of the header
  uint32_t total_size;
};

template <bool kIsIpv4>
class CommonSyn {
 public:
  using Identity = SynIdentity<uint32_t, kIsIpv4>;

  SYNTICK_INLINE CommonSyn(uint8_t* packet, const uint8_t* end) : packet_(packet), end_(end) {}

  SYNTICK_INLINE bool is_syn() const {
    return has_words(kOptionIndex) && (get_tcp_flags() & (kSyn | kAck | kRst | kFin)) == kSyn;
  }

  // Call after is_syn(). True if the SYN is for a service and its fixed headers are valid, apart from the TCP
  // checksum.
  SYNTICK_INLINE bool check_headers(const ServiceSet& services, uint8_t& service_index) const {
    return get_tcp_size() >= kTcpHeaderSize && get_total_size() >= 4 * kTcpIndex + get_tcp_size() &&
           check_ip_header() && check_endpoints(services, service_index);
  }

  SYNTICK_INLINE Identity load_identity() const {
    Identity identity;
    SYNTICK_UNROLL
    for (int index = 0; index < Identity::kWordCount; ++index)
      identity.words[index] = load_word(kAddressIndex + index);
    return identity;
  }

  SYNTICK_INLINE SynKey load_key() const {
    const uint8_t* tcp = packet_ + 4 * kTcpIndex;
    return {{load_address(kAddressIndex), {}, load_be16(tcp), load_be16(tcp + 2)}, load_be32(tcp + 4)};
  }

  SYNTICK_INLINE uint16_t get_window() const { return load_be16(packet_ + 4 * kTcpIndex + 14); }
  SYNTICK_INLINE uint32_t get_tcp_size() const { return packet_[4 * kTcpIndex + 12] >> 4 << 2; }
  SYNTICK_INLINE uint32_t get_total_size() const {
    return kIsIpv4 ? load_be16(packet_ + 2) : kIpv6HeaderSize + load_be16(packet_ + 4);
  }

  // Call after check_headers(). Returns false, and leaves the packet unchanged, for a rare layout, a payload
  // or a SYN that Responder would not answer.
  SYNTICK_INLINE bool write_reply(const SynContext& state) {
    if (state.total_size != 4 * kTcpIndex + state.tcp_size) return false;
    // BPF has no conditional move. With a constant size, the selections of the lane code fold away.
    switch (get_tcp_size()) {
      case kTcpHeaderSize + 12:
        return write_reply<3>(state);
      case kTcpHeaderSize + 20:
        return write_reply<5>(state);
      case kTcpHeaderSize + 24:
        return write_reply<6>(state);
      case kTcpHeaderSize + 4:
        return write_reply<1>(state);
      case kTcpHeaderSize:
        return append_word(state) && write_reply<0>(state);
      default:
        return false;
    }
  }

 private:
  using Reply = SynAck<uint32_t, kIsIpv4>;

  static constexpr int kTcpIndex = Reply::kTcpIndex;
  static constexpr int kAddressIndex = kTcpIndex - 2 * Identity::kAddressWords;
  static constexpr int kOptionIndex = kTcpIndex + kTcpHeaderSize / 4;
  static constexpr int kMaxOptionWords = 6;

  // Makes room for the reply's MSS option, unless Ethernet's padding provides it.
  SYNTICK_INLINE bool append_word(const SynContext& state) {
    if (has_words(kOptionIndex + 1)) return true;
    const Frame frame(state.context);
    if (!frame.adjust_tail(4)) return false;
    packet_ = frame.get_pointer(state.ip_offset);
    end_ = frame.get_end();
    return true;
  }

  // With options, the reply is never longer than the SYN. The frame keeps its size, with zeros as link-layer
  // padding, which saves a call to bpf_xdp_adjust_tail().
  template <int kOptionWords>
  SYNTICK_INLINE bool write_reply(const SynContext& state) {
    constexpr int kWordCount = kOptionIndex + (kOptionWords == 0 ? 1 : kOptionWords);
    if (!has_words(kWordCount) || !check_tcp_checksum(kOptionIndex + kOptionWords)) return false;
    discard_loaded_values();
    SynOffer<uint32_t> offer = get_offer({}, get_tcp_flags(), kIsIpv4);
    if constexpr (kOptionWords != 0) {
      uint32_t options[kMaxOptionWords]{};
      SYNTICK_UNROLL
      for (int index = 0; index < kOptionWords; ++index) options[index] = load_word(kOptionIndex + index);
      if (match_syn_layout<BpfLanes, uint32_t>(options, kOptionWords, offer) != 0 ||
          offer.mss < get_min_mss(kIsIpv4)) {
        return false;
      }
    }
    discard_loaded_values();
    Reply reply;
    build_syn_ack<BpfLanes, uint32_t>(state.key->server, load_identity(), offer, state.hash, state.hash >> 32,
                                      reply);
    SYNTICK_UNROLL
    for (int index = 0; index < kWordCount; ++index)
      store_raw(packet_ + 4 * index, index < Reply::kWordCount ? reply.words[index] : 0);
    return true;
  }

  SYNTICK_INLINE uint32_t get_tcp_flags() const { return packet_[4 * kTcpIndex + 13]; }
  SYNTICK_INLINE bool has_words(int count) const { return packet_ + 4 * count <= end_; }
  SYNTICK_INLINE uint32_t load_word(int index) const { return load_raw<uint32_t>(packet_ + 4 * index); }

  SYNTICK_INLINE Address load_address(int index) const {
    return kIsIpv4 ? Address::load_ipv4(packet_ + 4 * index) : Address::load_ipv6(packet_ + 4 * index);
  }

  SYNTICK_INLINE bool check_ip_header() const {
    if constexpr (!kIsIpv4) return packet_[0] >> 4 == 6 && packet_[6] == kProtocolTcp;
    return packet_[0] == 0x45 && (load_word(1) & to_wire(0x3fff)) == 0 && packet_[9] == kProtocolTcp &&
           finish_checksum(sum_bytes(packet_, kIpv4HeaderSize)) == 0;
  }

  SYNTICK_INLINE bool check_tcp_checksum(int word_count) const {
    uint64_t sum = (4 * (word_count - kTcpIndex) + kProtocolTcp) << 8;
    SYNTICK_UNROLL
    for (int index = kAddressIndex; index < word_count; ++index) sum += load_word(index);
    return finish_checksum(sum) == 0;
  }

  SYNTICK_INLINE bool check_endpoints(const ServiceSet& services, uint8_t& service_index) const {
    const Address source = load_address(kAddressIndex);
    const Address destination = load_address(kAddressIndex + Identity::kAddressWords);
    const ServiceMatch match = services.find_service(destination, load_be16(packet_ + 4 * kTcpIndex + 2));
    service_index = match.index;
    const AddressPattern& pattern = services.patterns[kIsIpv4];
    const bool is_like_service = (source.words[3] & pattern.mask.words[3]) == pattern.bits.words[3];
    return match.is_service && source.is_ipv4() == kIsIpv4 && destination.is_ipv4() == kIsIpv4 &&
           is_unicast_source(source) &&
           (!__builtin_expect(is_like_service, 0) || !services.contains_address(source));
  }

  uint8_t* packet_;
  const uint8_t* end_;
};

}  // namespace syntick::bpf
