// What all CPUs remember about completions and unknown segments.
#pragma once

#include "bpf/sharded_map.hpp"
#include "server/bpf/packet/context.hpp"

namespace syntick::server {

SYNTICK_BPF_MAP bpf::ShardedMap<AdmissionTables> table_shards{};
SYNTICK_BPF_PERSISTENT(table_shards);

SYNTICK_INLINE ReplayBucket* find_replay_bucket(uint64_t fingerprint) {
  return bpf::find_element<ReplayBucket, __builtin_offsetof(AdmissionTables, replay_buckets)>(
      table_shards, get_replay_bucket_index(fingerprint, kReplayBucketCount));
}

// False if it was recorded already.
SYNTICK_BPF_FUNCTION int record_completion(uint32_t record) {
  const Context context;
  const uint64_t fingerprint =
      compute_record_fingerprint(context.state->hash_key, context.scratch->segment, record);
  ReplayBucket* bucket = find_replay_bucket(fingerprint);
  return bucket != nullptr && bucket->insert(fingerprint);
}

SYNTICK_BPF_FUNCTION int is_recorded_completion(uint32_t record) {
  const Context context;
  const uint64_t fingerprint =
      compute_record_fingerprint(context.state->hash_key, context.scratch->segment, record);
  const ReplayBucket* bucket = find_replay_bucket(fingerprint);
  return bucket != nullptr && bucket->contains(fingerprint);
}

// For a completion that is settled without a record of kOpened. The process would submit it again.
SYNTICK_INLINE void release_completion(const Scratch& scratch) {
  if (!is_first_admission(scratch.stage) && !scratch.is_self_test) record_completion(kReleased);
}

// record_transmission() for the current packet.
SYNTICK_INLINE RetransmissionRecord update_history(const Context& context, bool records_repeat) {
  const Scratch& scratch = *context.scratch;
  const uint64_t hash = hash_transmission(context.state->hash_key, scratch.segment);
  auto* entry = bpf::find_element<HistoryEntry, __builtin_offsetof(AdmissionTables, history)>(
      table_shards, hash % kHistorySize);
  if (entry == nullptr) return {};
  return update_history_entry(*entry, hash, scratch.segment, scratch.now_ms, records_repeat);
}

}  // namespace syntick::server
