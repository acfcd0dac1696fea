#include "admission/search_budget.hpp"

#include <utility>

#include "base/mapped_memory.hpp"
#include "cookie/cookie.hpp"

namespace syntick {
namespace {

// An entry must outlast a client's backed-off retransmission timer. At 250,000 forged ACKs/s, 91% of the
// entries survive for 3 s.
constexpr size_t kFingerprintCount = 1 << 23;
constexpr uint32_t kFirstSegmentDivisor = 64;
// A burst is 40 ms of the budget, which bounds the time for which searches delay other packets.
constexpr uint32_t kBurstDivisor = 25;

}  // namespace

SearchBudget::SearchBudget(uint32_t max_hash_rate, const SipKey& hash_key)
    : hash_key_(hash_key),
      first_segment_bucket_(max_hash_rate / kFirstSegmentDivisor, max_hash_rate / kBurstDivisor),
      repeated_segment_bucket_(max_hash_rate - max_hash_rate / kFirstSegmentDivisor,
                               max_hash_rate / kBurstDivisor),
      fingerprints_(map_zeroed_array<uint16_t>(kFingerprintCount)) {}

void SearchBudget::prefetch(const Segment& segment) const {
  __builtin_prefetch(&find_fingerprint(hash_segment(segment)));
}

bool SearchBudget::charge_search(const Segment& segment, uint32_t hash_count, int64_t now_ms) {
  TokenBucket& bucket = record_segment(segment) ? repeated_segment_bucket_ : first_segment_bucket_;
  return bucket.take_tokens(now_ms, hash_count);
}

uint64_t SearchBudget::hash_segment(const Segment& segment) const {
  return hash_flow(hash_key_, segment.flow, segment.acknowledgement);
}

uint16_t& SearchBudget::find_fingerprint(uint64_t hash) const {
  return fingerprints_.get()[hash % kFingerprintCount];
}

bool SearchBudget::record_segment(const Segment& segment) {
  const uint64_t hash = hash_segment(segment);
  const auto fingerprint = static_cast<uint16_t>(hash >> 48);
  return std::exchange(find_fingerprint(hash), fingerprint) == fingerprint;
}

}  // namespace syntick
