// The memory that the filter process shares with its XDP program. Freestanding: also compiled to BPF.
#pragma once

#include "filter/bpf/overload_controller.hpp"
#include "lease/key_lease.hpp"
#include "packet/ethernet.hpp"
#include "packet/traffic.hpp"
#include "responder/filter_state.hpp"

namespace syntick {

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
  uint64_t monotonic_ns;  // at most one tick old
  BacklogEstimator backlog;
  OverloadController overload;
  uint64_t sampled_syn_count;  // as of the last sample of `backlog`
  bool is_shedding_enabled;
  uint32_t sample_phase;
  QueueShedState shed_state;
  TokenBucket validation_bucket;
  uint64_t sample_weight;  // completion candidates since the last one that was validated
  XdpCounters counters;
  TrafficCounts traffic;
};

struct XdpServices {
  uint32_t set_index;
  ServiceSet sets[2];  // the process writes the one that is not in use
};

}  // namespace syntick
