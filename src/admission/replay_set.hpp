// Remembers the completions that have opened a connection, in fixed memory.
#pragma once

#include <cstdint>
#include <span>

#include "cookie/siphash.hpp"
#include "packet/segment.hpp"

namespace syntick {

// A set-associative table of 64-bit fingerprints; a full bucket evicts its oldest. All state is in the
// caller's storage, so a shared file mapping carries it across a restart, and threads may share it.
class ReplaySet {
 public:
  // In words. Large buckets fill evenly, so hardly any entry is evicted until the table is half full.
  static constexpr size_t kBucketSize = 64;
  static constexpr uint64_t kBucketCapacity = kBucketSize - 1;

  // `storage` is zero-filled or was used with the same `hash_key`. Its size is a multiple of kBucketSize.
  // `hash_key` is secret, so that clients cannot choose which entries they evict.
  ReplaySet(std::span<uint64_t> storage, const SipKey& hash_key);

  bool contains(const Segment& completion) const;
  void insert(const Segment& completion);

 private:
  struct Bucket {
    uint64_t& insert_count;
    std::span<uint64_t> entries;  // a ring
  };

  uint64_t compute_fingerprint(const Segment& completion) const;
  Bucket get_bucket(uint64_t fingerprint) const;

  std::span<uint64_t> storage_;
  SipKey hash_key_;
};

}  // namespace syntick
