// Freestanding: also compiled to BPF.
#pragma once

#include "cookie/cookie.hpp"

namespace syntick {

// For a valid completion with timestamps: the time since its SYN on the client's clock, too high by up to 63
// ms. The limits are for older cookies, and for the few clients whose ticks are not milliseconds
// (journal/first-rtt-sample.md).
SYNTICK_INLINE uint32_t estimate_rtt_ms(const Segment& completion, const Handshake& handshake) {
  constexpr uint32_t kMinRttMs = 100;
  constexpr uint32_t kMaxRttMs = 1000;
  constexpr uint32_t kPeriodMask = kSynTimestampMask | (kSynTimestampMask - 1);
  if (handshake.syn_timestamp == 0) return kMinRttMs;
  const uint32_t elapsed_ms =
      (completion.options.timestamp_value - (handshake.syn_timestamp & kSynTimestampMask)) & kPeriodMask;
  return get_min(get_max(elapsed_ms, kMinRttMs), kMaxRttMs);
}

// For a completion with timestamps whose echo is zero: a value from which the server's timestamps can
// continue, because it is not before the SYN-ACK's, which the client's PAWS check would reject. `key` has
// validated `completion`, with the result `handshake`.
//
// The top two bits of the SYN-ACK's timestamp depend on the hash and on the MSS, which was in one of two
// multiples of 512. Those give adjacent quarters of the timestamp space, and this is the last possible value
// in the later one. The MSS is even, so its lowest bit is the hash's, which leaves the server's clock 34
// minutes before it would wrap past the earliest possible value.
SYNTICK_INLINE uint32_t find_latest_timestamp(const SlotKey& key, const Segment& completion,
                                              const Handshake& handshake) {
  constexpr uint32_t kQuarterShift = 30;
  constexpr uint32_t kHashMask = 1U << kTimestampMssShift;
  const uint32_t hash = hash_flow(key.hash_key, completion.flow, completion.sequence - 1) >> 32;
  const uint32_t hash_bits = hash >> kQuarterShift;
  const uint32_t mss_bits = handshake.client_mss >> (kQuarterShift - kTimestampMssShift);
  const uint32_t first = hash_bits ^ mss_bits;
  const uint32_t second = hash_bits ^ (mss_bits + 1);
  const uint32_t low_bits = (hash | ~kHashMask) % (1U << kQuarterShift);
  return ((second - first) % 4 == 1 ? second : first) << kQuarterShift | low_bits;
}

}  // namespace syntick
