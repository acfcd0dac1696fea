// Runs the handler on the segments that the steering program defers, and carries out its decisions.
#pragma once

#include <vector>

#include "admission/deferral_handler.hpp"
#include "admission/former_keys.hpp"
#include "bpf/ring_reader.hpp"
#include "directory/directory.hpp"
#include "keyring/reader.hpp"
#include "node/worker_context.hpp"
#include "server/completion/completion_repeater.hpp"
#include "server/completion/filter_evidence.hpp"
#include "server/completion/search_queue.hpp"
#include "server/loader/injector.hpp"
#include "server/loader/programs.hpp"

namespace syntick::server {

class UpcallWorker {
 public:
  UpcallWorker(const Programs& programs, const Injector& injector, const KeyReader& key_reader,
               const directory::Directory& directory);

  void run(WorkerContext& context);

  // For any thread. These decisions are apart from those that the program counts.
  uint64_t get_decision_count(Reason reason) const {
    return decision_counts_[static_cast<size_t>(reason)].get();
  }
  uint64_t get_search_count() const { return deferral_handler_.get_search_count(); }
  uint64_t get_injection_failure_count() const { return injection_failure_count_.get(); }

 private:
  void update_keys(int64_t now_ms);
  void handle_upcall(const Deferral& deferral);
  bool complete_before_keepalive(Deferral deferral);
  void submit_segment(const Deferral& deferral, int64_t now_ms);
  bool submit_due_segments(int64_t now_ms);
  bool is_settled(const Deferral& deferral) const;
  bool detect_ack_flood(int64_t now_ms);
  bool run_search(int64_t now_ms);
  void provide_expired_key(const Deferral& deferral, int64_t now_ms);
  void apply_decision(const Deferral& deferral, Reason reason);
  void submit_dropped_completions(int64_t now_ms);
  void track_own_handshakes(int64_t now_ms);
  void inject_segment(const Deferral& deferral, Stage stage);

  const Programs& programs_;
  const Injector& injector_;
  const directory::Directory& directory_;
  int expired_keys_map_;
  KeyReader key_reader_;
  Responder responder_;
  DeferralHandler deferral_handler_;
  HeldCompletions& held_completions_ = deferral_handler_.get_held_completions();
  SearchQueue searches_;
  RingReader queue_;
  CompletionRepeater repeater_;
  LiveKeys keys_{};  // the program's
  FormerKeys former_keys_;
  uint32_t batch_size_ = 0;
  std::vector<Deferral> dropped_acks_;  // a ring of the last bare ACKs that got no search
  uint64_t dropped_ack_count_ = 0;
  uint64_t own_handshake_count_ = 0;
  FilterEvidence filter_evidence_;
  uint64_t invalid_completion_count_ = 0;
  int64_t flood_sample_ms_ = 0;  // when that was read
  bool is_flooded_ = false;
  Counter decision_counts_[kReasonCount];
  Counter injection_failure_count_;
};

}  // namespace syntick::server
