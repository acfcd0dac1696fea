// The memory that the filter process shares with its XDP program. Freestanding: also compiled to BPF.
#pragma once

#include "lease/key_lease.hpp"
#include "packet/ethernet.hpp"
#include "packet/traffic.hpp"
#include "responder/filter_state.hpp"

namespace syntick {

// A token bucket in which a token is one nanosecond.
struct TimeBudget {
  static constexpr uint64_t kCapacityNs = 50'000'000;

  uint64_t balance_ns;

  SYNTICK_INLINE void add_time(uint64_t elapsed_ns, uint64_t cost_ns) {
    const uint64_t capacity_ns = cost_ns > kCapacityNs ? cost_ns : kCapacityNs;
    balance_ns = balance_ns + elapsed_ns < capacity_ns ? balance_ns + elapsed_ns : capacity_ns;
  }
  SYNTICK_INLINE bool try_charge(uint64_t cost_ns) {
    if (balance_ns < cost_ns) return false;
    balance_ns -= cost_ns;
    return true;
  }
};

struct XdpCounters {
  uint64_t packets[kOutcomeCount];  // excludes bypassed SYNs
  uint64_t completions[kValidationCount];
  uint64_t bypassed_syns;  // returned because the key lease had ended

  // The frames whose verdict was XDP_TX.
  uint64_t get_returned_count() const {
    uint64_t count = bypassed_syns;
    for (uint32_t index = 0; index < kOutcomeCount; ++index)
      count += get_verdict(static_cast<Outcome>(index)) == Verdict::kDrop ? 0 : packets[index];
    return count;
  }
};

// Only the program on that CPU writes it, so it needs no atomics. Each process starts with new ones.
struct alignas(64) XdpCpuState {
  CachedEpoch lease;       // as of `jiffies`
  MacAddress mac_address;  // the interface's
  uint64_t jiffies;
  uint64_t monotonic_ns;            // as of `jiffies`
  SharedWord<uint32_t> shed_share;  // of kFullShare; the process raises it while the queue overflows
  QueueShedState shed_state;
  TimeBudget validation_budget;
  uint64_t sample_weight;  // completion candidates since the last one that was validated
  XdpCounters counters;
  TrafficCounts traffic;

  SYNTICK_INLINE uint32_t get_reply_share() const { return kFullShare - shed_share.load(); }
};

struct XdpServices {
  uint32_t set_index;
  ServiceSet sets[2];  // the process writes the one that is not in use
};

}  // namespace syntick
