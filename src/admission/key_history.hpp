// The storage of FormerKeys. Freestanding: it is in a BPF map, so that it outlives the process.
#pragma once

#include "cookie/keys.hpp"

namespace syntick {

struct FormerKey {
  SlotKey key;
  int64_t end_ms;
  bool is_revoked;
};

struct KeyHistory {
  // Above the longest hold, and a cookie's life with the default parameters.
  static constexpr int64_t kRetentionMs = 200'000;
  static constexpr uint32_t kCapacity = 256;  // above 200 s of the shortest slots, for two base keys

  LiveKeys live_keys;
  uint32_t former_key_count;
  FormerKey former_keys[kCapacity];  // oldest first
};

// Zero-filled at first. With two copies, a process that is killed in an update misses no revocation.
struct KeyHistories {
  uint64_t version;  // its lowest bit selects the current history; the process writes the other
  KeyHistory histories[2];
};

}  // namespace syntick
