// Remembers the segments that were reset for lack of a valid cookie, whose key may still arrive. They are not
// in the replay set, where forged ACKs would evict the records of connections. Freestanding: also compiled to
// BPF.
#pragma once

#include "admission/replay_set.hpp"

namespace syntick {

inline constexpr uint32_t kResetBucketCount = 4096;

// Covers all of the cookie, so that an altered copy of a completion does not block the original.
SYNTICK_INLINE uint64_t compute_reset_fingerprint(const SipKey& hash_key, const Segment& segment) {
  const uint64_t echo = segment.options.has_timestamps ? segment.options.timestamp_echo : 0;
  return hash_flow(hash_key, segment.flow, segment.sequence) ^ (echo << 32 | segment.acknowledgement);
}

}  // namespace syntick
