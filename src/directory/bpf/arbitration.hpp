// Decides which server opens a handshake whose completion has reached several (docs/forwarding.md). Every
// server asks the cookie's arbiter, which grants the handshake to the first that asks. No process takes part.
#pragma once

#include "directory/bpf/maps.hpp"

namespace syntick::directory {

// After this a completion waits for no peer. With the process's repeats, that keeps its wait under 1 s.
inline constexpr int64_t kCompletionTimeoutMs = 500;

SYNTICK_INLINE Owner get_arbiter(const DirectoryState& state, uint32_t acknowledgement) {
  return state.arbiters[bpf::make_opaque(acknowledgement * 0x9e37'79b1 >> 16) % kArbiterSlotCount] %
         kOwnerCount;
}

// False while the arbiter leaves queries unanswered. It is tried again from time to time.
SYNTICK_INLINE bool start_query(PeerRoute& arbiter, int64_t now_ms) {
  constexpr int64_t kRetryIntervalMs = 10'000;
  if (arbiter.is_silent || arbiter.interface_index == 0) return false;
  if (arbiter.query_time_ms == 0 || now_ms - arbiter.query_time_ms >= kRetryIntervalMs)
    arbiter.query_time_ms = now_ms;
  return now_ms - arbiter.query_time_ms < kCompletionTimeoutMs;
}

// Returns the first server that has asked about the handshake. The bucket depends on the flow alone, so that
// the holder of a captured tag cannot evict the rest of the table.
SYNTICK_BPF_FUNCTION uint32_t grant_handshake(uint64_t fingerprint, uint32_t acknowledgement, Owner asker) {
  constexpr uint32_t kMaxAttemptCount = 4;
  constexpr uint32_t kTick = kOwnerCount;  // an entry is the tag, then a time in 16 ms, then the Owner
  Bucket* bucket = find_value(dir_grants, fingerprint % kGrantBucketCount);
  if (bucket == nullptr) return kNoOwner;
  const uint64_t tag = fingerprint >> 32 ^ acknowledgement;
  const uint32_t time = get_time_ms() / 16 * kTick;
  for (uint32_t count = 0; count < kMaxAttemptCount; ++count) {
    Entry* oldest_slot = bucket->entries;
    Entry oldest_entry = 0;
    uint64_t max_age = 0;
    SYNTICK_UNROLL
    for (Entry& slot : bucket->entries) {
      const Entry entry = *static_cast<volatile Entry*>(&slot);
      if (entry >> 32 == tag) return get_owner(entry);
      // Another CPU may have read a later time.
      const uint32_t age = entry == 0 ? UINT32_MAX : time + 64 * kTick - static_cast<uint32_t>(entry);
      if (age < max_age) continue;
      max_age = age;
      oldest_slot = &slot;
      oldest_entry = entry;
    }
    // Concurrent insertions choose the same slot, so all but one look again.
    if (__sync_bool_compare_and_swap(oldest_slot, oldest_entry, tag << 32 | time | asker)) return asker;
  }
  return kNoOwner;
}

// Finds the record of a valid completion, or replaces another's.
SYNTICK_INLINE Completion* record_completion(uint64_t fingerprint, uint32_t acknowledgement) {
  Completion* completion = find_completion(fingerprint);
  if (completion != nullptr &&
      (completion->fingerprint != fingerprint || completion->acknowledgement != acknowledgement)) {
    *completion = {.time_ms = get_time_ms(), .acknowledgement = acknowledgement};
    bpf::discard_loaded_values();
    completion->fingerprint = fingerprint;
  }
  return completion;
}

}  // namespace syntick::directory
