// Decides when a service is flooded, and keeps it on cookies until the flood ends (journal/flood-onset.md).
//
// While a listener's half-open connections fill more than half of its backlog, Linux discards them after 7 s
// instead of 63 s, and no longer repeats their SYN-ACKs. So cookies begin below that half.
#pragma once

#include "packet/lanes.hpp"
#include "server/bpf/kernel/sockets.hpp"
#include "server/bpf/packet/leased_keys.hpp"

namespace syntick::server {

inline constexpr uint32_t kFloodHoldMs = 2000;

// The times are in jiffies.
struct alignas(64) FloodHold {
  uint64_t end_time;  // until then, every listener of the service counts as flooded
  uint64_t next_sample_time;
  uint64_t syn_count;  // of all CPUs, at the last sample
  uint64_t handshake_count;
  uint64_t probe_count;  // since then
};

// By service index. Persistent, so that a restart leaves none of a flood to Linux.
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, FloodHold, kMaxServices> flood_holds{};
SYNTICK_BPF_PERSISTENT(flood_holds);

SYNTICK_INLINE uint64_t convert_to_jiffies(const Context& context, uint32_t duration_ms) {
  return duration_ms * 1000 / context.configuration->jiffy_us;
}

// The half-open connections whose SYN-ACK Linux has not repeated yet, which it first does after 1 s.
SYNTICK_INLINE uint32_t get_young_count(const tcp_sock* listener) {
  return SYNTICK_READ_KERNEL(
      reinterpret_cast<const inet_connection_sock*>(listener)->icsk_accept_queue.young.counter);
}

// Each limit leaves an eighth for the SYNs that the program has passed and Linux has not counted yet.
SYNTICK_INLINE bool is_flooded(const tcp_sock* listener) {
  // Real clients may fill most of a small backlog at once, and then look like a flood's first SYNs.
  constexpr uint32_t kMaxBurstCount = 448;
  // Bounds the SYN-ACKs that Linux repeats to forged sources: 50,000 connections/s over a path of 300 ms.
  constexpr uint32_t kMaxCount = 16384;
  // A flood's half-open connections outlast it, so they alone show none.
  constexpr uint32_t kMinYoungCount = 128;

  const uint32_t backlog = get_backlog(listener);
  const uint32_t count = get_half_open_count(listener);
  const uint32_t full_count = backlog - backlog / 8;  // at `backlog`, Linux would turn to its own cookies
  if (count >= full_count) return count != 0;
  const uint32_t limit = get_min(get_max(full_count / 2, kMaxBurstCount), kMaxCount);
  return count > limit && get_young_count(listener) > get_min(limit / 2, kMinYoungCount);
}

// As after a slow flood.
SYNTICK_INLINE bool has_many_stale_handshakes(const tcp_sock* listener) {
  return get_half_open_count(listener) > get_young_count(listener) + get_backlog(listener) / 4;
}

// Of all CPUs. `kind` is a TrafficKind.
SYNTICK_BPF_FUNCTION uint64_t sum_traffic_counts(uint32_t service_index, uint32_t kind) {
  constexpr uint32_t kMaxCpuCount = 1024;
  if (service_index >= kMaxServices || kind >= kTrafficKindCount) return 0;
  uint64_t sum = 0;
  for (uint32_t cpu = 0; cpu < kMaxCpuCount; ++cpu) {
    const CpuCounts* cpu_counts = find_value(counts, uint32_t{cpu});
    if (cpu_counts == nullptr) break;
    sum += cpu_counts->traffic.counts[service_index][kind];
  }
  return sum;
}

// Starts the hold of the current packet's service if `is_onset`. If a sample is due, extends the hold while
// the service's SYNs outnumber its completed handshakes.
SYNTICK_BPF_FUNCTION int update_flood_hold(int is_onset) {
  constexpr uint32_t kSampleIntervalMs = 500;
  constexpr int64_t kMinExcessSynRate = 50;
  constexpr int64_t kMinExcessPercent = 10;

  const Context context;
  const uint8_t service_index = context.scratch->service_index;
  FloodHold* hold = &bpf::get_element(flood_holds, service_index);
  const uint64_t now = call_helper<BPF_FUNC_jiffies64, uint64_t>();
  if (is_onset) {
    hold->end_time = now + convert_to_jiffies(context, kFloodHoldMs);
  }
  const uint64_t due_time = hold->next_sample_time;
  const uint64_t next_due_time = now + convert_to_jiffies(context, kSampleIntervalMs);
  if (now < due_time || !__sync_bool_compare_and_swap(&hold->next_sample_time, due_time, next_due_time))
    return 0;
  const auto elapsed_ms =
      static_cast<int64_t>((next_due_time - due_time) * context.configuration->jiffy_us / 1000);
  // Not from `now`: only a SYN takes a sample, so the flood may have ended long ago.
  const uint64_t end_time = due_time + convert_to_jiffies(context, kFloodHoldMs);

  const auto count_since = [&](TrafficKind kind, uint64_t previous_count) __attribute__((always_inline)) {
    return static_cast<int64_t>(sum_traffic_counts(service_index, static_cast<uint32_t>(kind)) -
                                previous_count);
  };
  const int64_t syn_count = count_since(TrafficKind::kSyn, hold->syn_count);
  const int64_t handshake_count = count_since(TrafficKind::kHandshake, hold->handshake_count);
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

// For a SYN that finds `listener`. Under a flood, a sample of the SYNs is enough.
SYNTICK_INLINE bool detect_flood(const Scratch& scratch, const tcp_sock* listener) {
  FloodHold* hold = find_value(flood_holds, scratch.service_index);
  if (hold == nullptr) return false;
  const uint64_t now = call_helper<BPF_FUNC_jiffies64, uint64_t>();
  const bool is_held = now < hold->end_time;
  if (!is_held && is_flooded(listener)) {
    update_flood_hold(true);
  } else if (now >= hold->next_sample_time && (is_held || has_many_stale_handshakes(listener))) {
    update_flood_hold(false);
  }
  return now < hold->end_time;
}

SYNTICK_INLINE bool has_flood_hold(const Scratch& scratch) {
  const FloodHold* hold = find_value(flood_holds, scratch.service_index);
  return hold != nullptr && call_helper<BPF_FUNC_jiffies64, uint64_t>() < hold->end_time;
}

// Most probes complete no handshake, so those of `syntick watch` would keep a hold from ending.
SYNTICK_BPF_FUNCTION int count_probe_syn(uint32_t service_index) {
  if (FloodHold* hold = find_value(flood_holds, service_index)) __sync_fetch_and_add(&hold->probe_count, 1);
  return 0;
}

}  // namespace syntick::server
