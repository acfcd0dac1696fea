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
};

// A view of a set-associative table that was zero-filled at first. All state is in the buckets, so a shared
// mapping carries it across a restart, and CPUs may share it.
class ReplaySet {
 public:
  // `hash_key` is secret, so that clients cannot choose which entries they evict.
  SYNTICK_INLINE ReplaySet(ReplayBucket* buckets, uint32_t bucket_count, const SipKey& hash_key)
      : buckets_(buckets), bucket_count_(bucket_count), hash_key_(hash_key) {}

  SYNTICK_INLINE bool contains(const Segment& completion) const {
    return has_fingerprint(compute_fingerprint(completion));
  }

  // Returns false if the set already contained `completion`.
  SYNTICK_INLINE bool insert(const Segment& completion) {
    const uint64_t fingerprint = compute_fingerprint(completion);
    if (has_fingerprint(fingerprint)) return false;
    ReplayBucket& bucket = get_bucket(fingerprint);
    const uint64_t index = bound_index<ReplayBucket::kCapacity>(
        __sync_fetch_and_add(&bucket.insert_count, 1) % ReplayBucket::kCapacity);
    bucket.entries[index] = fingerprint;
    return true;
  }

 private:
  // The BPF verifier does not follow a remainder, and the compiler would remove a plain check.
  template <uint64_t kLimit>
  static SYNTICK_INLINE uint64_t bound_index(uint64_t index) {
    asm volatile("" : "+r"(index));
    return index < kLimit ? index : 0;
  }

  // The cookie's tag separates a new handshake that repeats a tuple and sequence number in another slot. Its
  // profile bits are left out, because whoever replays a completion can alter them.
  SYNTICK_INLINE uint64_t compute_fingerprint(const Segment& completion) const {
    const uint64_t tag = (completion.acknowledgement - 1) & ((1U << kSequenceTagBits) - 1);
    return hash_flow(hash_key_, completion.flow, completion.sequence) ^ tag;
  }

  SYNTICK_INLINE ReplayBucket& get_bucket(uint64_t fingerprint) const {
    return buckets_[(fingerprint >> 32) * bucket_count_ >> 32];
  }

  // Stops at the first unused entry, which spares a lightly used table most of its cache misses.
  SYNTICK_INLINE bool has_fingerprint(uint64_t fingerprint) const {
    for (const uint64_t entry : get_bucket(fingerprint).entries) {
      if (entry == fingerprint) return true;
      if (entry == 0) break;
    }
    return false;
  }

  ReplayBucket* buckets_;
  uint32_t bucket_count_;
  SipKey hash_key_;
};

}  // namespace syntick
