// The rare admission cases, which need a timer or a search (docs/admission.md). Shared by `syntick server`
// and the simulated server. It has no sockets or clocks, and serves one thread.
#pragma once

#include "admission/dead_session_search.hpp"
#include "admission/held_completions.hpp"
#include "admission/late_key_detector.hpp"

namespace syntick {

struct DeferralHandlerConfig {
  SipKey hash_key{};  // random
  // For DeadSessionSearch.
  std::optional<uint32_t> max_search_hash_rate{};
  uint32_t search_burst_ms = 40;
};

class DeferralHandler {
 public:
  // Keeps references to `responder` and both storages, and takes over the segments in the latter. Times are
  // monotonic.
  DeferralHandler(const DeferralHandlerConfig& config, const Responder& responder,
                  const ReplaySet& replay_set, HeldSegments& storage, HeldSegments& overflow_storage)
      : held_completions_(replay_set, storage, overflow_storage, config.hash_key),
        search_(responder, replay_set, config.max_search_hash_rate, config.search_burst_ms) {}

  // The server then resets the segment for kDeadSession and kRefused. For kUnknownSegment it gets the final
  // reason from search_segment(), at once or later.
  Reason handle_segment(const Deferral& deferral, const LiveKeys& keys, int64_t now_ms);
  Reason search_segment(const Deferral& deferral, const LiveKeys& keys) {
    return search_.search_segment(deferral, keys);
  }

  // Call when the server has answered a client's SYN itself. No filter is answering then, so no key is
  // missing.
  void record_own_handshake(int64_t now_ms) { late_key_detector_.record_own_handshake(now_ms); }

  HeldCompletions& get_held_completions() { return held_completions_; }
  std::optional<int64_t> get_next_due_ms() const { return held_completions_.get_next_due_ms(); }
  uint64_t get_search_count() const { return search_.get_search_count(); }

 private:
  void hold_until_key(Deferral deferral, int64_t now_ms);
  Reason handle_unknown_segment(const Deferral& deferral, const LiveKeys& keys, int64_t now_ms);

  HeldCompletions held_completions_;
  DeadSessionSearch search_;
  LateKeyDetector late_key_detector_;
};

}  // namespace syntick
