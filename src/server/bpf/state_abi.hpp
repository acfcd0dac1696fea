// The state of admission that the server's BPF programs share with its process. Freestanding.
#pragma once

#include "admission/deferral.hpp"
#include "admission/replay_set.hpp"

namespace syntick::server {

// SharedState and the queue of Upcalls outlive the process: rename the map when either layout changes.
inline constexpr char kStateMapName[] = "state_v4";

// Covers a cookie's 200 s at 10,000 connections/s, twice a server's share of a reconnect storm.
inline constexpr uint32_t kReplayBucketCount = 1 << 16;
inline constexpr uint32_t kUpcallQueueSize = 4 << 20;

// The live keys from the end of the previous epoch. They change twice in a slot.
struct KeyEpoch {
  int64_t end_ms;
  LiveKeys keys;
};

// What the program needs to do without its process. After the last epoch the host is stock Linux.
struct KeyLease {
  static constexpr uint32_t kMaxEpochCount = 4096;  // 16 minutes of the shortest slots

  uint64_t epoch_count;
  int64_t issue_end_ms;  // earlier than the last epoch's end, after which Linux resets a cookie in flight
  KeyEpoch epochs[kMaxEpochCount];
};

// Also mapped by `syntick server detach`.
struct SharedState {
  uint64_t lease_version;     // its lowest bit selects the current lease; the process writes the other
  int64_t heartbeat_ms;       // when the process last read its queue
  int64_t drain_deadline_ms;  // until then, Linux answers every SYN
  uint64_t is_detached;
  SipKey hash_key;
  alignas(64) uint64_t accepted_count;
  alignas(64) KeyLease leases[2];
  alignas(64) ReplayBucket replay_buckets[kReplayBucketCount];
  uint32_t handshake_marks[1 << 16];  // fingerprints, direct-mapped
  HistoryEntry history[kHistorySize];
};

struct Upcall {
  Deferral deferral;
  int64_t time_ms;
};

}  // namespace syntick::server
