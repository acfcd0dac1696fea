// Decides which segments open a connection (docs/admission.md). Shared by the kernel backend and the
// simulated server. It has no sockets or clocks, does not allocate after construction, and serves one thread.
#pragma once

#include <array>
#include <optional>

#include "admission/probe_tracker.hpp"
#include "admission/recent_refusals.hpp"
#include "admission/replay_set.hpp"
#include "admission/search_budget.hpp"
#include "base/counter.hpp"
#include "responder/responder.hpp"

namespace syntick {

// The backend's connection on a segment's tuple.
struct TupleState {
  enum Kind : uint8_t { kUnused, kOpen, kTimeWait };

  Kind kind = kUnused;
  // The segment's sequence and acknowledgement numbers are both plausible for that connection.
  bool is_in_window = false;
  // Monotonic time of the connection's last in-window segment. Only read for kOpen.
  int64_t last_receive_ms = 0;
};

enum class Action : uint8_t {
  kDeliver,  // give the segment to the existing connection
  kAccept,   // open a connection, give it the segment, then call record_connection()
  kReplace,  // discard the existing connection silently, then as kAccept
  kProbe,    // drop the segment and send a keepalive on the existing connection
  kReset,    // send make_reset(segment)
  kDrop,
};

// The cause of a decision. Each reason has one action.
enum class Reason : uint8_t {
  kExistingConnection,
  kAccepted,
  kReplacedTimeWait,
  kReplacedAbandoned,
  kProbeStarted,
  kProbePending,
  kServerFull,
  kDeadSession,
  kReplay,
  kEarlySegment,  // a later segment of a handshake whose completion has not arrived
  kSearchBudgetExhausted,
  kNotCompletion,  // an RST, a SYN-ACK, no ACK flag, or a source that cannot be answered
  kNoKeyring,
};
inline constexpr uint32_t kReasonCount = static_cast<uint32_t>(Reason::kNoKeyring) + 1;

// The metric label of each Reason.
inline constexpr const char* kReasonNames[kReasonCount] = {"existing_connection",
                                                           "accepted",
                                                           "replaced_time_wait",
                                                           "replaced_abandoned",
                                                           "probe_started",
                                                           "probe_pending",
                                                           "server_full",
                                                           "dead_session",
                                                           "replay",
                                                           "early_segment",
                                                           "search_budget_exhausted",
                                                           "not_completion",
                                                           "no_keyring"};

struct Decision {
  Action action;
  Reason reason;
  // For kAccept and kReplace.
  Handshake handshake;
  uint32_t initial_timestamp;  // from which the server's timestamps continue
};

struct AdmissionConfig {
  uint32_t max_connections = UINT32_MAX;
  // Hashes per second for dead-session searches, each of which costs one per live key and byte of the
  // announced window. The default is about a third of a core on the responder's instruction set.
  std::optional<uint32_t> max_search_hash_rate{};
  SipKey hash_key{};          // random; keys the internal tables
  uint32_t worker_count = 1;  // the Admissions that share max_search_hash_rate
};

// Written by the Admission's thread, read by any.
struct AdmissionCounters {
  std::array<Counter, kReasonCount> decisions;
  Counter valid_completions;
  Counter invalid_completions;
  Counter connections_accepted;
  Counter searches;
};

class Admission {
 public:
  // Keeps references to `responder` and `replay_set`.
  Admission(const AdmissionConfig& config, const Responder& responder, ReplaySet& replay_set);

  // False near the connection limit: the headroom is kept for cookies that are already issued.
  bool should_answer_syns(uint32_t connection_count) const;

  // Optional: starts to load what decide() reads if `segment` has no valid cookie.
  void prefetch(const Segment& segment) const { search_budget_.prefetch(segment); }
  // `segment` has Outcome::kSegment. `connection_count` excludes TIME_WAIT. `now_ms` is monotonic.
  Decision decide(const Segment& segment, const TupleState& tuple, uint32_t connection_count,
                  const LiveKeys& keys, int64_t now_ms);

  // Call only once the connection has been created, so that a retransmitted completion is never taken for a
  // replay.
  void record_connection(const Segment& completion);
  // For a backend that finds itself full only when it carries out kAccept, and resets the completion.
  void record_refusal(const Segment& completion, int64_t now_ms);

  // The incoming flow of a connection whose next keepalive probe is due, if any. Call it until it returns
  // nothing, at least every 100 ms while has_pending_probes().
  std::optional<Flow> pop_due_probe(int64_t now_ms) { return probe_tracker_.pop_due_probe(now_ms); }
  bool has_pending_probes() const { return !probe_tracker_.is_empty(); }

  const AdmissionCounters& get_counters() const { return counters_; }

 private:
  Reason find_reason(const Segment& segment, const TupleState& tuple, uint32_t connection_count,
                     const LiveKeys& keys, int64_t now_ms, Handshake& handshake);
  Reason classify_unknown_segment(const Segment& segment, const LiveKeys& keys, int64_t now_ms);

  uint32_t max_connections_;
  const Responder& responder_;
  ReplaySet& replay_set_;
  SearchBudget search_budget_;
  ProbeTracker probe_tracker_;
  RecentRefusals recent_refusals_;
  AdmissionCounters counters_;
};

}  // namespace syntick
