// The rare admission cases, which need a timer or a search (docs/admission.md). Shared by `syntick server`
// and the simulated server. It has no sockets or clocks, and serves one thread.
#pragma once

#include <optional>

#include "admission/held_segment_table.hpp"
#include "admission/replay_set.hpp"
#include "base/counter.hpp"
#include "responder/responder.hpp"
#include "responder/token_bucket.hpp"

namespace syntick {

struct DeferralHandlerConfig {
  SipKey hash_key{};  // random
  // Hashes per second for dead-session searches, each of which costs one per live key and byte of the
  // announced window. The default is about a third of a core on the responder's instruction set.
  std::optional<uint32_t> max_search_hash_rate{};
  uint32_t search_burst_ms = 40;  // this much of that budget may be granted at once
};

// A client that waits for a greeting sends its completion once. So the handler holds a copy, and the server
// submits that to admission again until the replay set has its result.
class DeferralHandler {
 public:
  static constexpr int64_t kRetryIntervalMs = 300;
  // Linux keeps a half-open connection for 63 s, and its own cookies are valid for 60 s at least.
  static constexpr int64_t kMaxHoldMs = 60'000;

  // Keeps references to `responder` and both storages, and takes over the segments in the latter. Times are
  // monotonic.
  DeferralHandler(const DeferralHandlerConfig& config, const Responder& responder,
                  const ReplaySet& replay_set, HeldSegments& storage, HeldSegments& overflow_storage);

  // The server then resets the segment for kDeadSession and kRefused, replaces the connection for
  // kReplacedAbandoned, and sends it a keepalive if `is_probe_due`. For kUnknownSegment it gets the final
  // reason from search_segment(), at once or later.
  struct Result {
    Reason reason;
    bool is_probe_due = false;
    bool is_client_probe_due = false;  // send make_client_keepalive() too
    bool is_submission_due = false;    // submit the tuple's held completion at once
  };
  Result handle_segment(const Deferral& deferral, const LiveKeys& keys, int64_t now_ms);
  // Returns kEarlySegment or kDeadSession.
  Reason search_segment(const Deferral& deferral, const LiveKeys& keys);

  // After kReplacedAbandoned or `is_submission_due`.
  const Deferral& get_held_completion(const Flow& flow) {
    return held_segments_.find_segment(flow)->deferral;
  }
  // True if `segment` repeats a held completion whose cookie was valid.
  bool is_held_as_valid(const Segment& segment);
  // For such a segment once its key has expired. Only a submission can open its connection then.
  void resume_submissions(const Segment& segment) {
    held_segments_.find_segment(segment.flow)->has_data = false;
  }

  // The tuple's held segment, if any, is not submitted again.
  void cancel_hold(const Flow& flow) {
    if (HeldSegment* held = held_segments_.find_segment(flow)) held->is_finished = true;
  }

  // Call when the server has answered a client's SYN itself. No filter is answering then, so no key is
  // missing.
  void record_own_handshake(int64_t now_ms) { own_handshake_ms_ = now_ms; }

  // The server submits the segment again as a bare ACK, or may reset its client if the reason is kRefused.
  // Call it until it returns nothing.
  std::optional<Deferral> pop_due_segment(const LiveKeys& keys, int64_t now_ms);
  std::optional<int64_t> get_next_due_ms() const { return held_segments_.get_next_due_ms(); }

  uint64_t get_search_count() const { return search_count_.get(); }

 private:
  HeldSegment* hold_segment(const Deferral& deferral, int64_t now_ms);
  bool is_obsolete(const HeldSegment& held, int64_t now_ms) const;
  int64_t compute_due_ms(const HeldSegment& held, int64_t now_ms) const;
  Reason hold_completion(const Deferral& deferral, int64_t now_ms);
  void hold_until_key(Deferral deferral, int64_t now_ms);
  bool confirm_client(const Deferral& deferral);
  Result probe_connection(const Deferral& deferral, int64_t now_ms);
  Reason handle_unknown_segment(const Deferral& deferral, const LiveKeys& keys, int64_t now_ms);
  void count_suspected_handshake(const Deferral& deferral, int64_t now_ms);
  bool may_lack_key(const RetransmissionRecord& retransmission, int64_t now_ms);

  const Responder& responder_;
  ReplaySet replay_set_;
  HeldSegmentTable held_segments_;
  RateLimit first_search_limit_{};
  RateLimit repeat_search_limit_{};
  TokenBucket first_search_bucket_;
  TokenBucket repeat_search_bucket_;
  std::optional<int64_t> own_handshake_ms_;
  std::map<uint64_t, int64_t> overload_end_ms_;  // by the hash of the destination
  uint32_t suspected_handshake_count_ = 0;
  int64_t suspicion_end_ms_ = 0;
  Counter search_count_;
};

}  // namespace syntick
