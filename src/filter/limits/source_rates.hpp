// Limits each source's completed handshakes, in fixed memory (journal/source-connection-rate.md).
#pragma once

#include "filter/limits/secret_hash.hpp"
#include "filter/limits/source_batch.hpp"
#include "responder/token_bucket.hpp"

namespace syntick {

// Plain data of 129 MiB that starts as zeros, and that all workers share. A source's debt is the time in
// which its rate pays for its completions. A race, an eviction or a saturated table only ever lowers a debt.
class SourceRates {
 public:
  static constexpr double kMinRate = 0.001;
  static constexpr double kMaxRate = 100'000;
  // The burst is one second at the rate, but a browser alone opens six connections at once.
  static constexpr double kMinBurstSize = 8;
  // Cookies that were collected first are paid for afterwards, up to this time. The address may have a new
  // owner by then.
  static constexpr uint64_t kMaxDebtNs = 86'400 * kSecondNs;
  // The mean number of packets for each call of refund_guesses().
  static constexpr uint32_t kRefundSampleSize = 1 << 16;

  // Call once, first. `rate` is per second, and `hash` is random.
  void initialize(double rate, const KeyedHash& hash);

  // `completion` has a valid cookie of `slot`. Counts it unless that cookie has been counted: its
  // retransmissions, its replays and the connection's first data all validate too.
  void count_completion(uint64_t source_key, const Segment& completion, int64_t slot, uint64_t now_ns);

  // A flood of ACKs that are forged with one player's address guesses a cookie up to a few times per second.
  // Called for the source of a sampled segment, this refunds several times what its guesses can have cost.
  void refund_guesses(uint64_t source_key, uint32_t live_key_count, uint64_t now_ns);

  // Unpredictable, and different for each pair of arguments.
  uint64_t draw_number(uint64_t now_ns, uint64_t counter) const {
    return hash_secretly(hash_, now_ns, counter);
  }

  // If false, find_limited_sources() finds none.
  bool may_limit_sources(uint64_t now_ns) const { return now_ns >> kTickShift < limits_end_.load(); }
  void prefetch_sources(SourceBatch& batch) const;
  // Call after that. Returns the packets whose source has exceeded its rate.
  PacketMask find_limited_sources(const SourceBatch& batch, uint64_t now_ns);

 private:
  static constexpr uint32_t kBucketCount = 1 << 19;
  static constexpr uint32_t kBucketSize = 8;
  static constexpr uint32_t kTickShift = 20;  // a tick has 1.05 ms
  // An entry has the top 28 bits of its source's hash, and the tick at which the debt is paid, which wraps
  // after 2 years.
  static constexpr uint64_t kTickMask = (uint64_t{1} << 36) - 1;
  static constexpr uint64_t kMaxDebt = kMaxDebtNs >> kTickShift;
  static constexpr uint32_t kCookieWordCount = 1 << 22;

  struct alignas(64) Bucket {
    SharedWord<uint64_t> entries[kBucketSize];
  };

  static uint64_t get_debt(uint64_t entry, uint64_t now);
  static uint16_t get_summary_bits(uint64_t entry);
  bool insert_cookie(uint64_t cookie_hash, int64_t slot);
  void add_debt(uint64_t source_hash, int64_t tick_count, uint64_t now);
  bool is_limited(uint64_t source_hash, uint64_t now);

  KeyedHash hash_;
  uint64_t interval_ns_;  // what one completion costs
  uint64_t max_allowed_debt_;
  alignas(64) SharedWord<uint64_t> limits_end_;  // no source is limited from this tick on
  // A Bloom filter of each bucket's limited sources. Unlike the buckets, they stay in the CPU's cache.
  alignas(64) SharedWord<uint16_t> summaries_[kBucketCount];
  Bucket buckets_[kBucketCount];
  // A Bloom filter of the counted cookies of each live slot, so that none is forgotten while it is valid. The
  // low byte of a word names its slot.
  SharedWord<uint64_t> cookies_[kMaxLiveSlots][kCookieWordCount];
};

}  // namespace syntick
