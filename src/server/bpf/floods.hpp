// Tells the XDP program when to look at frames, and which tuples need a socket lookup.
#pragma once

#include "server/bpf/context.hpp"
#include "server/bpf/flood_abi.hpp"

namespace syntick::server {

// The XDP program's last socket lookup for a listener.
struct ListenerSample {
  uint32_t jiffies;
  uint16_t port;
  uint8_t service_index;
  uint8_t skip_count;  // of the further SYNs that it covers
  bool is_bound_to_device;
};

struct CpuSynState {
  uint64_t clock_jiffies;  // when the XDP program last read the clock
  uint64_t next_reply_ns;
  bool is_probe_syn;  // of the last packet that had a probe's window
  TokenBucket passed_segment_bucket;
  ListenerSample listener_samples[256];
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

// For an ACK or RST without a socket that exceeded its rate limit.
SYNTICK_INLINE void note_segment_flood() {
  if (FloodState* floods = find_value(flood_state, 0)) extend_flood(floods->segment_flood_end);
}

// Call before Linux may create a socket for the current packet.
SYNTICK_BPF_FUNCTION int mark_tuple_used() {
  FloodState* floods = find_value(flood_state, 0);
  const Scratch* scratch = find_value(scratch_map, 0);
  if (floods == nullptr || scratch == nullptr || floods->tracks_tuples == 0) return 0;
  const Flow& flow = scratch->segment.flow;
  const uint32_t index = TupleBitmap::get_index(flow.source.words[3], flow.source_port);
  for (TupleBitmap& bitmap : floods->used_tuples)
    __sync_fetch_and_or(&bitmap.words[index / 64], uint64_t{1} << index % 64);
  return 0;
}

}  // namespace syntick::server
