// Keeps a service usable while completed handshakes arrive faster than it can accept them
// (journal/handshake-floods.md). Its SYNs then get cookies, which spares each connection a half-open socket,
// and its accept queue is kept for the clients that behave like players.
#pragma once

#include "server/bpf/kernel/accept_queues.hpp"
#include "server/bpf/load/flood_holds.hpp"
#include "server/bpf/packet/client_hash.hpp"

namespace syntick::server {

// How many eighths of a congested service's accept queue may be in use. A client repeats a refused SYN, but
// not a completion without data. So SYNs are refused first, and held completions crowd them out.
inline constexpr uint32_t kFirstSynLimit = 2;
inline constexpr uint32_t kRepeatedSynLimit = 6;
inline constexpr uint32_t kBareCompletionLimit = 7;  // the rest is for completions with data

// The times are in jiffies.
struct alignas(64) Congestion {
  uint64_t end_time;
  uint64_t next_sample_time;
  uint64_t handshake_count;  // of all CPUs, at the last sample
};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, Congestion, kMaxServices> congestions{};

// Direct-mapped. An entry is a SYN's fingerprint, with the time of its refusal in the low byte.
struct RefusedSyns {
  static constexpr uint32_t kIndexBitCount = 20;
  static constexpr uint32_t kTimeUnitUs = 128'000;

  uint32_t entries[1 << kIndexBitCount];
};
SYNTICK_BPF_MAP Map<BPF_MAP_TYPE_ARRAY, uint32_t, RefusedSyns, 1> refused_syns{};

// For a packet that finds a long accept queue. Two of those in consecutive intervals start or extend the
// congestion if many connections have opened between them, which neither a burst nor a stall does.
SYNTICK_BPF_FUNCTION int sample_congestion() {
  constexpr uint32_t kSampleIntervalMs = 200;
  constexpr uint32_t kHoldMs = 5000;
  // Below this, syntick's work is a small part of a core, and so not what the application lacks.
  constexpr uint64_t kMinStartRate = 5000;
  constexpr uint64_t kMinHoldRate = 500;

  const Context context;
  const uint8_t service_index = context.scratch->service_index;
  Congestion& congestion = bpf::get_element(congestions, service_index);
  const uint64_t now = call_helper<BPF_FUNC_jiffies64, uint64_t>();
  const uint64_t due_time = congestion.next_sample_time;
  const uint64_t interval = convert_to_jiffies(context, kSampleIntervalMs);
  if (now < due_time || !__sync_bool_compare_and_swap(&congestion.next_sample_time, due_time, now + interval))
    return 0;
  const uint64_t total_count =
      sum_traffic_counts(service_index, static_cast<uint32_t>(TrafficKind::kHandshake));
  const uint64_t count = total_count - congestion.handshake_count;
  congestion.handshake_count = total_count;
  const uint64_t elapsed_us = (now - due_time + interval) * context.configuration->jiffy_us;
  const uint64_t min_rate = now < congestion.end_time ? kMinHoldRate : kMinStartRate;
  if (now - due_time <= interval && 1'000'000 * count >= min_rate * elapsed_us)
    congestion.end_time = now + convert_to_jiffies(context, kHoldMs);
  return 0;
}

// A client repeats its SYN after 1 s, whereas a simple bot sends each one once. Returns whether the current
// SYN was refused long enough ago, and otherwise records it.
SYNTICK_BPF_FUNCTION int is_refused_syn_repeat() {
  constexpr uint8_t kMinAge = 4;  // in RefusedSyns::kTimeUnitUs
  const Context context;
  const Segment& syn = context.scratch->segment;
  const uint32_t hash = hash_client(syn.flow);
  uint32_t& entry = bpf::get_singleton(refused_syns).entries[hash >> (32 - RefusedSyns::kIndexBitCount)];
  const auto now = static_cast<uint8_t>(call_helper<BPF_FUNC_jiffies64, uint64_t>() *
                                        context.configuration->jiffy_us / RefusedSyns::kTimeUnitUs);
  if ((entry ^ hash ^ syn.sequence) <= UINT8_MAX) return static_cast<uint8_t>(now - entry) >= kMinAge;
  entry = (hash ^ syn.sequence) >> 8 << 8 | now;
  return false;
}

// For a SYN or a completion that finds `listener`. Only a full queue starts a congestion.
SYNTICK_INLINE bool detect_congestion(const Scratch& scratch, const tcp_sock* listener) {
  const Congestion* congestion = find_value(congestions, scratch.service_index);
  if (congestion == nullptr) return false;
  const uint64_t now = call_helper<BPF_FUNC_jiffies64, uint64_t>();
  const bool is_congested = now < congestion->end_time;
  if (now >= congestion->next_sample_time &&
      is_accept_queue_above(listener, is_congested ? kFirstSynLimit : kWholeQueue))
    sample_congestion();
  return is_congested;
}

SYNTICK_INLINE uint32_t get_syn_queue_limit(bool is_congested, const tcp_sock* listener) {
  if (!is_congested) return kWholeQueue;
  return is_accept_queue_above(listener, kFirstSynLimit) && is_refused_syn_repeat() ? kRepeatedSynLimit
                                                                                    : kFirstSynLimit;
}

SYNTICK_INLINE uint32_t get_completion_queue_limit(bool is_congested, const Scratch& scratch) {
  return is_congested && scratch.segment.payload_size == 0 ? kBareCompletionLimit : kWholeQueue;
}

}  // namespace syntick::server
