// Freestanding: also compiled to BPF.
#pragma once

#include "cookie/cookie.hpp"

namespace syntick {

// For a completion with timestamps whose echo is zero: a value from which the server's timestamps can
// continue, because it is not before the SYN-ACK's, which the client's PAWS check would reject. `key` has
// validated `completion`, with the result `handshake`.
//
// The top two bits of the SYN-ACK's timestamp depend on the hash and on the MSS, which was in one of two
// multiples of 512. Those give adjacent quarters of the timestamp space, and this is the last possible value
// in the later one. Bits 5 to 14 are the hash's, which leaves the server's clock 32 s before it would wrap.
SYNTICK_INLINE uint32_t find_latest_timestamp(const SlotKey& key, const Segment& completion,
                                              const Handshake& handshake) {
  constexpr uint32_t kQuarterShift = 30;
  constexpr uint32_t kHashMask = (1U << kRefinementCopyShift) - 2 * kRefinementSack;
  const uint32_t hash = hash_flow(key.hash_key, completion.flow, completion.sequence - 1) >> 32;
  const uint32_t hash_bits = hash >> kQuarterShift;
  const uint32_t mss_bits = handshake.client_mss >> (kQuarterShift - kTimestampMssShift);
  const uint32_t first = hash_bits ^ mss_bits;
  const uint32_t second = hash_bits ^ (mss_bits + 1);
  const uint32_t low_bits = (hash | ~kHashMask) % (1U << kQuarterShift);
  return ((second - first) % 4 == 1 ? second : first) << kQuarterShift | low_bits;
}

}  // namespace syntick
