// The keys with which a BPF program works without its process. Freestanding: also compiled to BPF. Times are
// CLOCK_BOOTTIME in milliseconds, which no clock step moves.
#pragma once

#include "cookie/keys.hpp"

namespace syntick {

// The live keys from the end of the previous epoch. They change twice in a slot.
struct KeyEpoch {
  int64_t end_ms;
  LiveKeys keys;
};

// A slot key with which the program has issued cookies.
struct IssuedSlot {
  uint64_t fingerprint;  // of the base key
  int64_t slot;
  int64_t retention_end_ms;  // until then it validates, wherever the wall clock steps
};

// After the last epoch the program has no keys.
struct KeyLease {
  static constexpr uint32_t kMaxEpochCount = 4096;  // part of the released layout; a lease needs few
  static constexpr uint32_t kMaxIssuedSlotCount = 4;

  uint64_t epoch_count;
  int64_t issue_end_ms;  // for a server: a round trip before the end
  KeyEpoch epochs[kMaxEpochCount];

  // Only for the writer of the next lease, which may be another process.
  uint64_t issuer_fingerprint;
  IssuedSlot issued_slots[kMaxIssuedSlotCount];  // under earlier leases, newest first
};

// All zeros is a lease that has ended.
struct KeyLeases {
  uint64_t version;  // its lowest bit selects the current lease; the process writes the other
  KeyLease leases[2];
};

// One CPU's or receive queue's copy of the current epoch.
struct CachedEpoch {
  uint64_t lease_version;
  KeyEpoch epoch;

  SYNTICK_INLINE bool is_current(const KeyLeases& leases, int64_t now_ms) const {
    return now_ms < epoch.end_ms && lease_version == leases.version;
  }
};

}  // namespace syntick
