#include "server/search_budget.hpp"

#include <utility>

#include "cookie/cookie.hpp"

namespace syntick {
namespace {

// At 250,000 forged ACKs/s, 68% of the entries survive the 200 ms until a first retransmission.
constexpr size_t kFingerprintCount = 1 << 17;
constexpr uint32_t kFirstSegmentDivisor = 64;
// Bounds the time for which searches can delay other packets.
constexpr uint32_t kBurstSize = 64;

TokenBucket make_bucket(uint32_t rate) { return {rate, rate == 0 ? 0 : kBurstSize}; }

}  // namespace

SearchBudget::SearchBudget(uint32_t max_search_rate, const SipKey& hash_key)
    : hash_key_(hash_key),
      first_segment_bucket_(make_bucket(max_search_rate / kFirstSegmentDivisor)),
      repeated_segment_bucket_(make_bucket(max_search_rate - max_search_rate / kFirstSegmentDivisor)),
      fingerprints_(kFingerprintCount) {}

bool SearchBudget::charge_search(const Segment& segment, int64_t now_ms) {
  return (record_segment(segment) ? repeated_segment_bucket_ : first_segment_bucket_).take_token(now_ms);
}

bool SearchBudget::record_segment(const Segment& segment) {
  const uint64_t hash = hash_flow(hash_key_, segment.flow, segment.acknowledgement);
  const auto fingerprint = static_cast<uint32_t>(hash >> 32);
  return std::exchange(fingerprints_[hash % kFingerprintCount], fingerprint) == fingerprint;
}

}  // namespace syntick
