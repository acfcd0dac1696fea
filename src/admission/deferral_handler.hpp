// The rare admission cases, which need a timer or a search (docs/admission.md). Shared by `syntick server`
// and the simulated server. It has no sockets or clocks, and serves one thread.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "admission/deferral.hpp"
#include "admission/token_bucket.hpp"
#include "base/counter.hpp"
#include "responder/responder.hpp"

namespace syntick {

struct DeferralHandlerConfig {
  SipKey hash_key{};  // random
  // Hashes per second for dead-session searches, each of which costs one per live key and byte of the
  // announced window. The default is about a third of a core on the responder's instruction set.
  std::optional<uint32_t> max_search_hash_rate{};
  // This much of that budget may be spent at once, and delays the thread's other work by a third of it.
  uint32_t search_burst_ms = 40;
};

// A client that waits for a greeting sends its completion once. So the handler holds a copy, and the server
// submits that to admission again every kRetryIntervalMs for as long as it comes back here.
class DeferralHandler {
 public:
  static constexpr int64_t kRetryIntervalMs = 300;
  static constexpr size_t kMaxHeldCount = 16384;

  // Keeps a reference to `responder`. Times are monotonic.
  DeferralHandler(const DeferralHandlerConfig& config, const Responder& responder);

  // Returns the final reason. The server then resets the segment for kDeadSession, replaces the connection
  // for kReplacedAbandoned, and sends it a keepalive if `is_probe_due`.
  struct Result {
    Reason reason;
    bool is_probe_due = false;
  };
  Result handle_segment(const Deferral& deferral, const LiveKeys& keys, int64_t now_ms);

  // Call when the server has answered a client's SYN itself. No filter is answering then, so no key is
  // missing.
  void record_own_handshake(int64_t now_ms) { own_handshake_ms_ = now_ms; }

  // A held segment that is due to be submitted again, as a bare ACK. Call it until it returns nothing.
  std::optional<Deferral> pop_due_segment(int64_t now_ms);
  std::optional<int64_t> get_next_due_ms() const;

  uint64_t get_search_count() const { return search_count_.get(); }

 private:
  struct HeldSegment {
    Deferral deferral;
    int64_t start_ms;
    int64_t last_probe_ms = 0;
    uint32_t probe_count = 0;
    bool is_renewed = true;  // since it was last submitted
    bool is_finished = false;
  };

  HeldSegment* find_held_segment(const Segment& segment);
  HeldSegment* hold_segment(const Deferral& deferral, int64_t now_ms);
  Result probe_connection(const Deferral& deferral, int64_t now_ms);
  Reason handle_unknown_segment(const Deferral& deferral, const LiveKeys& keys, int64_t now_ms);
  void count_suspected_handshake(const Deferral& deferral, int64_t now_ms);
  bool may_lack_key(const RetransmissionRecord& retransmission, int64_t now_ms);

  const Responder& responder_;
  SipKey hash_key_;
  RateLimit first_search_limit_{};
  RateLimit repeat_search_limit_{};
  TokenBucket first_search_bucket_;
  TokenBucket repeat_search_bucket_;
  std::map<uint64_t, HeldSegment> held_segments_;       // by a keyed hash of the flow
  std::deque<std::pair<int64_t, uint64_t>> due_times_;  // and keys: one for each held segment, in order
  std::optional<int64_t> own_handshake_ms_;
  uint32_t suspected_handshake_count_ = 0;
  int64_t suspicion_end_ms_ = 0;
  Counter search_count_;
};

}  // namespace syntick
