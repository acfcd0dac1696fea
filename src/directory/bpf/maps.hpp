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
  int (*max_entries)[1 << 21];
};

// When a segment that has no entry first arrived.
struct Arrival {
  uint64_t fingerprint;
  int64_t time_ms;
  uint32_t acknowledgement;
  Owner owner;  // to which this server gave the completion
};
inline constexpr uint32_t kArrivalCount = 1 << 15;

SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_ARRAY, uint32_t, DirectoryState, 1, BPF_F_MMAPABLE> dir_state{};
SYNTICK_BPF_MAP LargestTable dir_table{};
SYNTICK_BPF_MAP OpeningQueue dir_openings{};
// The second half is for valid cookies, which forged segments must not evict.
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_ARRAY, uint32_t, Arrival, 2 * kArrivalCount> dir_arrivals{};
SYNTICK_BPF_MAP bpf::Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, uint64_t, kPacketEventCount> dir_counts{};

// The steering program and the forwarding program, which runs after it, tell each other about a packet in its
// tc_index. From kReceivedIndex plus the ForwardingKind: a peer has forwarded it. From kSendIndex, see
// make_send_index(): it is to be forwarded.
inline constexpr uint32_t kReceivedIndex = 0xdff0;
inline constexpr uint32_t kSendIndex = 0xe000;
inline constexpr uint32_t kHandoffFlag = kOwnerCount;
inline constexpr uint32_t kTailFlag =
    2 * kOwnerCount;  // a copy that is to become a split segment's second part

SYNTICK_INLINE uint32_t make_send_index(Owner owner, ForwardingKind kind) {
  return kSendIndex | (kind == ForwardingKind::kHandoff ? kHandoffFlag : 0) | owner;
}

SYNTICK_INLINE bool is_marked_for_peer(const __sk_buff* packet) {
  return packet->tc_index - kSendIndex < 2 * kTailFlag;
}

SYNTICK_INLINE uint32_t make_received_index(ForwardingKind kind) {
  return kReceivedIndex + static_cast<uint32_t>(kind);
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
SYNTICK_BPF_FUNCTION uint32_t look_up_owner(uint64_t fingerprint, int is_moving) {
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
  return get_owner(entry);
}

}  // namespace syntick::directory
