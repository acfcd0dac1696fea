// Builds SYN-ACK packets without branches, for one packet or for lanes. Freestanding: also compiled to BPF.
#pragma once

#include "cookie/cookie.hpp"
#include "packet/write.hpp"

namespace syntick {

// A whole IP packet in wire order. The words past `size` are zero.
template <class Word, bool kIsIpv4>
struct SynAck {
  static constexpr int kTcpIndex = (kIsIpv4 ? kIpv4HeaderSize : kIpv6HeaderSize) / 4;
  static constexpr int kOptionWords = 5;
  static constexpr int kWordCount = kTcpIndex + kTcpHeaderSize / 4 + kOptionWords;

  Word words[kWordCount];
  Word size;  // in bytes
};

// Writes five words in the layout of encode_options(), and returns how many are in use.
template <class Lanes, class Word>
SYNTICK_INLINE Word build_syn_ack_options(const SynOffer<Word>& offer, const Cookie<Word>& cookie,
                                          uint32_t mss, uint32_t window_scale, Word* words) {
  const Word zero{};
  const Word with_timestamps =
      offer.sack_permitted != 0 ? zero + to_wire(kSackAndTimestampsWord) : zero + to_wire(kTimestampsWord);
  const Word without_timestamps = offer.sack_permitted != 0 ? zero + to_wire(kSackWord) : zero;
  const Word kinds = offer.has_timestamps != 0 ? with_timestamps : without_timestamps;
  const Word value = offer.has_timestamps != 0 ? Lanes::swap_bytes(cookie.timestamp) : zero;
  const Word echo = offer.has_timestamps != 0 ? offer.timestamp_value : zero;
  const Word count = offer.has_timestamps != 0 ? zero + 4 : get_min(offer.sack_permitted, zero + 1) + 1;
  const auto is_scaled = cookie.profile_index >= kFirstScaledProfile;
  words[0] = zero + to_wire(kMssWord | mss);
  words[1] = is_scaled ? zero + to_wire(kWindowScaleWord | window_scale) : kinds;
  words[2] = is_scaled ? kinds : value;
  words[3] = is_scaled ? value : echo;
  words[4] = is_scaled ? echo : zero;
  return is_scaled ? count + 1 : count;
}

template <class Lanes, class Word, bool kIsIpv4>
SYNTICK_INLINE void build_syn_ack(const ServerOptions& server, const SynIdentity<Word, kIsIpv4>& identity,
                                  const SynOffer<Word>& client_offer, Word hash_low, Word hash_high,
                                  SynAck<Word, kIsIpv4>& reply) {
  using Identity = SynIdentity<Word, kIsIpv4>;
  using Reply = SynAck<Word, kIsIpv4>;
  const SynOffer<Word> offer = restrict_offer(client_offer, server);
  const uint32_t mss = server.get_mss(kIsIpv4);
  const Cookie<Word> cookie = encode_cookie<Lanes>(hash_low, hash_high, offer, mss);
  Word* const ip = reply.words;
  Word* const tcp = ip + Reply::kTcpIndex;
  Word* const addresses = tcp - 2 * Identity::kAddressWords;

  WordSum<Word> address_sum;
  SYNTICK_UNROLL
  for (int index = 0; index < 2 * Identity::kAddressWords; ++index) {
    addresses[index] = identity.words[index ^ Identity::kAddressWords];
    address_sum.add_word(addresses[index]);
  }

  const Word tcp_size =
      kTcpHeaderSize + 4 * build_syn_ack_options<Lanes>(offer, cookie, mss, server.window_scale, tcp + 5);
  const Word ports = identity.words[Identity::kPorts];
  tcp[0] = ports << 16 | ports >> 16;
  tcp[1] = Lanes::swap_bytes(cookie.sequence);
  tcp[2] = Lanes::swap_bytes(Lanes::swap_bytes(identity.words[Identity::kSequence]) + 1);
  tcp[3] = tcp_size << 2 | cookie.has_ecn * (kEce << 8) | to_wire((kSyn | kAck) << 16 | server.window);
  tcp[4] =
      tcp_size << 24 | to_wire(kProtocolTcp << 16);  // the rest of the pseudo-header, until the sum is known
  WordSum<Word> tcp_sum = address_sum;
  SYNTICK_UNROLL
  for (int index = 0; index < Reply::kWordCount - Reply::kTcpIndex; ++index) tcp_sum.add_word(tcp[index]);
  tcp[4] = tcp_sum.finish_checksum();

  reply.size = tcp_size + 4 * Reply::kTcpIndex;
  if constexpr (kIsIpv4) {
    ip[0] = reply.size << 24 | to_wire(0x45000000);
    ip[1] = broadcast<Word>(to_wire(0x4000));
    ip[2] = broadcast<Word>(to_wire(kDefaultTtl << 24 | kProtocolTcp << 16));
    SYNTICK_UNROLL
    for (int index = 0; index < 3; ++index) address_sum.add_word(ip[index]);
    ip[2] |= address_sum.finish_checksum() << 16;
  } else {
    ip[0] = broadcast<Word>(to_wire(0x60000000));
    ip[1] = tcp_size << 8 | to_wire(kProtocolTcp << 8 | kDefaultTtl);
  }
}

// The one-packet case. The caller has checked that `offer.mss` is at least get_min_mss().
template <bool kIsIpv4>
SYNTICK_INLINE void answer_syn(const SlotKey& key, const SynIdentity<uint32_t, kIsIpv4>& identity,
                               const SynOffer<uint32_t>& offer, SynAck<uint32_t, kIsIpv4>& reply) {
  const uint64_t hash = hash_identity(key.hash_key, identity);
  build_syn_ack<ScalarLanes, uint32_t>(key.server, identity, offer, hash, hash >> 32, reply);
}

}  // namespace syntick
