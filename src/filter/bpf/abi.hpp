// The memory that the filter process shares with its XDP program. Freestanding: also compiled to BPF.
#pragma once

#include "cookie/keys.hpp"
#include "packet/ethernet.hpp"
#include "packet/traffic.hpp"
#include "responder/filter_state.hpp"

namespace syntick {

inline constexpr uint32_t kMaxXdpQueues = 512;
// The state of a bond's member that the process does not know yet. It never has a heartbeat, so its SYNs are
// returned, and it is the only one that several CPUs may write at once.
inline constexpr uint32_t kUnassignedQueueIndex = kMaxXdpQueues - 1;

// The states of one member's receive queues.
struct XdpQueueRange {
  uint32_t first_index;
  uint32_t count;
};

// Fixed when the program is loaded, so the verifier removes the code that they disable.
struct XdpSettings {
  bool is_offload;
  bool is_aggregate;  // the program runs on several devices, such as a bond's members
};

// Written by the worker that serves the queue.
struct alignas(64) XdpHeartbeat {
  uint64_t deadline_ns;  // CLOCK_MONOTONIC; later SYNs are forwarded to the servers, and the keys are unused
  uint32_t key_set_index;
  LiveKeys key_sets[2];  // the worker writes the one that is not in use
};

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
  uint64_t packets[kOutcomeCount];  // excludes bypassed and redirected SYNs
  uint64_t completions[kValidationCount];
  uint64_t bypassed_syns;    // forwarded because the process was dead or paused
  uint64_t redirected_syns;  // given to an AF_XDP socket

  // The frames whose verdict was XDP_TX.
  uint64_t get_returned_count() const {
    uint64_t count = bypassed_syns;
    for (uint32_t index = 0; index < kOutcomeCount; ++index)
      count += get_verdict(static_cast<Outcome>(index)) == Verdict::kDrop ? 0 : packets[index];
    return count;
  }
};

// One receive queue. The kernel polls a queue on one CPU at a time, so the program needs no atomics.
struct XdpQueueState {
  XdpHeartbeat heartbeat;
  MacAddress mac_address;  // the interface's
  uint32_t index;          // of this state, and of the queue's socket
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
