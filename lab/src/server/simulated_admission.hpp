// Admission for the simulated server: the rules and the handler of `syntick server`, called in turn, with a
// connection limit where Linux has an accept queue. It has no sockets or clocks, and serves one thread.
#pragma once

#include <array>
#include <map>
#include <memory>

#include "admission/challenge.hpp"
#include "admission/deferral_handler.hpp"
#include "admission/replay_set.hpp"
#include "server/recent_refusals.hpp"

namespace syntick::lab {

struct Tuple {
  TupleState state = TupleState::kUnused;
  OldConnection connection{};  // for kOpen
};

enum class Action : uint8_t {
  kDeliver,    // give the segment to the existing connection
  kAccept,     // open a connection, give it the segment, then call record_connection()
  kReplace,    // discard the existing connection silently, then as kAccept
  kChallenge,  // drop the segment, and send those of Decision::challenge
  kResubmit,   // drop the segment, and decide on the completion of Decision::challenge
  kReset,      // send make_reset(segment)
  kDrop,
};

struct Decision {
  Action action;
  Reason reason;
  const Challenge* challenge;  // valid until the next decision
  // For kAccept and kReplace.
  Handshake handshake;
  uint32_t initial_timestamp;  // from which the server's timestamps continue
};

struct AdmissionConfig {
  uint32_t max_connections = UINT32_MAX;
  DeferralHandlerConfig deferral_handler{};
};

// Written by the server's thread, read by any.
struct AdmissionCounters {
  std::array<Counter, kReasonCount> decisions;
  Counter valid_completions;
  Counter invalid_completions;
  Counter connections_accepted;
};

class SimulatedAdmission {
 public:
  // Keeps references to `responder` and `replay_set`.
  SimulatedAdmission(const AdmissionConfig& config, const Responder& responder, ReplaySet& replay_set);

  // False near the connection limit: the headroom is kept for cookies that are already issued.
  bool should_answer_syns(uint32_t connection_count) const;

  // `segment` has Outcome::kSegment. `connection_count` excludes TIME_WAIT. `now_ms` is monotonic.
  Decision decide(const Segment& segment, const Tuple& tuple, uint32_t connection_count, const LiveKeys& keys,
                  int64_t now_ms, const Deferral::Origin& origin = {}, bool is_submission = false,
                  uint32_t sack_start = 0);
  void record_connection(const Segment& completion);

  // The server calls decide() again for each of its due segments, with `is_submission`.
  DeferralHandler& get_deferral_handler() { return deferral_handler_; }
  const DeferralHandler& get_deferral_handler() const { return deferral_handler_; }
  const AdmissionCounters& get_counters() const { return counters_; }

 private:
  struct AdmissionChecks;

  Challenge* find_challenge(const Flow& flow);
  void challenge_client(Deferral& deferral, const OldConnection& old, bool is_submission, Decision& decision);
  uint64_t hash_tuple(const Flow& flow, uint32_t salt = 0) const {
    return hash_flow(config_.deferral_handler.hash_key, flow, salt);
  }
  uint64_t draw_secret(const Flow& flow) { return hash_tuple(flow, ++secret_count_); }

  AdmissionConfig config_;
  ReplaySet& replay_set_;
  std::shared_ptr<HistoryEntry[]> history_;
  std::shared_ptr<HeldSegments[]> held_segments_;
  DeferralHandler deferral_handler_;
  std::map<uint64_t, Challenge> challenges_;  // by hash_tuple()
  uint32_t secret_count_ = 0;
  RecentRefusals recent_refusals_;
  AdmissionCounters counters_;
};

}  // namespace syntick::lab
