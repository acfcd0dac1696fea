// Runs the admission core on the segments that Linux has no connection for, and carries out its decisions.
// Each worker has a fixed share of the flows. The workers have only the replay memory in common.
#pragma once

#include "admission/admission.hpp"
#include "keyring/reader.hpp"
#include "node/worker_context.hpp"
#include "server/injector.hpp"
#include "server/prober.hpp"
#include "server/programs.hpp"
#include "server/recent_opens.hpp"

namespace syntick::kernel {

class AdmissionWorker {
 public:
  AdmissionWorker(const Programs& programs, uint32_t worker_index, const Injector& injector,
                  const Settings& settings, const AdmissionConfig& config, const Responder& responder,
                  const KeyReader& key_reader);

  void run(WorkerContext& context);

  const AdmissionCounters& get_counters() const { return admission_.get_counters(); }
  uint64_t get_outcome_count(Outcome outcome) const {
    return outcome_counts_[static_cast<size_t>(outcome)].get();
  }
  uint64_t get_injection_failure_count() const { return injection_failure_count_.get(); }

 private:
  struct QueuedSegment {
    Segment segment;
    PacketView packet;
    const FrameHeader* header;
    bool is_handled;
  };

  std::span<QueuedSegment> parse_batch(std::span<const PacketView> packets);
  void admit_segment(const QueuedSegment& queued, std::span<QueuedSegment> later_segments,
                     const LiveKeys& keys, int64_t now_ms);
  void open_connection(const QueuedSegment& completion, std::span<QueuedSegment> later_segments,
                       const Decision& decision);
  TupleState get_tuple_state(const SocketSnapshot& socket, int64_t now_ms) const;
  void discard_socket(const EthernetHeader& header, const Flow& flow, const SocketSnapshot& socket);
  void inject_frame(const EthernetHeader& header, PacketView packet, const Command& command);
  bool record_result(std::span<const uint8_t> record);

  ServiceSet services_;
  SharedState& state_;
  const Injector& injector_;
  KeyReader key_reader_;
  FrameQueue segment_queue_;
  RingReader result_queue_;
  Prober prober_;
  ReplaySet replay_set_;
  Admission admission_;
  RecentOpens recent_opens_;
  int64_t jiffy_ns_;
  std::array<QueuedSegment, FrameQueue::kBatchSize> batch_{};
  std::array<Counter, kOutcomeCount> outcome_counts_;
  Counter injection_failure_count_;
};

}  // namespace syntick::kernel
