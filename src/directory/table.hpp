// The table that maps a session to the server that has it. Freestanding: also compiled to BPF.
#pragma once

#include "bpf/shared_word.hpp"
#include "cookie/siphash.hpp"
#include "packet/address.hpp"

namespace syntick::directory {

// A server's index in this node's table. Another node numbers the same servers differently.
using Owner = uint32_t;
inline constexpr Owner kNoOwner = 0;
inline constexpr Owner kSelf = 1;
inline constexpr Owner kFirstPeer = 2;
inline constexpr uint32_t kOwnerCount = 1024;
// A feed that is further behind is stale.
inline constexpr int64_t kMaxFeedLagMs = 1000;

// One word, so that a reader never sees half of an update. From the lowest bit: the owner, four flags, the
// claim's rank, and the upper bits of the flow's fingerprint.
using Entry = uint64_t;
inline constexpr Entry kOwnerMask = kOwnerCount - 1;
inline constexpr Entry kMovedFlag = 1 << 10;        // this node has forwarded or received one of its segments
inline constexpr Entry kClosedFlag = 1 << 11;       // kept until its cookie has expired
inline constexpr Entry kUnconfirmedFlag = 1 << 12;  // the owner's current snapshot has not listed it
// On an entry of kSelf: it has outranked a peer's open claim, so that peer may have the session after all.
inline constexpr Entry kContestedFlag = 1 << 13;
inline constexpr uint32_t kRankShift = 14;
inline constexpr uint32_t kTagShift = 31;

SYNTICK_INLINE Owner get_owner(Entry entry) { return entry & kOwnerMask; }

struct Bucket {
  Entry entries[8];
};

// For one flow, or for several on vector lanes. `join_addresses(index)` returns that word of the source and,
// above it, of the destination.
template <class Wide, class Joiner>
SYNTICK_INLINE Wide hash_flow_words(const SipKey& key, const Joiner& join_addresses, const Wide& ports,
                                    bool is_ipv4) {
  SipHasher<Wide> hasher(key);
  hasher.add_word(join_addresses(3));
  hasher.add_word(ports);
  if (is_ipv4) return hasher.finish_hash(16);
  repeat_step<Wide, 3>([&](int index)
                           __attribute__((always_inline)) { hasher.add_word(join_addresses(index)); });
  return hasher.finish_hash(40);
}

// `flow` is from the client. The key is secret, so that no client can aim at a bucket or at another's entry.
SYNTICK_INLINE uint64_t compute_fingerprint(const SipKey& key, const Flow& flow) {
  const auto join_addresses = [&](int index) __attribute__((always_inline)) {
    return flow.source.words[index] | uint64_t{flow.destination.words[index]} << 32;
  };
  return hash_flow_words(key, join_addresses, flow.source_port | uint64_t{flow.destination_port} << 32,
                         flow.is_ipv4());
}

// A table has a multiple of this many buckets.
inline constexpr uint32_t kBucketsPerPage = 4096 / sizeof(Bucket);

// An entry is in the bucket of its fingerprint's lowest bits, or in this one. `word` is either of the two.
// Both buckets share a page, because a TLB miss costs more than the rest of an access.
SYNTICK_INLINE uint32_t get_other_bucket_index(uint32_t index, uint64_t word) {
  return index ^ (word >> kTagShift | 1) % kBucketsPerPage;
}

SYNTICK_INLINE Entry* find_entry(Bucket& bucket, uint64_t fingerprint) {
  SYNTICK_UNROLL
  for (Entry& slot : bucket.entries) {
    const Entry entry = load_shared(slot);
    if ((entry ^ fingerprint) >> kTagShift == 0 && get_owner(entry) != kNoOwner) return &slot;
  }
  return nullptr;
}

}  // namespace syntick::directory
