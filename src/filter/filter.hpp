// One filter worker's verdicts and counters. Has no socket or clock, and never allocates.
#pragma once

#include "filter/limits/limiter.hpp"
#include "filter/policy.hpp"
#include "node/published.hpp"
#include "probe/log.hpp"
#include "responder/traffic_counter.hpp"
#include "sample/batch_sampler.hpp"
#include "screen/segment_screen.hpp"

namespace syntick {

// Written by one worker; any thread may read them.
struct FilterCounters {
  Counter packets[kOutcomeCount];
  Counter completions[kValidationCount];
  Counter queue_overflows;
  TrafficCounter traffic;
};

class Filter {
 public:
  // All workers of a node share one `state`.
  explicit Filter(const ServiceSet& services, std::shared_ptr<FilterState> state = make_filter_state(),
                  InstructionSet instruction_set = get_supported_instruction_sets().back());

  // Takes its services from `updates` from the next update_load() on. `updates` must outlive the filter.
  void follow_services(const Published<ServiceSet>& updates) { service_updates_ = &updates; }
  // Likewise.
  void follow_limits(const Published<Limits>& updates) { limiter_.follow_limits(updates); }

  // Recognizes probes, unless `log` is null. It must outlive the filter.
  void set_probe_log(ProbeLog* log) { probe_log_ = log; }
  SegmentScreen& get_screen() { return screen_; }
  void set_sample_ring(SampleRing& ring) { sampler_.set_ring(ring); }

  // See Responder::set_prefetch_queue().
  void set_prefetch_queue(PrefetchQueue* queue) {
    responder_.set_prefetch_queue(queue);
    screen_.set_prefetch_queue(queue);
  }
  // Lets replies overwrite their SYNs; see Responder::process_in_place().
  void allow_in_place_replies() { allows_in_place_replies_ = true; }
  const ServiceSet& get_services() const { return responder_.get_services(); }

  // Call before the batches of each receive call.
  void update_load(int64_t monotonic_ns, const QueueState& queue);

  // Takes up to kMaxBatchSize packets. For packet i, the caller sends get_reply(i), passes the packet or
  // drops it, as get_verdict(outcomes[i]) says. The result is valid until the next call.
  const BatchResult& process_batch(std::span<const PacketView> packets, const LiveKeys& keys);

  // Packets that were dropped before the queue, which are no reason to shed.
  void count_early_drops(uint64_t count) { counters_.queue_overflows.add(count); }

  bool is_backlogged() const { return shed_state_.shedder.is_backlogged(); }
  const FilterCounters& get_counters() const { return counters_; }

 private:
  void concentrate_shedding();
  bool pass_syns_on_standby(std::span<const PacketView> packets, bool is_in_place);
  void pass_known_syns(std::span<const PacketView> packets);
  void handle_probes(std::span<const PacketView> packets, const LiveKeys& keys);
  uint32_t count_outcomes(uint32_t packet_count);
  void validate_segments(std::span<const PacketView> packets, const LiveKeys& keys, uint32_t segment_count);
  void record_completions(std::span<const PacketView> packets, const LiveKeys& keys,
                          const CompletionCounts& counts, uint64_t weight);

  Responder responder_;
  SegmentScreen screen_;
  const Published<ServiceSet>* service_updates_ = nullptr;
  uint64_t services_version_ = 0;
  bool allows_in_place_replies_ = false;
  ProbeLog* probe_log_ = nullptr;
  BatchSampler sampler_;
  std::shared_ptr<FilterState> state_;
  QueueShedState shed_state_{};
  uint32_t deferred_shed_share_ = 0;
  uint64_t now_ns_ = 0;
  uint64_t queue_delay_ns_ = 0;
  TokenBucket validation_bucket_;
  uint64_t skipped_segment_count_ = 0;  // since the last batch that was validated
  BatchResult result_{};
  FilterCounters counters_;
  Limiter limiter_;
};

}  // namespace syntick
