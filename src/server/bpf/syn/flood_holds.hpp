// Decides when a service is flooded, and keeps it on cookies until the flood ends (journal/flood-onset.md).
//
// While a listener's half-open connections fill more than half of its backlog, Linux discards them after 7 s
// instead of 63 s, and resets a client that completes later. So cookies begin below that half.
//
// They end only with a slot. At any other time, Linux would give a repeated SYN a second sequence number, and
// a NAT follows only one (journal/bugs/repeated-syn-across-operation.md).
#pragma once

#include "packet/lanes.hpp"
#include "probe/format.hpp"
#include "server/bpf/kernel/sockets.hpp"
#include "server/bpf/packet/leased_keys.hpp"

struct inet_connection_sock___floods {
  struct {
    struct {
      int counter;
    } young;
  } icsk_accept_queue;
};

namespace syntick::server {

inline constexpr uint32_t kFloodHoldMs = 2000;

// The times are in jiffies.
struct alignas(64) FloodHold {
  uint64_t end_time;  // until then, every listener of the service counts as flooded
  uint64_t last_syn_time;
  uint64_t filter_end_time;  // until then, a rush of SYNs is taken for the flood that a filter was answering
  uint64_t next_sample_time;
  uint64_t syn_count;  // of all CPUs, at the last sample
  uint64_t handshake_count;
  uint64_t probe_count;  // since then
};

// By service index. Persistent, so that a restart leaves none of a flood to Linux.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, FloodHold, kMaxServices> flood_holds{};
SYNTICK_BPF_PERSISTENT(flood_holds);

// By service index: the last slot in which the service had a hold.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, int64_t, kMaxServices> held_slots{};
SYNTICK_BPF_PERSISTENT(held_slots);

// These two need the scratch's keys to be current.
SYNTICK_INLINE bool is_slot_held(const Scratch& scratch) {
  const int64_t* slot = find_value(held_slots, scratch.service_index);
  return slot != nullptr && scratch.epoch.keys.count != 0 && *slot == scratch.epoch.keys.keys[0].slot;
}
SYNTICK_INLINE void hold_slot(const Scratch& scratch, uint32_t service_index) {
  int64_t* slot = find_value(held_slots, service_index);
  const int64_t current_slot = scratch.epoch.keys.keys[0].slot;
  if (slot != nullptr && *slot != current_slot) *slot = current_slot;  // all CPUs share the cache line
}

SYNTICK_INLINE uint64_t convert_to_jiffies(const Context& context, uint32_t duration_ms) {
  return duration_ms * 1000 / context.configuration->jiffy_us;
}

// The half-open connections whose SYN-ACK Linux has not repeated yet, which it first does after 1 s.
SYNTICK_INLINE uint32_t get_young_count(const tcp_sock* listener) {
  return SYNTICK_READ_KERNEL(
      reinterpret_cast<const inet_connection_sock___floods*>(listener)->icsk_accept_queue.young.counter);
}

// Each limit leaves an eighth for the SYNs that the program has passed and Linux has not counted yet.
SYNTICK_INLINE bool is_flooded(const tcp_sock* listener, bool follows_filter) {
  // Real clients may fill most of a small backlog at once, and then look like a flood's first SYNs.
  constexpr uint32_t kMaxBurstCount = 448;
  constexpr uint32_t kMaxCountAfterFilter = 256;
  // Bounds the SYN-ACKs that Linux repeats to forged sources: 50,000 connections/s over a path of 300 ms.
  constexpr uint32_t kMaxCount = 16384;
  // A flood's half-open connections outlast it, so they alone show none.
  constexpr uint32_t kMinYoungCount = 128;

  const uint32_t backlog = get_backlog(listener);
  const uint32_t count = get_half_open_count(listener);
  const uint32_t full_count = backlog - backlog / 8;  // at `backlog`, Linux would turn to its own cookies
  if (count >= full_count) return count != 0;
  const uint32_t limit = follows_filter ? get_min(full_count / 2, kMaxCountAfterFilter)
                                        : get_min(get_max(full_count / 2, kMaxBurstCount), kMaxCount);
  return count > limit && get_young_count(listener) > get_min(limit / 2, kMinYoungCount);
}

// As after a slow flood.
SYNTICK_INLINE bool has_many_stale_handshakes(const tcp_sock* listener) {
  return get_half_open_count(listener) > get_young_count(listener) + get_backlog(listener) / 4;
}

// Starts the hold of the current packet's service if `is_onset`. If a sample is due, extends the hold while
// the service's SYNs outnumber its completed handshakes.
SYNTICK_BPF_FUNCTION int update_flood_hold(int is_onset) {
  constexpr uint32_t kSampleIntervalMs = 500;
  constexpr int64_t kMinExcessSynRate = 50;
  constexpr int64_t kMinExcessPercent = 10;
  constexpr uint32_t kMaxCpuCount = 1024;

  const Context context;
  if (!context) return 0;
  const uint8_t service_index = context.scratch->service_index;
  FloodHold* hold = find_value(flood_holds, service_index);
  if (hold == nullptr) return 0;
  const uint64_t now = call_helper<BPF_FUNC_jiffies64, uint64_t>();
  if (is_onset) {
    hold->end_time = now + convert_to_jiffies(context, kFloodHoldMs);
    hold->filter_end_time = 0;
  }
  const uint64_t due_time = hold->next_sample_time;
  const uint64_t next_due_time = now + convert_to_jiffies(context, kSampleIntervalMs);
  if (now < due_time || !__sync_bool_compare_and_swap(&hold->next_sample_time, due_time, next_due_time))
    return 0;
  const auto elapsed_ms =
      static_cast<int64_t>((next_due_time - due_time) * context.configuration->jiffy_us / 1000);
  // Not from `now`: only a SYN takes a sample, so the flood may have ended long ago.
  const uint64_t end_time = due_time + convert_to_jiffies(context, kFloodHoldMs);

  auto syn_count = -static_cast<int64_t>(hold->syn_count);
  auto handshake_count = -static_cast<int64_t>(hold->handshake_count);
  for (uint32_t cpu = 0; cpu < kMaxCpuCount; ++cpu) {
    CpuCounts* cpu_counts = find_value(counts, uint32_t{cpu});
    if (cpu_counts == nullptr) break;
    syn_count += static_cast<int64_t>(cpu_counts->traffic.get_count(service_index, TrafficKind::kSyn));
    handshake_count +=
        static_cast<int64_t>(cpu_counts->traffic.get_count(service_index, TrafficKind::kHandshake));
  }
  hold->syn_count += syn_count;
  hold->handshake_count += handshake_count;
  const int64_t excess_count = syn_count - handshake_count - static_cast<int64_t>(hold->probe_count);
  hold->probe_count = 0;
  if (1000 * excess_count > kMinExcessSynRate * elapsed_ms &&
      100 * excess_count > kMinExcessPercent * handshake_count) {
    hold->end_time = get_max(hold->end_time, end_time);
  }
  return 0;
}

// For a SYN that finds `listener`, after update_keys_per_tick(). Under a flood, a sample of the SYNs is
// enough.
SYNTICK_INLINE bool detect_flood(const Scratch& scratch, const tcp_sock* listener) {
  FloodHold* hold = find_value(flood_holds, scratch.service_index);
  if (hold == nullptr) return false;
  const uint64_t now = call_helper<BPF_FUNC_jiffies64, uint64_t>();
  // All CPUs share the cache line. A filter passes some probes.
  if (hold->last_syn_time != now && !has_probe_window(scratch.segment.window)) hold->last_syn_time = now;
  const bool is_held = now < hold->end_time || is_slot_held(scratch);
  if (!is_held && is_flooded(listener, now < hold->filter_end_time)) {
    update_flood_hold(true);
  } else if (now >= hold->next_sample_time && (is_held || has_many_stale_handshakes(listener))) {
    update_flood_hold(false);
  }
  if (now >= hold->end_time) return is_held;
  hold_slot(scratch, scratch.service_index);
  return true;
}

SYNTICK_INLINE bool has_flood_hold(const Scratch& scratch) {
  const FloodHold* hold = find_value(flood_holds, scratch.service_index);
  return is_slot_held(scratch) ||
         (hold != nullptr && call_helper<BPF_FUNC_jiffies64, uint64_t>() < hold->end_time);
}

// Most probes complete no handshake, so those of `syntick watch` would keep a hold from ending.
SYNTICK_BPF_FUNCTION int count_probe_syn(uint32_t service_index) {
  if (FloodHold* hold = find_value(flood_holds, service_index)) __sync_fetch_and_add(&hold->probe_count, 1);
  return 0;
}

SYNTICK_BPF_FUNCTION int hold_service(uint32_t service_index) {
  const Context context;
  FloodHold* hold = find_value(flood_holds, service_index);
  if (!context || hold == nullptr) return 0;
  hold->end_time = call_helper<BPF_FUNC_jiffies64, uint64_t>() + convert_to_jiffies(context, kFloodHoldMs);
  hold_slot(*context.scratch, service_index);
  return 0;
}

// For a probe that announces a change of the filters' route.
SYNTICK_BPF_FUNCTION int hold_all_services() {
  const Context context;
  if (!context || !update_keys_per_tick(context)) return 0;
  for (uint32_t index = 0; index < kMaxServices; ++index) hold_service(index);
  return 0;
}

// For the scratch's valid cookie. Its issuer may leave the path at any moment. One of an earlier slot may be
// this server's own, and must not prolong the hold.
SYNTICK_BPF_FUNCTION int hold_slot_of_cookie() {
  const Scratch* scratch = find_value(scratch_map, 0);
  if (scratch == nullptr || scratch->is_self_test || has_probe_window(scratch->segment.window)) return 0;
  const uint64_t key_index = make_opaque<uint64_t>(scratch->handshake.live_key_index);
  const SlotKey* keys = scratch->epoch.keys.keys;
  if (key_index < kMaxLiveKeys && keys[key_index].slot >= keys[0].slot)
    hold_slot(*scratch, scratch->service_index);
  return 0;
}

// For a completion whose cookie has opened a connection. If no SYN reaches the service, a filter issued it,
// and that filter's flood may arrive at any moment.
SYNTICK_INLINE void detect_filter(const Context& context) {
  constexpr uint32_t kMinSilenceMs = 1000;  // above the round trip of a client with this server's own cookie
  constexpr uint32_t kMemoryMs = 60'000;    // a quiet service opens few connections
  FloodHold* hold = find_value(flood_holds, context.scratch->service_index);
  const uint64_t now = call_helper<BPF_FUNC_jiffies64, uint64_t>();
  const uint64_t end_time = now + convert_to_jiffies(context, kFloodHoldMs);
  if (hold == nullptr || hold->end_time == end_time || has_probe_window(context.scratch->segment.window) ||
      now < hold->last_syn_time + convert_to_jiffies(context, kMinSilenceMs)) {
    return;
  }
  hold_service(context.scratch->service_index);
  hold->filter_end_time = now + convert_to_jiffies(context, kMemoryMs);
}

}  // namespace syntick::server
