#include "server/search_budget.hpp"

#include <utility>

#include "cookie/cookie.hpp"

namespace syntick {
namespace {

// At 250,000 forged ACKs/s, 91% of the entries survive the 200 ms until a first retransmission.
constexpr size_t kFingerprintCount = 1 << 19;
constexpr uint32_t kFirstSegmentDivisor = 64;
// A burst is 40 ms of the budget, which bounds the time for which searches delay other packets.
constexpr uint32_t kBurstDivisor = 25;

}  // namespace

SearchBudget::SearchBudget(uint32_t max_hash_rate, const SipKey& hash_key)
    : hash_key_(hash_key),
      first_segment_bucket_(max_hash_rate / kFirstSegmentDivisor, max_hash_rate / kBurstDivisor),
      repeated_segment_bucket_(max_hash_rate - max_hash_rate / kFirstSegmentDivisor,
                               max_hash_rate / kBurstDivisor),
      fingerprints_(kFingerprintCount) {}

void SearchBudget::prefetch(const Segment& segment) const {
  __builtin_prefetch(&fingerprints_[hash_segment(segment) % kFingerprintCount]);
}

bool SearchBudget::charge_search(const Segment& segment, uint32_t hash_count, int64_t now_ms) {
  TokenBucket& bucket = record_segment(segment) ? repeated_segment_bucket_ : first_segment_bucket_;
  return bucket.take_tokens(now_ms, hash_count);
}

uint64_t SearchBudget::hash_segment(const Segment& segment) const {
  return hash_flow(hash_key_, segment.flow, segment.acknowledgement);
}

bool SearchBudget::record_segment(const Segment& segment) {
  const uint64_t hash = hash_segment(segment);
  const auto fingerprint = static_cast<uint16_t>(hash >> 48);
  return std::exchange(fingerprints_[hash % kFingerprintCount], fingerprint) == fingerprint;
}

}  // namespace syntick
