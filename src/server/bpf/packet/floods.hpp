// Tells the XDP program when to look at frames, and both programs which tuples need a socket lookup.
#pragma once

#include "server/abi/floods.hpp"
#include "server/bpf/packet/context.hpp"

namespace syntick::server {

struct CpuSynState {
  uint64_t next_reply_ns;
  bool is_probe_syn;  // of the last packet that had a probe's window
  TokenBucket passed_segment_bucket;
};

SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, FloodState, 1, BPF_F_MMAPABLE> flood_state{};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_PERCPU_ARRAY, uint32_t, CpuSynState, 1> cpu_syn_state{};

SYNTICK_INLINE void extend_flood(uint64_t& end_jiffies) {
  constexpr uint64_t kDurationJiffies = 256;
  const uint64_t new_end_jiffies = call_helper<BPF_FUNC_jiffies64, uint64_t>() + kDurationJiffies;
  if (end_jiffies != new_end_jiffies) end_jiffies = new_end_jiffies;  // all CPUs share the cache line
}

// Only the tc program calls it, so that Linux still sends a reply now and then, and notices a stale gateway.
SYNTICK_INLINE void note_syn_flood() {
  if (FloodState* floods = find_value(flood_state, 0)) extend_flood(floods->syn_flood_end);
}

// Every tuple counts as used until the process has followed this request.
SYNTICK_INLINE void request_tuple_bitmap(FloodState& floods) {
  if (floods.tracks_tuples == 0) floods.tracks_tuples = 1;
}

SYNTICK_INLINE bool may_have_socket(const FloodState& floods, const Flow& flow) {
  const uint32_t index = TupleBitmap::get_index(flow.source.words[3], flow.source_port);
  return (floods.used_tuples[floods.tuple_version & 1].words[index / 64] >> index % 64 & 1) != 0;
}

// For an ACK or RST without a socket that exceeded its rate limit.
SYNTICK_INLINE void note_segment_flood() {
  FloodState* floods = find_value(flood_state, 0);
  if (floods == nullptr) return;
  extend_flood(floods->segment_flood_end);
  request_tuple_bitmap(*floods);
}

// Call before Linux may create a socket for the current packet.
SYNTICK_BPF_FUNCTION int mark_tuple_used() {
  FloodState& floods = get_singleton(flood_state);
  const Scratch& scratch = get_singleton(scratch_map);
  if (floods.tracks_tuples == 0) return 0;
  const Flow& flow = scratch.segment.flow;
  const uint32_t index = TupleBitmap::get_index(flow.source.words[3], flow.source_port);
  for (TupleBitmap& bitmap : floods.used_tuples)
    __sync_fetch_and_or(&bitmap.words[index / 64], uint64_t{1} << index % 64);
  return 0;
}

}  // namespace syntick::server
