// Everything that the workers or receive queues of one filter share. Freestanding: also compiled to BPF.
#pragma once

#include "responder/known_syns.hpp"
#include "responder/outcome.hpp"
#include "responder/reply_shares.hpp"
#include "responder/standby.hpp"

namespace syntick {

// Of the segments that a CPU validates while it is busy: about 4% of its time.
inline constexpr RateLimit kValidationLimit{250'000, 12'500};

// Plain data of 75 MiB that starts as zeros; filter/policy.hpp then sets the hash keys and the limits. It
// holds nothing about a SYN that has only got a cookie. Times are CLOCK_MONOTONIC, and may be 10 ms old.
struct FilterState {
  // SYNs per second that go to the servers because no cookie can carry their MSS. Such clients are 0.3% of
  // captured SYNs, so this covers 300,000 connections per second.
  static constexpr uint64_t kSmallMssRate = 2000;
  static constexpr uint64_t kSmallMssBurstNs = 100 * kMillisecondNs;
  static constexpr uint32_t kRecentCompletionCount = 1 << 18;

  Standby standby;
  alignas(64) TokenBucket small_mss_syns;
  ReplyShares shares;
  SharedWord<uint32_t> recent_completions[kRecentCompletionCount];
  ProvenSources sources;
#ifdef __bpf__
  // Maps of their own, which leave this layout as it was.
  static SYNTICK_INLINE void insert_known_syn(uint64_t syn_hash);
#else
  KnownSyns known_syns;
  KnownSynTags known_syn_tags;

  void insert_known_syn(uint64_t syn_hash) { known_syn_tags.insert_syn(known_syns, syn_hash); }
#endif

  SYNTICK_INLINE uint64_t hash_syn(const Flow& flow, uint32_t sequence) const {
    return KnownSyns::hash_syn(shares.hash, flow, sequence);
  }

  // The outcome of a SYN whose MSS is below get_min_mss().
  SYNTICK_INLINE Outcome admit_small_mss_syn(uint64_t now_ns) {
    return small_mss_syns.take_available_tokens(1, kSmallMssRate, kSmallMssBurstNs, now_ns) != 0
               ? Outcome::kSmallMss
               : Outcome::kMssTooSmall;
  }

  // Call for a segment that validate_completion() accepts. A connection's first data, a retransmission and a
  // replay carry the same cookie as its completion, and are kInvalid like its later segments.
  SYNTICK_INLINE Validation record_completion(const Segment& completion) {
    // The holder of a cookie can alter the bits above the tag.
    const uint32_t tag = completion.acknowledgement % (1U << kSequenceTagBits);
    const uint32_t fingerprint =
        (tag << 5 ^ completion.sequence ^ completion.flow.source_port ^ completion.flow.source.words[3]) | 1;
    SharedWord<uint32_t>& entry = recent_completions[tag % kRecentCompletionCount];
    if (entry.load() == fingerprint) return Validation::kInvalid;
    entry.store(fingerprint);
    insert_known_syn(hash_syn(completion.flow, completion.sequence - 1));
    const Address& source = completion.flow.source;
    if (sources.insert_source(sources.hash_source(source)) ||
        sources.has_network(ProvenSources::get_source_key(source)))
      shares.completions.add(kFullShare);
    return Validation::kValid;
  }

  // For one SYN at a time, after shares.flush_counts(): true if it is answered.
  SYNTICK_INLINE bool admit_syn(QueueShedState& queue, const Flow& flow, uint32_t sequence, uint64_t now_ns) {
    if (!shares.is_selecting(queue)) return shares.admit_all_syns(queue, 1, now_ns) != 0;
    const uint64_t source_hash = sources.hash_source(flow.source);
    const SourceClass source_class =
        shares.should_classify_sources(queue)
            ? sources.classify_syn(ProvenSources::get_source_key(flow.source), source_hash, now_ns)
            : SourceClass::kUnproven;
    return shares.admit_syn(queue, source_hash, flow, sequence, source_class, now_ns);
  }
};

}  // namespace syntick
