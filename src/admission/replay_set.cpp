#include "admission/replay_set.hpp"

#include <algorithm>
#include <atomic>

#include "cookie/cookie.hpp"

namespace syntick {
namespace {

uint64_t load_word(uint64_t& word) { return std::atomic_ref(word).load(std::memory_order_relaxed); }

}  // namespace

ReplaySet::ReplaySet(std::span<uint64_t> storage, const SipKey& hash_key)
    : storage_(storage), hash_key_(hash_key) {}

bool ReplaySet::contains(const Segment& completion) const {
  const uint64_t fingerprint = compute_fingerprint(completion);
  const Bucket bucket = get_bucket(fingerprint);
  const auto entries = bucket.entries.first(std::min(load_word(bucket.insert_count), kBucketCapacity));
  return std::ranges::find(entries, fingerprint, load_word) != entries.end();
}

void ReplaySet::insert(const Segment& completion) {
  const uint64_t fingerprint = compute_fingerprint(completion);
  const Bucket bucket = get_bucket(fingerprint);
  const uint64_t index =
      std::atomic_ref(bucket.insert_count).fetch_add(1, std::memory_order_relaxed) % kBucketCapacity;
  std::atomic_ref(bucket.entries[index]).store(fingerprint, std::memory_order_relaxed);
}

// The cookie's tag separates a new handshake that repeats a tuple and sequence number in another slot. Its
// profile bits are left out, because whoever replays a completion can alter them.
uint64_t ReplaySet::compute_fingerprint(const Segment& completion) const {
  const uint64_t tag = (completion.acknowledgement - 1) & ((1U << kSequenceTagBits) - 1);
  return hash_flow(hash_key_, completion.flow, completion.sequence) ^ tag;
}

ReplaySet::Bucket ReplaySet::get_bucket(uint64_t fingerprint) const {
  const size_t bucket_index = (fingerprint >> 32) * (storage_.size() / kBucketSize) >> 32;
  const std::span<uint64_t> words = storage_.subspan(bucket_index * kBucketSize, kBucketSize);
  return {words.front(), words.subspan(1)};
}

}  // namespace syntick
