// Hashes segments on vector lanes, and compares each with a whole bucket at once. A segment costs three cache
// misses, which the hashes of its cookie hide.
#pragma once

#include "responder/lanes/validation.hpp"
#include "screen/lanes/lookup_job.hpp"

namespace syntick {

template <class Lanes, bool kIsIpv4>
class SegmentLookup {
 public:
  static void look_up_segments(const LookupJob& job) {
    // A step is probed after the next one is hashed.
    Step steps[2];
    for (uint32_t first = 0; first < job.count + kStepSize; first += kStepSize) {
      if (first < job.count) hash_step(job, first, steps[first / kStepSize % 2]);
      if (first != 0) probe_step(job, first - kStepSize, steps[1 - first / kStepSize % 2]);
    }
  }

 private:
  using Word = typename Lanes::Word;
  using Identity = SynIdentity<WordPair<Lanes>, kIsIpv4>;

  static constexpr uint32_t kStepSize = 2 * Lanes::kCount;
  static constexpr uint32_t kLineSize = 64;
  static_assert(kMaxLookupStep % kStepSize == 0 && sizeof(directory::Bucket) == kLineSize &&
                sizeof(RecentHandshakes::Bucket) == kLineSize);

  // The byte offsets of each segment's two buckets of sessions, and of its bucket of handshakes.
  struct Step {
    uint32_t offsets[3][kStepSize];
  };

  static SYNTICK_INLINE const uint8_t* get_table(const LookupJob& job, uint32_t table_index) {
    return table_index < 2 ? reinterpret_cast<const uint8_t*>(job.sessions)
                           : reinterpret_cast<const uint8_t*>(job.handshakes->buckets);
  }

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

  static SYNTICK_INLINE void hash_step(const LookupJob& job, uint32_t first, Step& step) {
    Identity identity;
    WordPair<Lanes> cookies;
    load_completions(job.packets + first, identity, cookies);
    const HashWords<Lanes> fingerprints = compute_fingerprints(*job.hash_key, identity);
    SYNTICK_UNROLL
    for (uint32_t vector = 0; vector < 2; ++vector) {
      const uint32_t lane = vector * Lanes::kCount;
      const Word low = fingerprints.get_low_words(vector);
      const Word high = fingerprints.get_high_words(vector);
      const Word index = low & job.session_bucket_mask;
      const Word tag = low >> directory::kTagShift | high << (32 - directory::kTagShift);
      const Word words[] = {low, high, index * kLineSize,
                            directory::select_other_bucket(index, tag) * kLineSize,
                            low % RecentHandshakes::kBucketCount * kLineSize};
      uint32_t* const outputs[] = {job.fingerprints[0] + first, job.fingerprints[1] + first, step.offsets[0],
                                   step.offsets[1], step.offsets[2]};
      SYNTICK_UNROLL
      for (int output = 0; output < 5; ++output)
        __builtin_memcpy(outputs[output] + lane, words + output, sizeof(Word));
    }
    // The CPU queues only about one table's prefetches, so a hash runs between them.
    uint32_t matches = 0;
    for (uint32_t index = 0; index < get_max(job.keys->count, 3U); ++index) {
      if (index < 3) {
        const uint8_t* table = get_table(job, index);
        SYNTICK_UNROLL
        for (const uint32_t offset : step.offsets[index]) __builtin_prefetch(table + offset, 0, 2);
      }
      if (index < job.keys->count) matches |= match_tags(job.keys->keys[index].hash_key, identity, cookies);
    }
    store_bits(job.cookie_bits, first, matches);
  }

  // Also compares the lower halves of the entries, which adds as few false matches as the upper ones have.
  static SYNTICK_INLINE uint32_t find_tag(const uint8_t* bucket, Word tag) {
    uint32_t matches = 0;
    SYNTICK_UNROLL
    for (uint32_t offset = 0; offset < kLineSize; offset += sizeof(Word))
      matches |= Lanes::find_zeros(load_raw<Word>(bucket + offset) ^ tag);
    return matches;
  }

  static SYNTICK_INLINE void probe_step(const LookupJob& job, uint32_t first, const Step& step) {
    const uint8_t* sessions = get_table(job, 0);
    const uint8_t* handshakes = get_table(job, 2);
    const uint32_t* tags = job.fingerprints[1] + first;
    uint32_t session_bits = 0;
    uint32_t handshake_bits = 0;
    for (uint32_t lane = kStepSize; lane-- != 0;) {
      const auto tag = broadcast<Word>(tags[lane]);
      const uint32_t matches =
          find_tag(sessions + step.offsets[0][lane], tag) | find_tag(sessions + step.offsets[1][lane], tag);
      session_bits = 2 * session_bits + (matches != 0);
      handshake_bits = 2 * handshake_bits + (find_tag(handshakes + step.offsets[2][lane], tag) != 0);
    }
    store_bits(job.session_bits, first, session_bits);
    store_bits(job.handshake_bits, first, handshake_bits);
  }
};

}  // namespace syntick
