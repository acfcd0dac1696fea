#include "admission/admission.hpp"

#include <algorithm>

#include "admission/initial_timestamp.hpp"
#include "responder/classify.hpp"

namespace syntick {
namespace {

// The share of max_connections that is reserved for cookies in flight.
constexpr uint32_t kHeadroomDivisor = 8;

Action get_action(Reason reason) {
  switch (reason) {
    case Reason::kExistingConnection:
      return Action::kDeliver;
    case Reason::kAccepted:
      return Action::kAccept;
    case Reason::kReplacedTimeWait:
    case Reason::kReplacedAbandoned:
      return Action::kReplace;
    case Reason::kProbeStarted:
      return Action::kProbe;
    case Reason::kServerFull:
    case Reason::kDeadSession:
      return Action::kReset;
    default:
      return Action::kDrop;
  }
}

// Measured in journal/dead-session-search.md.
uint32_t get_default_search_hash_rate(const Responder& responder) {
  if (responder.get_instruction_set() == InstructionSet::kAvx512) return 160'000'000;
  return responder.get_instruction_set() == InstructionSet::kAvx2 ? 60'000'000 : 20'000'000;
}

int32_t get_max_announced_window(const LiveKeys& keys) {
  uint16_t window = 0;
  for (const SlotKey& key : std::span(keys.keys, keys.count)) window = std::max(window, key.server.window);
  return window;
}

}  // namespace

Admission::Admission(const AdmissionConfig& config, const Responder& responder, ReplaySet& replay_set)
    : max_connections_(config.max_connections),
      responder_(responder),
      replay_set_(replay_set),
      search_budget_(
          config.max_search_hash_rate.value_or(get_default_search_hash_rate(responder)) / config.worker_count,
          config.hash_key) {}

bool Admission::should_answer_syns(uint32_t connection_count) const {
  return connection_count < max_connections_ - max_connections_ / kHeadroomDivisor;
}

Decision Admission::decide(const Segment& segment, const TupleState& tuple, uint32_t connection_count,
                           const LiveKeys& keys, int64_t now_ms) {
  Decision decision{};
  decision.reason = find_reason(segment, tuple, connection_count, keys, now_ms, decision.handshake);
  decision.action = get_action(decision.reason);
  if (decision.action == Action::kAccept || decision.action == Action::kReplace) {
    decision.initial_timestamp = find_initial_timestamp(keys, segment, decision.handshake);
  }
  counters_.decisions[static_cast<size_t>(decision.reason)].add();
  return decision;
}

void Admission::record_connection(const Segment& completion) {
  replay_set_.insert(completion);
  counters_.connections_accepted.add();
}

void Admission::record_refusal(const Segment& completion, int64_t now_ms) {
  recent_refusals_.insert(completion, now_ms);
  counters_.decisions[static_cast<size_t>(Reason::kServerFull)].add();
}

// The connection comes first and the cookie second: some mid-stream segments validate by chance.
Reason Admission::find_reason(const Segment& segment, const TupleState& tuple, uint32_t connection_count,
                              const LiveKeys& keys, int64_t now_ms, Handshake& handshake) {
  const bool is_in_use = tuple.kind != TupleState::kUnused;
  const bool is_candidate = segment.is_completion_candidate() && is_unicast_source(segment.flow.source) &&
                            !(segment.flow.source == segment.flow.destination);
  if (is_in_use && (tuple.is_in_window || !is_candidate || keys.count == 0)) {
    return Reason::kExistingConnection;
  }
  if (!is_candidate) return Reason::kNotCompletion;
  if (keys.count == 0) return Reason::kNoKeyring;

  if (!validate_completion(keys, segment, handshake)) {
    counters_.invalid_completions.add();
    return is_in_use ? Reason::kExistingConnection : classify_unknown_segment(segment, keys, now_ms);
  }
  counters_.valid_completions.add();
  if (replay_set_.contains(segment)) return Reason::kReplay;
  if (tuple.kind != TupleState::kOpen) {
    if (recent_refusals_.contains(segment, now_ms)) return Reason::kServerFull;
    if (connection_count >= max_connections_) {
      recent_refusals_.insert(segment, now_ms);
      return Reason::kServerFull;
    }
    return is_in_use ? Reason::kReplacedTimeWait : Reason::kAccepted;
  }
  const ProbeTracker::Status status =
      probe_tracker_.observe_completion(segment, tuple.last_receive_ms, now_ms);
  if (status == ProbeTracker::Status::kAbandoned) return Reason::kReplacedAbandoned;
  return status == ProbeTracker::Status::kStarted ? Reason::kProbeStarted : Reason::kProbePending;
}

// A client that has only the SYN-ACK can send from offset -1 (a keepalive) to the end of the announced
// window.
Reason Admission::classify_unknown_segment(const Segment& segment, const LiveKeys& keys, int64_t now_ms) {
  const int32_t first_offset = -1;
  const int32_t last_offset = get_max_announced_window(keys) + 1;
  const uint32_t hash_count = keys.count * static_cast<uint32_t>(last_offset - first_offset + 1);
  if (!search_budget_.charge_search(segment, hash_count, now_ms)) return Reason::kSearchBudgetExhausted;
  counters_.searches.add();
  return responder_.search_cookie(keys, segment, first_offset, last_offset) ? Reason::kEarlySegment
                                                                            : Reason::kDeadSession;
}

}  // namespace syntick
