// Remembers the completions that have opened a connection, in fixed memory. Freestanding: also compiled to
// BPF.
#pragma once

#include "cookie/cookie.hpp"

namespace syntick {

// A ring of fingerprints. Large buckets fill evenly, so hardly any entry is evicted until the table is half
// full.
struct ReplayBucket {
  static constexpr uint64_t kCapacity = 63;

  uint64_t insert_count;
  uint64_t entries[kCapacity];

  // Stops at the first unused entry, which spares a lightly used table most of its cache misses.
  SYNTICK_INLINE bool contains(uint64_t fingerprint) const {
    for (const uint64_t entry : entries) {
      if (entry == fingerprint) return true;
      if (entry == 0) break;
    }
    return false;
  }

  // Returns false if the bucket already contained `fingerprint`.
  SYNTICK_INLINE bool insert(uint64_t fingerprint) {
    if (contains(fingerprint)) return false;
    uint64_t index = __sync_fetch_and_add(&insert_count, 1) % kCapacity;
    // The BPF verifier does not follow a remainder, and the compiler would remove a plain check.
    asm volatile("" : "+r"(index));
    entries[index < kCapacity ? index : 0] = fingerprint;
    return true;
  }
};

// `hash_key` is secret, so that clients cannot choose which entries they evict. The cookie's tag separates a
// new handshake that repeats a tuple and sequence number in another slot. Its profile bits are left out,
// because whoever replays a completion can alter them.
SYNTICK_INLINE uint64_t compute_replay_fingerprint(const SipKey& hash_key, const Segment& completion) {
  const uint64_t tag = (completion.acknowledgement - 1) & ((1U << kSequenceTagBits) - 1);
  return hash_flow(hash_key, completion.flow, completion.sequence) ^ tag;
}

// What the set knows about a completion. Each is stored under its own offset from the cookie.
enum Record : uint32_t {
  kOpened,     // or refused for good
  kAttempted,  // it was given to TCP, with an unknown result
  kReleased,   // Linux or the firewall has answered its client, so it need not be held
};

SYNTICK_INLINE uint64_t compute_record_fingerprint(const SipKey& hash_key, const Segment& completion,
                                                   uint32_t record) {
  return compute_replay_fingerprint(
      hash_key, {completion.flow, completion.sequence, completion.acknowledgement + record});
}

SYNTICK_INLINE uint32_t get_replay_bucket_index(uint64_t fingerprint, uint32_t bucket_count) {
  return (fingerprint >> 32) * bucket_count >> 32;
}

// A view of a set-associative table that was zero-filled at first. All state is in the buckets, so a shared
// mapping carries it across a restart, and CPUs may share it.
class ReplaySet {
 public:
  ReplaySet(ReplayBucket* buckets, uint32_t bucket_count, const SipKey& hash_key)
      : buckets_(buckets), bucket_count_(bucket_count), hash_key_(hash_key) {}

  bool contains(const Segment& completion, Record record = kOpened) const {
    const uint64_t fingerprint = compute_record_fingerprint(hash_key_, completion, record);
    return buckets_[get_replay_bucket_index(fingerprint, bucket_count_)].contains(fingerprint);
  }

  // Returns false if the set already contained `completion`.
  bool insert(const Segment& completion, Record record = kOpened) {
    const uint64_t fingerprint = compute_record_fingerprint(hash_key_, completion, record);
    return buckets_[get_replay_bucket_index(fingerprint, bucket_count_)].insert(fingerprint);
  }

 private:
  ReplayBucket* buckets_;
  uint32_t bucket_count_;
  SipKey hash_key_;
};

}  // namespace syntick
