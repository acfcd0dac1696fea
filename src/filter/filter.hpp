// One filter worker's verdicts and counters. Has no socket or clock, and never allocates.
#pragma once

#include "base/counter.hpp"
#include "responder/responder.hpp"
#include "responder/shedder.hpp"

namespace syntick {

// Written by one worker; any thread may read them.
struct FilterCounters {
  Counter packets[kOutcomeCount];
  Counter completions[kValidationCount];
  Counter queue_overflows;
};

class Filter {
 public:
  // `max_reply_rate` is in SYN-ACKs per second for this worker; 0 means no limit.
  explicit Filter(const ServiceSet& services, double max_reply_rate = 0,
                  InstructionSet instruction_set = get_supported_instruction_sets().back());

  // Call before the batches of each receive call.
  void update_load(int64_t monotonic_ns, const QueueState& queue);

  // Takes up to kMaxBatchSize packets. For packet i, the caller sends get_reply(i), passes the packet or
  // drops it, as get_verdict(outcomes[i]) says. The result is valid until the next call.
  const BatchResult& process_batch(std::span<const PacketView> packets, const LiveKeys& keys);

  bool is_backlogged() const { return shedder_.is_backlogged(); }
  const FilterCounters& get_counters() const { return counters_; }

 private:
  Responder responder_;
  Shedder shedder_;
  BatchResult result_{};
  FilterCounters counters_;
};

}  // namespace syntick
