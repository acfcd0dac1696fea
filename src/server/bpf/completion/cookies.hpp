// Validates the current packet's cookie.
#pragma once

#include "admission/initial_timestamp.hpp"
#include "server/bpf/packet/frames.hpp"
#include "server/bpf/packet/leased_keys.hpp"

namespace syntick::server {

SYNTICK_INLINE Segment get_public_segment(const Scratch& scratch) {
  Segment segment = scratch.segment;
  segment.flow = scratch.public_flow;
  return segment;
}

// Copies the headers. Malformed options count as absent.
SYNTICK_INLINE void load_options(__sk_buff* packet, const Context& context) {
  Scratch& scratch = *context.scratch;
  if (!copy_packet(packet, context, scratch.segment.payload_offset) || !parse_options(scratch)) {
    scratch.segment.options = {};
  }
}

// Sets the scratch's handshake.
SYNTICK_BPF_FUNCTION int has_valid_cookie() {
  Scratch& scratch = get_singleton(scratch_map);
  return validate_completion(scratch.epoch.keys, get_public_segment(scratch), scratch.handshake);
}

// For the copied headers. Linux checks its own cookies only for two minutes after it last issued one.
SYNTICK_INLINE bool has_linux_cookie(Scratch& scratch, bpf_sock* listener) {
  return call_helper<BPF_FUNC_tcp_check_syncookie>(listener, scratch.bytes, kIpv6HeaderSize,
                                                   get_tcp_header(scratch), kTcpHeaderSize) == 0;
}

// By replay fingerprint. The process writes an entry just before it submits that completion.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_LRU_HASH, uint64_t, ExpiredKey, 1 << 14> expired_keys{};

// As has_valid_cookie(), for a held completion whose key has expired since its arrival.
SYNTICK_BPF_FUNCTION int had_valid_cookie() {
  const Context context;
  Scratch& scratch = *context.scratch;
  const ExpiredKey* entry =
      find_value(expired_keys, compute_replay_fingerprint(context.state->hash_key, scratch.segment));
  if (entry == nullptr || scratch.now_ms >= entry->end_ms ||
      !decode_cookie(hash_flow(entry->key.hash_key, scratch.public_flow, scratch.segment.sequence - 1),
                     entry->key.server, get_public_segment(scratch), scratch.handshake)) {
    return false;
  }
  scratch.handshake.live_key_index = kMaxLiveKeys;
  return true;
}

// A client that has repeated its SYN without ECN may have seen a later timestamp, with the other ECN bit.
// This moves the scratch's echo past that, so far that Linux takes no RTT sample from either old value.
// Returns whether it did (journal/bugs/first-timestamp-and-rtt.md).
SYNTICK_INLINE bool advance_ecn_echo(Scratch& scratch) {
  constexpr uint32_t kEcnBit = 1U << kTimestampTagBits;
  uint32_t& echo = scratch.segment.options.timestamp_echo;
  if (!scratch.handshake.has_ecn || (echo & kEcnBit) != 0) return false;
  echo += 4 * kEcnBit;
  return true;
}

// The value from which the server's timestamps continue. Linux takes the echo's age for the first RTT sample,
// and BBR for the path's minimum RTT.
SYNTICK_BPF_FUNCTION uint32_t find_initial_timestamp() {
  const Scratch& scratch = get_singleton(scratch_map);
  const uint32_t echo = scratch.segment.options.timestamp_echo;
  const uint64_t key_index = make_opaque<uint64_t>(scratch.handshake.live_key_index);
  if (scratch.measured_rtt_ms != 0) return echo + scratch.measured_rtt_ms;
  if (echo != 0 || !scratch.handshake.has_timestamps || key_index >= kMaxLiveKeys)
    return echo + estimate_rtt_ms(scratch.segment, scratch.handshake);
  return find_latest_timestamp(scratch.epoch.keys.keys[key_index], get_public_segment(scratch),
                               scratch.handshake);
}

}  // namespace syntick::server
