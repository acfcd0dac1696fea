// The directory's maps, which the server's programs share with the forwarding program.
#pragma once

#include <linux/if_packet.h>
#include <linux/pkt_cls.h>

#include "bpf/map_layout.hpp"
#include "bpf/sharded_map.hpp"
#include "directory/abi.hpp"

namespace syntick::directory {

using bpf::call_helper;
using bpf::find_value;
using bpf::Words;

struct LargestTable {
  using Key = uint32_t;
  using Value = Bucket;

  int (*type)[BPF_MAP_TYPE_ARRAY_OF_MAPS];
  int (*key_size)[sizeof(Key)];
  int (*value_size)[sizeof(uint32_t)];
  int (*max_entries)[(size_t{kMaxTableSizeMib} << 20) / sizeof(bpf::Shard)];
};

struct OpeningQueue {
  using Value = Opening;

  int (*type)[BPF_MAP_TYPE_RINGBUF];
  int (*max_entries)[1 << 20];
};

// When a segment that has no entry first arrived.
struct Arrival {
  uint64_t fingerprint;
  int64_t time_ms;
  uint32_t acknowledgement;
};
inline constexpr uint32_t kArrivalCount = 1 << 15;

// What has become of a valid completion.
struct Completion {
  uint64_t fingerprint = 0;
  int64_t time_ms = 0;  // of its first arrival
  uint32_t acknowledgement = 0;
  uint32_t send_time_ms = 0;     // when it last went to a peer
  uint16_t winner = kNoOwner;    // to which it was granted
  uint16_t receiver = kNoOwner;  // to which this server, having won it, has given it
  // Of its last query, for the answer.
  uint32_t interface_index = 0;
  uint32_t mac_addresses[3] = {};

  SYNTICK_INLINE bool has_query() const { return interface_index != 0; }
};
inline constexpr uint32_t kCompletionCount = 1 << 14;
// Covers a cookie's 200 s at 650 connections/s for each server.
inline constexpr uint32_t kGrantBucketCount = 1 << 14;

SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_ARRAY, uint32_t, DirectoryState, 1, BPF_F_MMAPABLE> dir_state{};
SYNTICK_BPF_MAP LargestTable dir_table{};
SYNTICK_BPF_MAP OpeningQueue dir_openings{};
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_ARRAY, uint32_t, Arrival, kArrivalCount> dir_arrivals{};
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_ARRAY, uint32_t, Completion, kCompletionCount> dir_completions{};
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_ARRAY, uint32_t, Bucket, kGrantBucketCount> dir_grants{};
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_HASH, ServerId, Owner, kOwnerCount> dir_owners{};
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, uint64_t, kPacketEventCount> dir_counts{};

// The steering program and the forwarding program, which runs after it, tell each other about a packet in its
// tc_index. From kReceivedIndex plus the ForwardingKind: a peer has forwarded it. From kSendIndex, see
// make_send_index(): it is to be forwarded.
inline constexpr uint32_t kReceivedIndex = 0xbff0;
inline constexpr uint32_t kSendIndex = 0xc000;
// Of a copy that is to become a split segment's second part.
inline constexpr uint32_t kTailFlag = 4 * kOwnerCount;

// Not for kAnswer.
SYNTICK_INLINE uint32_t make_send_index(Owner owner, ForwardingKind kind) {
  return kSendIndex | static_cast<uint32_t>(kind) * kOwnerCount | owner;
}

SYNTICK_INLINE ForwardingKind get_kind(uint32_t send_index) {
  return static_cast<ForwardingKind>(send_index % kTailFlag / kOwnerCount);
}

SYNTICK_INLINE bool is_marked_for_peer(const __sk_buff* packet) {
  return packet->tc_index - kSendIndex < 2 * kTailFlag;
}

SYNTICK_INLINE uint32_t make_received_index(ForwardingKind kind) {
  return kReceivedIndex + static_cast<uint32_t>(kind);
}

SYNTICK_INLINE bool is_query(const __sk_buff* packet) {
  return is_marked_for_peer(packet) && get_kind(packet->tc_index) == ForwardingKind::kQuery;
}

SYNTICK_INLINE bool is_received(const __sk_buff* packet, ForwardingKind kind) {
  return packet->tc_index == make_received_index(kind);
}

SYNTICK_INLINE int64_t get_time_ms() { return bpf::get_monotonic_ns() / 1'000'000; }

// It may be another flow's.
SYNTICK_INLINE Completion* find_completion(uint64_t fingerprint) {
  return find_value(dir_completions, (fingerprint >> 16) % kCompletionCount);
}

SYNTICK_INLINE DirectoryState* find_enabled_state() {
  DirectoryState* state = find_value(dir_state, 0);
  return state != nullptr && state->is_enabled != 0 ? state : nullptr;
}

SYNTICK_INLINE void count_event(PacketEvent event) {
  if (uint64_t* count = find_value(dir_counts, static_cast<uint32_t>(event))) ++*count;
}

SYNTICK_INLINE int drop_packet(PacketEvent event) {
  count_event(event);
  return TC_ACT_SHOT;
}

SYNTICK_BPF_FUNCTION uint64_t hash_session(const Words<Flow>* flow) {
  const DirectoryState* state = find_value(dir_state, 0);
  return state == nullptr || flow == nullptr ? 0 : compute_fingerprint(state->hash_key, bpf::get_value(flow));
}

// With `is_moving`, it also records that the session depends on forwarding.
SYNTICK_BPF_FUNCTION Entry look_up_entry(uint64_t fingerprint, int is_moving) {
  constexpr uint32_t kCountPerShard = sizeof(bpf::Shard) / sizeof(Bucket);
  const DirectoryState* state = find_value(dir_state, 0);
  if (state == nullptr) return kNoOwner;
  const uint32_t index = fingerprint & state->bucket_mask;
  void* shard = find_value(dir_table, index / kCountPerShard);
  const uint32_t key = 0;
  auto* buckets = shard == nullptr ? nullptr : call_helper<BPF_FUNC_map_lookup_elem, Bucket*>(shard, &key);
  if (buckets == nullptr) return kNoOwner;
  Bucket* first = bpf::make_opaque(buckets) + index % kCountPerShard;
  Bucket* second = bpf::make_opaque(buckets) +
                   bpf::make_opaque(get_other_bucket_index(index, fingerprint)) % kCountPerShard;
  static_cast<void>(*static_cast<volatile Entry*>(second->entries));  // overlaps the two cache misses
  Entry* slot = find_entry(*first, fingerprint);
  if (slot == nullptr) slot = find_entry(*second, fingerprint);
  if (slot == nullptr) return kNoOwner;
  const Entry entry = *slot;
  if (is_moving && (entry & kMovedFlag) == 0) __sync_fetch_and_or(slot, kMovedFlag);
  return entry;
}

SYNTICK_INLINE Owner look_up_owner(uint64_t fingerprint, int is_moving) {
  return get_owner(look_up_entry(fingerprint, is_moving));
}

}  // namespace syntick::directory
