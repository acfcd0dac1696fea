// Freestanding: also compiled to BPF.
#pragma once

#include "cookie/cookie.hpp"

namespace syntick {

// For a completion with timestamps whose echo is zero: a value from which the server's timestamps can
// continue, because it is not before the SYN-ACK's, which the client's PAWS check would reject. `key` has
// validated `completion`, with the result `handshake`.
//
// The top two bits of the SYN-ACK's timestamp depend on the hash and on the MSS, which was in one of two
// multiples of 512. Those give adjacent quarters of the timestamp space, and this is the end of the later
// one.
SYNTICK_INLINE uint32_t find_latest_timestamp(const SlotKey& key, const Segment& completion,
                                              const Handshake& handshake) {
  constexpr uint32_t kQuarterShift = 30;
  const uint32_t hash_bits = hash_flow(key.hash_key, completion.flow, completion.sequence - 1) >> 62;
  const uint32_t mss_bits = handshake.client_mss >> (kQuarterShift - kTimestampMssShift);
  const uint32_t first = hash_bits ^ mss_bits;
  const uint32_t second = hash_bits ^ (mss_bits + 1);
  return ((second - first) % 4 == 1 ? second : first) << kQuarterShift | ((1U << kQuarterShift) - 1);
}

}  // namespace syntick
