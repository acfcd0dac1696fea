// Hashes segments on vector lanes, and compares each with a whole bucket at once. The hashes of a segment's
// cookie hide the cache misses of its lookups.
#pragma once

#include "responder/lanes/validation.hpp"
#include "screen/lanes/lookup_job.hpp"
#include "screen/session_summary.hpp"

namespace syntick {

template <class Lanes, bool kIsIpv4>
class SegmentLookup {
 public:
  // Each stage reads what the one before has prefetched, so it runs a step behind.
  static void look_up_segments(const LookupJob& job) {
    uint32_t candidates[2];
    for (uint32_t step = 0, count = (job.count + kStepSize - 1) / kStepSize; step < count + 2; ++step) {
      if (step < count) hash_step(job, step * kStepSize);
      if (step - 1 < count) candidates[step % 2] = find_candidates(job, (step - 1) * kStepSize);
      if (step >= 2) probe_sessions(job, (step - 2) * kStepSize, candidates[1 - step % 2]);
    }
  }

  static void keep_keepalive_matches(const LiveKeys& keys, const PacketView* packets, uint32_t count,
                                     uint64_t* bits) {
    for (uint32_t first = 0; first < count; first += kStepSize) {
      const uint64_t step_mask = ((uint64_t{1} << kStepSize) - 1) << first % 64;
      if ((bits[first / 64] & step_mask) == 0) continue;
      Identity identity;
      WordPair<Lanes> cookies;
      load_completions<Lanes, kIsIpv4, 0>(packets + first, identity, cookies);
      uint64_t matches = 0;
      for (uint32_t index = 0; index < keys.count; ++index)
        matches |= match_tags(keys.keys[index].hash_key, identity, cookies);
      bits[first / 64] &= ~step_mask | matches << first % 64;
    }
  }

 private:
  using Word = typename Lanes::Word;
  using Identity = SynIdentity<WordPair<Lanes>, kIsIpv4>;

  static constexpr uint32_t kStepSize = 2 * Lanes::kCount;
  static_assert(kMaxLookupStep % kStepSize == 0);

  static SYNTICK_INLINE void store_bits(uint8_t* output, uint32_t first, uint32_t bits) {
    __builtin_memcpy(output + first / 8, &bits, kStepSize / 8);
  }

  static SYNTICK_INLINE HashWords<Lanes> compute_fingerprints(const SipKey& key, const Identity& identity) {
    WordPair<Lanes> source_ports, destination_ports;
    SYNTICK_UNROLL
    for (int vector = 0; vector < 2; ++vector) {
      const Word ports = Lanes::swap_bytes(identity.words[Identity::kPorts].vectors[vector]);
      source_ports.vectors[vector] = ports >> 16;
      destination_ports.vectors[vector] = ports & 0xffff;
    }
    const auto join_addresses = [&](int index) __attribute__((always_inline)) {
      const int word_index = kIsIpv4 ? 0 : index;
      return join_words(identity.words[word_index], identity.words[Identity::kAddressWords + word_index]);
    };
    return directory::hash_flow_words(key, join_addresses, join_words(source_ports, destination_ports),
                                      kIsIpv4);
  }

  static SYNTICK_INLINE Word get_summary_offsets(const LookupJob& job, Word low, Word high) {
    return SessionSummary::select_word(low & job.session_bucket_mask, high) * uint32_t{sizeof(uint32_t)};
  }

  static SYNTICK_INLINE const RecentHandshakes::Bucket* get_handshakes(const LookupJob& job,
                                                                       uint32_t position) {
    return job.handshakes->buckets + job.fingerprints[0][position] % RecentHandshakes::kBucketCount;
  }

  // Calls visit(bucket) for both.
  static SYNTICK_INLINE void visit_buckets(const LookupJob& job, uint32_t position, const auto& visit) {
    const uint64_t fingerprint = join_words(job.fingerprints[0][position], job.fingerprints[1][position]);
    const uint32_t index = fingerprint & job.session_bucket_mask;
    visit(job.sessions + index);
    visit(job.sessions + directory::get_other_bucket_index(index, fingerprint));
  }

  static SYNTICK_INLINE void hash_step(const LookupJob& job, uint32_t first) {
    Identity identity;
    WordPair<Lanes> cookies;
    load_completions(job.packets + first, identity, cookies);
    const HashWords<Lanes> fingerprints = compute_fingerprints(*job.hash_key, identity);
    uint32_t offsets[kStepSize];
    SYNTICK_UNROLL
    for (uint32_t vector = 0; vector < 2; ++vector) {
      const uint32_t lane = vector * Lanes::kCount;
      const Word low = fingerprints.get_low_words(vector);
      const Word high = fingerprints.get_high_words(vector);
      store_raw(reinterpret_cast<uint8_t*>(job.fingerprints[0] + first + lane), low);
      store_raw(reinterpret_cast<uint8_t*>(job.fingerprints[1] + first + lane), high);
      store_raw(reinterpret_cast<uint8_t*>(offsets + lane), get_summary_offsets(job, low, high));
    }
    // The CPU queues only a few prefetches, so a hash runs between them.
    uint32_t matches = 0;
    for (uint32_t index = 0; index < get_max(job.keys->count, 3U); ++index) {
      if (index == 0) {
        for (const uint32_t offset : offsets)
          __builtin_prefetch(reinterpret_cast<const uint8_t*>(job.summary) + offset, 0, 2);
      } else if (index == 1) {
        for (uint32_t lane = 0; lane < kStepSize; ++lane)
          __builtin_prefetch(get_handshakes(job, first + lane), 0, 2);
      } else if (job.prefetch_queue != nullptr) {
        for (uint32_t count = 0; count < kStepSize / 8; ++count) job.prefetch_queue->prefetch_step();
      }
      if (index < job.keys->count) matches |= match_tags(job.keys->keys[index].hash_key, identity, cookies);
    }
    store_bits(job.cookie_bits, first, matches);
  }

  // Also compares the lower halves of the entries, which adds as few false matches as the upper ones have.
  template <class Bucket>
  static SYNTICK_INLINE bool has_tag(const Bucket* bucket, uint32_t tag) {
    uint32_t matches = 0;
    SYNTICK_UNROLL
    for (uint32_t offset = 0; offset < sizeof(Bucket); offset += sizeof(Word))
      matches |= Lanes::find_zeros(load_raw<Word>(reinterpret_cast<const uint8_t*>(bucket) + offset) ^ tag);
    return matches != 0;
  }

  // Probes the handshakes, and returns the lanes that the summary does not rule out.
  static SYNTICK_INLINE uint32_t find_candidates(const LookupJob& job, uint32_t first) {
    uint32_t candidates = 0;
    SYNTICK_UNROLL
    for (uint32_t lane = 0; lane < kStepSize; lane += Lanes::kCount) {
      const auto low = load_raw<Word>(reinterpret_cast<const uint8_t*>(job.fingerprints[0] + first + lane));
      const auto high = load_raw<Word>(reinterpret_cast<const uint8_t*>(job.fingerprints[1] + first + lane));
      const Word words = Lanes::gather_words(job.summary, get_summary_offsets(job, low, high));
      candidates |= Lanes::find_zeros(~words & SessionSummary::select_bits(high)) << lane;
    }
    uint32_t handshake_bits = 0;
    for (uint32_t lane = kStepSize; lane-- != 0;)
      handshake_bits =
          2 * handshake_bits + has_tag(get_handshakes(job, first + lane), job.fingerprints[1][first + lane]);
    store_bits(job.handshake_bits, first, handshake_bits);
    for (uint32_t lanes = candidates; lanes != 0; lanes &= lanes - 1)
      visit_buckets(job, first + __builtin_ctz(lanes),
                    [](const void* bucket) __attribute__((always_inline)) { __builtin_prefetch(bucket); });
    return candidates;
  }

  static SYNTICK_INLINE void probe_sessions(const LookupJob& job, uint32_t first, uint32_t candidates) {
    uint32_t session_bits = 0;
    for (; candidates != 0; candidates &= candidates - 1) {
      const uint32_t lane = __builtin_ctz(candidates);
      visit_buckets(job, first + lane, [&](const directory::Bucket* bucket) __attribute__((always_inline)) {
        session_bits |= uint32_t{has_tag(bucket, job.fingerprints[1][first + lane])} << lane;
      });
    }
    store_bits(job.session_bits, first, session_bits);
  }
};

}  // namespace syntick
