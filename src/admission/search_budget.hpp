// Decides which connectionless segments are worth a dead-session search.
#pragma once

#include <memory>

#include "admission/token_bucket.hpp"
#include "cookie/siphash.hpp"
#include "packet/segment.hpp"

namespace syntick {

// A real client retransmits with the same tuple and acknowledgement number, and randomly forged ACKs do not.
// Most of the budget is therefore reserved for segments that were seen before, so that an ACK flood neither
// consumes it nor keeps dead sessions from being reset (journal/dead-session-search.md).
class SearchBudget {
 public:
  SearchBudget(uint32_t max_hash_rate, const SipKey& hash_key);

  void prefetch(const Segment& segment) const;
  // Charges one search, whatever its result will be. Returns false if the budget is exhausted.
  bool charge_search(const Segment& segment, uint32_t hash_count, int64_t now_ms);

 private:
  uint64_t hash_segment(const Segment& segment) const;
  uint16_t& find_fingerprint(uint64_t hash) const;
  // Records the segment and returns whether it was recorded already.
  bool record_segment(const Segment& segment);

  SipKey hash_key_;
  TokenBucket first_segment_bucket_;
  TokenBucket repeated_segment_bucket_;
  std::shared_ptr<uint16_t[]> fingerprints_;  // direct-mapped
};

}  // namespace syntick
