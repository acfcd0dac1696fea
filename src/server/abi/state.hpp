// The state of admission that the server's BPF programs share with its process. Freestanding.
#pragma once

#include "admission/held_segment.hpp"
#include "admission/key_history.hpp"
#include "admission/replay_set.hpp"
#include "lease/key_lease.hpp"
#include "responder/token_bucket.hpp"

namespace syntick::server {

inline constexpr char kStateMapName[] = "admission_state";
inline constexpr char kTablesMapName[] = "table_shards";
inline constexpr char kOverflowMapName[] = "overflow_shards";
inline constexpr char kKeyHistoriesMapName[] = "key_histories";

// Covers a cookie's 200 s at 10,000 connections/s, twice a server's share of a reconnect storm.
inline constexpr uint32_t kReplayBucketCount = 1 << 16;
inline constexpr uint32_t kUpcallQueueSize = 4 << 20;

// Outlives the process. Also mapped by `syntick server detach`.
struct SharedState {
  int64_t heartbeat_ms;       // when the process last read its queue
  int64_t drain_deadline_ms;  // until then, Linux answers every SYN
  uint64_t is_detached;
  SipKey hash_key;
  alignas(64) uint64_t accepted_count;
  alignas(64) TokenBucket unknown_segment_bucket;  // of all CPUs; a race only loosens the limit
  alignas(64) KeyLeases leases;
  alignas(64) uint32_t handshake_marks[1 << 16];  // of claim_removal(), direct-mapped
};

// Lets the submissions of one held completion validate until `end_ms`.
struct ExpiredKey {
  SlotKey key;
  int64_t end_ms;
};

// The value of a ShardedMap that outlives the process. SharedState::hash_key selects the entries.
struct AdmissionTables {
  ReplayBucket replay_buckets[kReplayBucketCount];
  HistoryEntry history[kHistorySize];
  HeldSegments held_segments;  // only the process uses them
};

}  // namespace syntick::server
