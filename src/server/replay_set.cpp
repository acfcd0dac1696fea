#include "server/replay_set.hpp"

#include <algorithm>
#include <atomic>

#include "cookie/cookie.hpp"

namespace syntick {
namespace {

uint64_t load_entry(uint64_t& entry) { return std::atomic_ref(entry).load(std::memory_order_relaxed); }

}  // namespace

ReplaySet::ReplaySet(std::span<uint64_t> storage, const SipKey& hash_key)
    : storage_(storage), hash_key_(hash_key) {}

bool ReplaySet::contains(const Segment& completion) const {
  const uint64_t fingerprint = compute_fingerprint(completion);
  return std::ranges::any_of(get_bucket(fingerprint),
                             [&](uint64_t& entry) { return load_entry(entry) == fingerprint; });
}

void ReplaySet::insert(const Segment& completion) {
  // Newest first. The exchanges lose no entry but the oldest when two threads insert into one bucket.
  uint64_t moved_entry = compute_fingerprint(completion);
  for (uint64_t& entry : get_bucket(moved_entry)) {
    moved_entry = std::atomic_ref(entry).exchange(moved_entry, std::memory_order_relaxed);
    if (moved_entry == 0) break;
  }
}

// The cookie's tag separates a new handshake that repeats a tuple and sequence number in another slot. Its
// profile bits are left out, because whoever replays a completion can alter them.
uint64_t ReplaySet::compute_fingerprint(const Segment& completion) const {
  const uint64_t tag = (completion.acknowledgement - 1) & ((1U << kSequenceTagBits) - 1);
  return (hash_flow(hash_key_, completion.flow, completion.sequence) ^ tag << 1) | 1;  // 0 is an empty entry
}

std::span<uint64_t> ReplaySet::get_bucket(uint64_t fingerprint) const {
  const size_t bucket_index = (fingerprint >> 32) * (storage_.size() / kBucketSize) >> 32;
  return storage_.subspan(bucket_index * kBucketSize, kBucketSize);
}

}  // namespace syntick
