#include "filter/limits/source_rates.hpp"

#include <array>

namespace syntick {

void SourceRates::initialize(double rate, const KeyedHash& hash) {
  hash_ = hash;
  interval_ns_ = static_cast<uint64_t>(kSecondNs / rate);
  // The half keeps the rounding to ticks from changing the size of a burst.
  max_allowed_debt_ =
      static_cast<uint64_t>((std::max(rate, kMinBurstSize) - 0.5) * kSecondNs / rate) >> kTickShift;
}

SYNTICK_INLINE uint64_t SourceRates::get_debt(uint64_t entry, uint64_t now) {
  const uint64_t debt = (entry - now) & kTickMask;
  return debt <= 2 * kMaxDebt ? debt : 0;  // the workers' times differ a little
}

// `entry` may be its source's hash instead.
SYNTICK_INLINE uint16_t SourceRates::get_summary_bits(uint64_t entry) {
  // A table, because a variable shift takes three operations without BMI2.
  static constexpr auto kBits = [] {
    std::array<uint16_t, 256> bits{};
    for (uint32_t byte = 0; byte < bits.size(); ++byte)
      bits[byte] = static_cast<uint16_t>(1U << (byte >> 4) | 1U << (byte & 15));
    return bits;
  }();
  return kBits[entry >> 56];
}

void SourceRates::count_completion(uint64_t source_key, const Segment& completion, int64_t slot,
                                   uint64_t now_ns) {
  const uint64_t source_hash = hash_secretly(hash_, source_key);
  __builtin_prefetch(&buckets_[source_hash % kBucketCount]);
  // The holder of a cookie can alter the bits above the tag. The tag covers the whole tuple.
  const uint64_t tag = (completion.acknowledgement - 1) % (1U << kSequenceTagBits);
  const uint64_t cookie_hash =
      hash_secretly(hash_, source_hash ^ completion.flow.source_port, tag << 32 | completion.sequence);
  if (!insert_cookie(cookie_hash, slot)) return;
  // Rounds at random, since a completion may cost less than a tick.
  const uint64_t cost = (interval_ns_ + cookie_hash % (1U << kTickShift)) >> kTickShift;
  add_debt(source_hash, static_cast<int64_t>(cost), now_ns >> kTickShift);
}

void SourceRates::refund_guesses(uint64_t source_key, uint32_t live_key_count, uint64_t now_ns) {
  // At this factor, chance exceeds the refunds by a burst of 8 once in 10^8 times.
  constexpr uint64_t kRefundFactor = 4;
  const uint64_t refund_ns =
      interval_ns_ * live_key_count * kRefundFactor / ((1U << kSequenceTagBits) / kRefundSampleSize);
  const uint64_t refund = (refund_ns + draw_number(now_ns, source_key) % (1U << kTickShift)) >> kTickShift;
  add_debt(hash_secretly(hash_, source_key), -static_cast<int64_t>(refund), now_ns >> kTickShift);
}

// Returns false if the cookie may be present.
bool SourceRates::insert_cookie(uint64_t cookie_hash, int64_t slot) {
  constexpr uint32_t kSlotBitCount = 8;
  const auto slot_byte = static_cast<uint8_t>(static_cast<uint64_t>(slot) / kMaxLiveSlots);
  uint64_t bits = 0;
  for (const uint32_t shift : {22, 36, 50})
    bits |= uint64_t{1} << (kSlotBitCount + ((cookie_hash >> shift & 0x3fff) * (64 - kSlotBitCount) >> 14));
  SharedWord<uint64_t>& word =
      cookies_[static_cast<uint64_t>(slot) % kMaxLiveSlots][cookie_hash % kCookieWordCount];
  while (true) {
    const uint64_t stored = word.load();
    const uint64_t current = static_cast<uint8_t>(stored) == slot_byte ? stored : slot_byte;
    if ((current & bits) == bits) return false;
    if (word.compare_and_swap(stored, current | bits)) return true;
  }
}

// A new source replaces the one with the least debt.
void SourceRates::add_debt(uint64_t source_hash, int64_t tick_count, uint64_t now) {
  Bucket& bucket = buckets_[source_hash % kBucketCount];
  uint64_t debt = 0;
  for (bool is_stored = false; !is_stored;) {
    SharedWord<uint64_t>* entry = bucket.entries;
    uint64_t stored = entry->load();
    for (SharedWord<uint64_t>& other : bucket.entries) {
      const uint64_t value = other.load();
      const bool is_own = (value ^ source_hash) <= kTickMask;
      if (!is_own && get_debt(value, now) >= get_debt(stored, now)) continue;
      entry = &other;
      stored = value;
      if (is_own) break;
    }
    const uint64_t old_debt = (stored ^ source_hash) <= kTickMask ? get_debt(stored, now) : 0;
    debt =
        static_cast<uint64_t>(std::clamp<int64_t>(static_cast<int64_t>(old_debt) + tick_count, 0, kMaxDebt));
    is_stored = debt == old_debt ||
                entry->compare_and_swap(stored, (source_hash & ~kTickMask) | ((now + debt) & kTickMask));
  }
  if (debt <= max_allowed_debt_) return;
  // All workers read these two for each batch, so they are written only if they must change.
  SharedWord<uint16_t>& summary = summaries_[source_hash % kBucketCount];
  const uint16_t bits = get_summary_bits(source_hash);
  for (uint16_t stored; (~(stored = summary.load()) & bits) != 0;)
    summary.compare_and_swap(stored, stored | bits);
  const uint64_t end = now + debt - max_allowed_debt_;
  for (uint64_t stored; (stored = limits_end_.load()) < end;)
    limits_end_.compare_and_swap(stored, end + (kSecondNs >> kTickShift));
}

// Also removes from the bucket's summary the sources that are well below their limit again.
SYNTICK_INLINE bool SourceRates::is_limited(uint64_t source_hash, uint64_t now) {
  const Bucket& bucket = buckets_[source_hash % kBucketCount];
  uint32_t matches = 0;
  SYNTICK_UNROLL
  for (uint32_t index = 0; index < kBucketSize; ++index)
    matches |= uint32_t{(bucket.entries[index].load() ^ source_hash) <= kTickMask} << index;
  if (matches != 0 && get_debt(bucket.entries[std::countr_zero(matches)].load(), now) > max_allowed_debt_)
    return true;
  SharedWord<uint16_t>& summary = summaries_[source_hash % kBucketCount];
  const uint16_t stored = summary.load();
  uint16_t needed = 0;
  for (const SharedWord<uint64_t>& entry : bucket.entries) {
    const uint64_t value = entry.load();
    needed |= get_summary_bits(value) & (0 - uint32_t{get_debt(value, now) > max_allowed_debt_ / 2});
  }
  if ((stored & ~needed) != 0) summary.compare_and_swap(stored, stored & needed);
  return false;
}

void SourceRates::prefetch_sources(SourceBatch& batch) const {
  const KeyedHash hash = hash_;
  uint64_t* hashes = batch.rate_hashes;
  for (const PacketView packet : batch.packets) {
    const uint64_t source_hash = *hashes++ = hash_secretly(hash, load_source_key(packet));
    __builtin_prefetch(&summaries_[source_hash % kBucketCount], 0, 2);
  }
}

PacketMask SourceRates::find_limited_sources(const SourceBatch& batch, uint64_t now_ns) {
  const uint64_t* hashes = batch.rate_hashes;
  const PacketMask candidates = PacketMask::test_packets(batch.get_size(), [&](uint32_t index) {
    return (get_summary_bits(hashes[index]) & ~summaries_[hashes[index] % kBucketCount].load()) == 0;
  });
  candidates.visit_packets(
      [&](uint32_t index) { __builtin_prefetch(&buckets_[hashes[index] % kBucketCount]); });
  PacketMask mask;
  candidates.visit_packets(
      [&](uint32_t index) { mask.add_packet(index, is_limited(hashes[index], now_ns >> kTickShift)); });
  return mask;
}

}  // namespace syntick
