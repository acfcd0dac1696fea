// Issues and validates the cookies of docs/cookie-format.md. Freestanding: also compiled to BPF.
#pragma once

#include "cookie/keys.hpp"
#include "cookie/profile.hpp"
#include "packet/segment.hpp"

namespace syntick {

inline constexpr uint32_t kSequenceTagBits = 27;
inline constexpr uint32_t kTimestampTagBits = 20;
inline constexpr uint32_t kTimestampMssShift = kTimestampTagBits + 1;

static_assert(kProfileCount <= 1U << (32 - kSequenceTagBits));
static_assert(kMaxLiveKeys << 24 <= 1U << kSequenceTagBits,
              "a guess must pass with probability 2^-24 at most");
static_assert(kMaxFleetMss < 1U << (32 - kTimestampMssShift));

// What a valid completion says about its connection.
struct Handshake {
  ServerOptions server;  // as announced in the SYN-ACK
  uint16_t client_mss;
  uint8_t client_window_scale;  // kNoWindowScale: neither side scales
  bool sack_permitted;
  bool has_timestamps;
  bool has_ecn;
  uint8_t profile_index;
  uint8_t live_key_index;  // in LiveKeys::keys
};

SYNTICK_INLINE uint64_t join_words(uint32_t low, uint32_t high) { return uint64_t{high} << 32 | low; }

// `flow` goes from the client to the server.
SYNTICK_INLINE uint64_t hash_flow(const SipKey& key, const Flow& flow, uint32_t client_sequence) {
  SipHasher<uint64_t> hasher(key);
  const bool is_ipv4 = flow.is_ipv4();
  if (is_ipv4) {
    hasher.add_word(join_words(flow.source.words[3], flow.destination.words[3]));
  } else {
    hasher.add_word(join_words(flow.source.words[0], flow.source.words[1]));
    hasher.add_word(join_words(flow.source.words[2], flow.source.words[3]));
    hasher.add_word(join_words(flow.destination.words[0], flow.destination.words[1]));
    hasher.add_word(join_words(flow.destination.words[2], flow.destination.words[3]));
  }
  const uint32_t ports = uint32_t{flow.source_port} << 16 | flow.destination_port;
  hasher.add_word(__builtin_bswap64(join_words(client_sequence, ports)));
  return hasher.finish_hash(is_ipv4 ? 16 : 40);
}

SYNTICK_INLINE uint16_t get_min_mss(bool is_ipv4) { return is_ipv4 ? kMinMssIpv4 : kMinMssIpv6; }

// Builds the SYN-ACK for `syn`. Returns false if its MSS is below the minimum.
SYNTICK_INLINE bool make_syn_ack(const SlotKey& key, const Segment& syn, Segment& reply) {
  const bool is_ipv4 = syn.flow.is_ipv4();
  const TcpOptions& offered = syn.options;
  const uint16_t server_mss = key.server.get_mss(is_ipv4);
  uint32_t mss = offered.has_mss ? offered.mss : get_min_mss(is_ipv4);
  if (mss < get_min_mss(is_ipv4)) return false;
  if (mss > server_mss) mss = server_mss;
  const uint32_t profile_index = select_profile(
      mss, offered.has_window_scale ? offered.window_scale : kNoWindowScale, offered.sack_permitted);
  const bool has_window_scale = kProfiles[profile_index].window_scale != kNoWindowScale;
  const bool has_ecn = offered.has_timestamps && (syn.flags & (kEce | kCwr)) == (kEce | kCwr);
  const uint64_t hash = hash_flow(key.hash_key, syn.flow, syn.sequence);

  reply = {};
  reply.flow = syn.flow.get_reverse();
  reply.sequence = static_cast<uint32_t>(hash) ^ profile_index << kSequenceTagBits;
  reply.acknowledgement = syn.sequence + 1;
  reply.flags = kSyn | kAck | (has_ecn ? kEce : 0);
  reply.window = key.server.window;
  reply.options = {.timestamp_value = static_cast<uint32_t>(hash >> 32) ^
                                      (mss << kTimestampMssShift | uint32_t{has_ecn} << kTimestampTagBits),
                   .timestamp_echo = offered.timestamp_value,
                   .mss = server_mss,
                   .window_scale = key.server.window_scale,
                   .has_mss = true,
                   .has_window_scale = has_window_scale,
                   .sack_permitted = offered.sack_permitted,
                   .has_timestamps = offered.has_timestamps};
  return true;
}

// Checks the tags of `completion` against one hash. Leaves `handshake.live_key_index` unchanged.
SYNTICK_INLINE bool decode_cookie(uint64_t hash, const ServerOptions& server, const Segment& completion,
                                  Handshake& handshake) {
  const uint32_t sequence_bits = (completion.acknowledgement - 1) ^ static_cast<uint32_t>(hash);
  const uint32_t profile_index = sequence_bits >> kSequenceTagBits;
  if (sequence_bits << (32 - kSequenceTagBits) != 0 || profile_index >= kProfileCount) return false;
  const bool has_echo = completion.options.has_timestamps && completion.options.timestamp_echo != 0;
  const uint32_t timestamp_bits =
      has_echo ? completion.options.timestamp_echo ^ static_cast<uint32_t>(hash >> 32) : 0;
  if (timestamp_bits << (32 - kTimestampTagBits) != 0) return false;

  // The holder of a cookie can alter its option bits, so every value is clamped to a safe range.
  const bool is_ipv4 = completion.flow.is_ipv4();
  const Profile& profile = kProfiles[profile_index];
  uint32_t mss = timestamp_bits >> kTimestampMssShift;
  if (mss < profile.mss_floor) mss = profile.mss_floor;
  if (mss < get_min_mss(is_ipv4)) mss = get_min_mss(is_ipv4);
  if (mss > server.get_mss(is_ipv4)) mss = server.get_mss(is_ipv4);
  handshake.server = server;
  handshake.client_mss = static_cast<uint16_t>(mss);
  handshake.client_window_scale = profile.window_scale;
  handshake.sack_permitted = profile.sack_permitted;
  handshake.has_timestamps = completion.options.has_timestamps;
  handshake.has_ecn = (timestamp_bits >> kTimestampTagBits & 1) != 0;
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
