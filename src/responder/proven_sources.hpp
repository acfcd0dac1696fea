// Remembers the sources that have completed a handshake, in fixed memory (journal/proven-sources.md).
// Freestanding: also compiled to BPF.
#pragma once

#include "bpf/shared_word.hpp"
#include "cookie/cookie.hpp"
#include "responder/keyed_hash.hpp"

namespace syntick {

// In order of priority.
enum class SourceClass : uint8_t {
  kProven,  // has completed a handshake, and sends few SYNs
  kKnown,   // the same with many SYNs, like a carrier's NAT; or in a prefix that the operator has listed
  kUnproven,
};
inline constexpr uint32_t kSourceClassCount = 3;

// A source is an IPv4 address or an IPv6 /48. All zeros is the empty table. A race between CPUs can lose an
// entry or a count, which costs one source its priority until its next completion.
struct alignas(4096) ProvenSources {
  static constexpr uint32_t kBucketCount = 1 << 20;
  static constexpr uint32_t kShardCount = 32;
  static constexpr uint32_t kShardSize = kBucketCount / kShardCount;
  static constexpr uint32_t kBucketSize = 16;
  static constexpr uint32_t kNetworkBitCount = 24;
  // In each period of 134 ms, a source's first SYN is kProven, and those up to kMaxKnownCount are kKnown. A
  // longer period would allow a burst that empties the token bucket. Completions add nothing to the count, so
  // a replay gains nothing.
  static constexpr uint32_t kPeriodNsShift = 27;
  static constexpr uint32_t kMaxKnownCount = 511;

  // An entry is a fingerprint, the low bits of a period, and that period's SYN count.
  static constexpr uint32_t kFingerprintShift = 14;
  static constexpr uint32_t kPeriodMask = (1 << kFingerprintShift) - 1 - kMaxKnownCount;

  struct alignas(64) Bucket {
    SharedWord<uint32_t> entries[kBucketSize];  // the latest completion first
  };

  struct Shard {
    Bucket buckets[kShardSize];
  };

  KeyedHash hash;
  SharedWord<uint32_t> has_networks;
  SharedWord<uint64_t> networks[(2 << kNetworkBitCount) / 64];  // one bit for each get_network_index()
  // A Bloom filter of each bucket. Unlike the buckets, they stay in the CPU's cache and TLB.
  SharedWord<uint16_t> summaries[kBucketCount];
#ifdef __bpf__
  // The program defines it, because each shard is a map of its own there.
  static SYNTICK_INLINE Shard* find_shard(uint32_t index);
#else
  alignas(4096) Shard shards[kShardCount];

  Shard* find_shard(uint32_t index) { return &shards[index]; }
#endif

  // The address's first 6 bytes, or an IPv4 address followed by ones.
  static SYNTICK_INLINE uint64_t get_source_key(const Address& source) {
    return source.is_ipv4() ? join_words(source.words[3], ~0U)
                            : join_words(source.words[0], source.words[1] & to_wire(0xffff0000));
  }
  // Its low half selects the bucket and the summary's bits.
  SYNTICK_INLINE uint64_t hash_source(const Address& source) const {
    const uint64_t key = get_source_key(source);
    const auto low_key = static_cast<uint32_t>(key), high_key = static_cast<uint32_t>(key >> 32);
    return join_words(hash.hash_words(low_key, high_key), hash.hash_words<32>(low_key, high_key));
  }

  SYNTICK_INLINE SharedWord<uint16_t>& get_summary(uint64_t source_hash) {
    return summaries[source_hash % kBucketCount];
  }
  // With 4 M sources in the table, false for 5 of 6 others.
  SYNTICK_INLINE bool may_have_source(uint64_t source_hash) {
    return (get_summary_bits(static_cast<uint32_t>(source_hash)) & ~get_summary(source_hash).load()) == 0;
  }
  // Never null, but the BPF verifier requires a check.
  SYNTICK_INLINE Bucket* find_bucket(uint64_t source_hash) {
    Shard* shard = find_shard(source_hash % kBucketCount / kShardSize);
    return shard == nullptr ? nullptr : &shard->buckets[source_hash % kShardSize];
  }

  // Of an IPv4 /24 or an IPv6 /32.
  template <class Word>
  SYNTICK_INLINE Word get_network_index(Word low_key, Word high_key) const {
    const Word ipv6_index =
        hash.hash_words(low_key, Word{}) >> (32 - kNetworkBitCount) | 1U << kNetworkBitCount;
    return high_key == ~0U ? low_key & to_wire(0xffffff00) : ipv6_index;
  }
  SYNTICK_INLINE uint32_t get_network_index(uint64_t source_key) const {
    return get_network_index(static_cast<uint32_t>(source_key), static_cast<uint32_t>(source_key >> 32));
  }

  // Returns true if the source was present. A full bucket evicts the one with the oldest completion.
  SYNTICK_INLINE bool insert_source(uint64_t source_hash) {
    Bucket* bucket = find_bucket(source_hash);
    if (bucket == nullptr) return false;
    const uint32_t found_index = find_entry(*bucket, source_hash);
    if (found_index == 0 && may_have_source(source_hash)) return true;
    const uint32_t entry = found_index < kBucketSize ? bucket->entries[found_index].load()
                                                     : get_fingerprint(source_hash) << kFingerprintShift;
    SYNTICK_UNROLL
    for (uint32_t index = kBucketSize - 1; index != 0; --index) {
      if (index <= found_index) bucket->entries[index].store(bucket->entries[index - 1].load());
    }
    bucket->entries[0].store(entry);
    uint32_t summary = 0;
    SYNTICK_UNROLL
    for (const SharedWord<uint32_t>& other : bucket->entries) {
      const uint32_t bits = other.load();
      summary |=
          get_summary_bits(bits) * ((0 - (bits >> kFingerprintShift)) >> 31);  // none for an unused entry
    }
    get_summary(source_hash).store(static_cast<uint16_t>(summary));
    return found_index < kBucketSize;
  }

  // Only one thread may call these two.
  SYNTICK_INLINE void clear_networks() {
    if (has_networks.load() == 0) return;
    has_networks.store(0);
    for (SharedWord<uint64_t>& word : networks) word.store(0);
  }
  SYNTICK_INLINE void insert_network(const Address& source) {
    const uint32_t index = get_network_index(get_source_key(source));
    networks[index / 64].store(networks[index / 64].load() | uint64_t{1} << index % 64);
    has_networks.store(1);
  }

  // Counts one SYN of a source.
  SYNTICK_INLINE SourceClass classify_syn(uint64_t source_key, uint64_t source_hash, uint64_t now_ns) {
    Bucket* bucket = may_have_source(source_hash) ? find_bucket(source_hash) : nullptr;
    const uint32_t index = bucket == nullptr ? kBucketSize : find_entry(*bucket, source_hash);
    if (index >= kBucketSize) return has_network(source_key) ? SourceClass::kKnown : SourceClass::kUnproven;
    const uint32_t entry = bucket->entries[index].load();
    const uint32_t period =
        static_cast<uint32_t>(now_ns >> kPeriodNsShift) * (kMaxKnownCount + 1) & kPeriodMask;
    const uint32_t count = (entry & kPeriodMask) == period ? entry & kMaxKnownCount : 0;
    if (count == kMaxKnownCount) return SourceClass::kUnproven;
    bucket->entries[index].compare_and_swap(
        entry, entry >> kFingerprintShift << kFingerprintShift | period | (count + 1));
    return count == 0 ? SourceClass::kProven : SourceClass::kKnown;
  }

  SYNTICK_INLINE bool has_network(uint64_t source_key) const {
    if (has_networks.load() == 0) return false;
    const uint32_t index = get_network_index(source_key);
    return (networks[index / 64].load() >> index % 64 & 1) != 0;
  }

  // Never 0, which marks an unused entry.
  static SYNTICK_INLINE uint32_t get_fingerprint(uint64_t source_hash) {
    return get_max(
        static_cast<uint32_t>(source_hash) / kBucketCount << 6 | static_cast<uint32_t>(source_hash >> 58),
        1U);
  }

  // `word` is an entry, or the low half of its source's hash: their top bits are equal.
  template <class Word>
  static SYNTICK_INLINE Word get_summary_bits(Word word) {
    return broadcast<Word>(1U) << (word >> 28) | broadcast<Word>(1U) << (word >> 24 & 15);
  }

  // kBucketSize if there is none. Has no branch, for the sake of the BPF verifier.
  static SYNTICK_INLINE uint32_t find_entry(const Bucket& bucket, uint64_t source_hash) {
    const uint32_t fingerprint = get_fingerprint(source_hash);
    uint32_t matches = 0;
    SYNTICK_UNROLL
    for (uint32_t index = 0; index < kBucketSize; ++index)
      matches |= ((bucket.entries[index].load() >> kFingerprintShift ^ fingerprint) - 1) >> 31 << index;
    return static_cast<uint32_t>(__builtin_ctz(matches | 1U << kBucketSize));
  }
};

}  // namespace syntick
