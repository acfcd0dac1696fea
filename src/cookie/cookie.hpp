// Issues and validates the cookies of docs/cookie-format.md. Freestanding: also compiled to BPF.
#pragma once

#include "cookie/keys.hpp"
#include "cookie/profile.hpp"
#include "packet/segment.hpp"

namespace syntick {

inline constexpr uint32_t kSequenceTagBits = 27;
inline constexpr uint32_t kTimestampTagBits = 20;
inline constexpr uint32_t kTimestampMssShift = kTimestampTagBits + 1;
// The exact scale plus 1, and SACK, for a profile that understates them. They are at both ends of the
// timestamp's tag, so that an echo which was shifted on the path fails instead of overstating the scale.
inline constexpr uint32_t kRefinementSack = 16;
inline constexpr uint32_t kRefinementCopyShift = kTimestampTagBits - 5;
// These bits of the tag repeat the TSval of the client's SYN, from which a server estimates the RTT. The flag
// is clear before revision 3.
inline constexpr uint32_t kSynTimestampMask = 0x7c0;
inline constexpr uint32_t kSynTimestampFlag = 0x20;

static_assert(kProfileCount == 1U << (32 - kSequenceTagBits));
static_assert(kMaxLiveKeys << 24 <= 1U << kSequenceTagBits,
              "a guess must pass with probability 2^-24 at most");
static_assert(kMaxFleetMss < 1U << (32 - kTimestampMssShift));

// What a valid completion says about its connection.
struct Handshake {
  ServerOptions server;  // as announced in the SYN-ACK
  uint16_t client_mss;
  uint16_t syn_timestamp;       // kSynTimestampFlag and the bits of kSynTimestampMask, or 0
  uint8_t client_window_scale;  // kNoWindowScale: neither side scales
  bool sack_permitted;
  bool has_timestamps;
  bool has_ecn;
  uint8_t profile_index;
  uint8_t live_key_index;  // in LiveKeys::keys
};

// The hashed words of a SYN, in wire order: source, destination, ports and sequence number.
template <class Word, bool kIsIpv4>
struct SynIdentity {
  static constexpr int kAddressWords = kIsIpv4 ? 1 : 4;
  static constexpr int kPorts = 2 * kAddressWords;
  static constexpr int kSequence = kPorts + 1;
  static constexpr int kWordCount = kSequence + 1;

  Word words[kWordCount];
};

// What a SYN offers, with the defaults of absent options filled in. Flags are nonzero for true.
template <class Word>
struct SynOffer {
  Word mss;
  Word window_scale;  // kNoWindowScale if absent
  Word sack_permitted;
  Word has_timestamps;
  Word timestamp_value;  // in wire order
  Word tcp_flags;
};

template <class Word>
struct Cookie {
  Word sequence;
  Word timestamp;
  Word profile_index;
  Word has_ecn;  // 0 or 1
};

SYNTICK_INLINE constexpr uint16_t get_min_mss(bool is_ipv4) { return is_ipv4 ? kMinMssIpv4 : kMinMssIpv6; }

// `flow` goes from the client to the server.
template <bool kIsIpv4>
SYNTICK_INLINE SynIdentity<uint32_t, kIsIpv4> get_identity(const Flow& flow, uint32_t client_sequence) {
  using Identity = SynIdentity<uint32_t, kIsIpv4>;
  Identity identity;
  SYNTICK_UNROLL
  for (int index = 0; index < Identity::kAddressWords; ++index) {
    identity.words[index] = flow.source.words[4 - Identity::kAddressWords + index];
    identity.words[Identity::kAddressWords + index] =
        flow.destination.words[4 - Identity::kAddressWords + index];
  }
  identity.words[Identity::kPorts] = to_wire(uint32_t{flow.source_port} << 16 | flow.destination_port);
  identity.words[Identity::kSequence] = to_wire(client_sequence);
  return identity;
}

SYNTICK_INLINE SynOffer<uint32_t> get_offer(const TcpOptions& options, uint32_t tcp_flags, bool is_ipv4) {
  return {.mss = options.has_mss ? options.mss : get_min_mss(is_ipv4),
          .window_scale = options.has_window_scale ? options.window_scale : kNoWindowScale,
          .sack_permitted = options.sack_permitted,
          .has_timestamps = options.has_timestamps,
          .timestamp_value = to_wire(options.timestamp_value),
          .tcp_flags = tcp_flags};
}

SYNTICK_INLINE SynOffer<uint32_t> get_offer(const Segment& syn) {
  return get_offer(syn.options, syn.flags, syn.flow.is_ipv4());
}

// `offer` without the options that its SYN-ACK declines.
template <class Word>
SYNTICK_INLINE SynOffer<Word> restrict_offer(SynOffer<Word> offer, const ServerOptions& server) {
  if (server.disabled_options != 0) [[unlikely]] {
    if (!server.offers(kTimestampsOption)) offer.has_timestamps = Word{};
    if (!server.offers(kEcnOption)) offer.tcp_flags = broadcast<Word>(uint32_t{kSyn});
    if (!server.offers(kWindowScalingOption)) offer.window_scale = broadcast<Word>(uint32_t{kNoWindowScale});
  }
  // A common firewall rule bans exactly the lowest MSS. Without timestamps, SACK thus proves a higher one.
  offer.sack_permitted =
      ((offer.mss ^ kMinMssIpv4) | offer.has_timestamps) != 0 ? offer.sack_permitted : Word{};
  return offer;
}

SYNTICK_INLINE uint64_t join_words(uint32_t low, uint32_t high) { return uint64_t{high} << 32 | low; }

// Vector word types supply their own join_words().
template <class Word, bool kIsIpv4>
SYNTICK_INLINE auto hash_identity(const SipKey& key, const SynIdentity<Word, kIsIpv4>& identity) {
  constexpr int kWordCount = SynIdentity<Word, kIsIpv4>::kWordCount;
  SipHasher<decltype(join_words(identity.words[0], identity.words[1]))> hasher(key);
  repeat_step<Word, kWordCount / 2>([&](int index) __attribute__((always_inline)) {
    hasher.add_word(join_words(identity.words[2 * index], identity.words[2 * index + 1]));
  });
  return hasher.finish_hash(kWordCount * sizeof(uint32_t));
}

SYNTICK_INLINE uint64_t hash_flow(const SipKey& key, const Flow& flow, uint32_t client_sequence) {
  return flow.is_ipv4() ? hash_identity(key, get_identity<true>(flow, client_sequence))
                        : hash_identity(key, get_identity<false>(flow, client_sequence));
}

// Replaces the unscaled profile where `is_exact` is 0, and returns the timestamp's tag.
template <class Lanes, class Word>
SYNTICK_INLINE Word refine_profile(const SynOffer<Word>& offer, Word table_index, Word is_exact,
                                   Word& profile_index, Word& mss) {
  Word scaled_index = Lanes::look_up(kScaledProfiles.values, table_index);
  scaled_index = offer.has_timestamps != 0 ? scaled_index % kProfileCount : scaled_index;
  profile_index = is_exact != 0 ? profile_index : scaled_index < kProfileCount ? scaled_index : profile_index;
  mss = profile_index == kAnyScaleProfile ? get_min(mss, broadcast<Word>(kAnyScaleMaxMss)) : mss;
  const Word refinement =
      offer.sack_permitted != 0 ? offer.window_scale + (1 + kRefinementSack) : offer.window_scale + 1;
  return is_exact != 0 ? Word{} : refinement << kRefinementCopyShift | refinement;
}

template <class Lanes, class Word>
SYNTICK_INLINE Cookie<Word> encode_cookie(Word hash_low, Word hash_high, const SynOffer<Word>& offer,
                                          uint32_t server_mss) {
  Word mss = get_min(offer.mss, broadcast<Word>(server_mss));
  const Word table_index = ProfileTable::get_index(mss, offer.window_scale, offer.sack_permitted);
  Word profile_index = Lanes::look_up(kExactProfiles.values, table_index);
  const Word is_exact =
      offer.window_scale >= kNoWindowScale ? offer.window_scale : profile_index / kFirstScaledProfile;
  Word tag{};
  if (Lanes::find_zeros(is_exact) != 0)
    tag = refine_profile<Lanes>(offer, table_index, is_exact, profile_index, mss);
  tag |= (Lanes::swap_bytes(offer.timestamp_value) & kSynTimestampMask) | kSynTimestampFlag;
  mss &= ~1U;  // see find_latest_timestamp()
  // A SYN requests ECN with ECE and CWR, and only the timestamp has a bit to remember it.
  const Word has_ecn = offer.has_timestamps != 0 ? offer.tcp_flags >> 6 & offer.tcp_flags >> 7 & 1 : Word{};
  return {.sequence = hash_low ^ profile_index << kSequenceTagBits,
          .timestamp = hash_high ^ (mss << kTimestampMssShift | has_ecn << kTimestampTagBits | tag),
          .profile_index = profile_index,
          .has_ecn = has_ecn};
}

// Builds the SYN-ACK for `syn` in parsed form. Returns false if its MSS is below the minimum.
SYNTICK_INLINE bool make_syn_ack(const SlotKey& key, const Segment& syn, Segment& reply) {
  const SynOffer<uint32_t> offer = restrict_offer(get_offer(syn), key.server);
  if (offer.mss < get_min_mss(syn.flow.is_ipv4())) return false;
  const uint16_t server_mss = key.server.get_mss(syn.flow.is_ipv4());
  const uint64_t hash = hash_flow(key.hash_key, syn.flow, syn.sequence);
  const auto cookie = encode_cookie<ScalarLanes, uint32_t>(hash, hash >> 32, offer, server_mss);
  reply = {};
  reply.flow = syn.flow.get_reverse();
  reply.sequence = cookie.sequence;
  reply.acknowledgement = syn.sequence + 1;
  reply.flags = kSyn | kAck | cookie.has_ecn * kEce;
  reply.window = key.server.window;
  reply.options = {.timestamp_value = cookie.timestamp,
                   .timestamp_echo = syn.options.timestamp_value,
                   .mss = server_mss,
                   .window_scale = key.server.window_scale,
                   .has_mss = true,
                   .has_window_scale = cookie.profile_index >= kFirstScaledProfile,
                   .sack_permitted = offer.sack_permitted != 0,
                   .has_timestamps = offer.has_timestamps != 0};
  return true;
}

// Checks the tags of `completion` against one hash. Leaves `handshake.live_key_index` unchanged.
SYNTICK_INLINE bool decode_cookie(uint64_t hash, const ServerOptions& server, const Segment& completion,
                                  Handshake& handshake) {
  const uint32_t sequence_bits = (completion.acknowledgement - 1) ^ static_cast<uint32_t>(hash);
  const uint32_t profile_index = sequence_bits >> kSequenceTagBits;
  if (sequence_bits << (32 - kSequenceTagBits) != 0) return false;
  const bool has_timestamps = completion.options.has_timestamps && server.offers(kTimestampsOption);
  const bool has_echo = has_timestamps && completion.options.timestamp_echo != 0;
  const uint32_t timestamp_bits =
      has_echo ? completion.options.timestamp_echo ^ static_cast<uint32_t>(hash >> 32) : 0;
  const uint32_t refinement = timestamp_bits % (2 * kRefinementSack);
  const uint32_t syn_timestamp = (timestamp_bits & kSynTimestampFlag) != 0
                                     ? timestamp_bits & (kSynTimestampMask | kSynTimestampFlag)
                                     : 0;
  if (timestamp_bits % (1U << kTimestampTagBits) !=
      (refinement << kRefinementCopyShift | syn_timestamp | refinement))
    return false;
  Profile profile = kProfiles[profile_index];
  if (refinement != 0) {
    // An unscaled profile has the highest value, so it is never refined.
    if (refinement % kRefinementSack <= profile.window_scale) return false;
    profile.window_scale = static_cast<uint8_t>(refinement % kRefinementSack - 1);
    profile.sack_permitted = refinement >= kRefinementSack;
  }

  // The holder of a cookie can alter its option bits, so every value is clamped to a safe range.
  const bool is_ipv4 = completion.flow.is_ipv4();
  uint32_t mss = timestamp_bits >> kTimestampMssShift;
  if (mss < profile.mss_floor) mss = profile.mss_floor;
  if (mss < get_min_mss(is_ipv4)) mss = get_min_mss(is_ipv4);
  if (mss > server.get_mss(is_ipv4)) mss = server.get_mss(is_ipv4);
  handshake.server = server;
  handshake.client_mss = static_cast<uint16_t>(mss);
  handshake.syn_timestamp = static_cast<uint16_t>(syn_timestamp);
  handshake.client_window_scale = server.offers(kWindowScalingOption) ? profile.window_scale : kNoWindowScale;
  handshake.sack_permitted = profile.sack_permitted;
  handshake.has_timestamps = has_timestamps;
  handshake.has_ecn = (timestamp_bits >> kTimestampTagBits & 1) != 0 && server.offers(kEcnOption);
  handshake.profile_index = static_cast<uint8_t>(profile_index);
  return true;
}

// True if `completion` acknowledges a cookie under one of the live keys. Does not check the TCP flags.
SYNTICK_INLINE bool validate_completion(const LiveKeys& keys, const Segment& completion,
                                        Handshake& handshake) {
  for (uint32_t index = 0; index < kMaxLiveKeys && index < keys.count; ++index) {
    const SlotKey& key = keys.keys[index];
    if (decode_cookie(hash_flow(key.hash_key, completion.flow, completion.sequence - 1), key.server,
                      completion, handshake)) {
      handshake.live_key_index = static_cast<uint8_t>(index);
      return true;
    }
  }
  return false;
}

}  // namespace syntick
