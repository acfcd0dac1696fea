#include "server/simulated_admission.hpp"

#include "admission/initial_timestamp.hpp"
#include "base/mapped_memory.hpp"

namespace syntick::lab {
namespace {

// The share of max_connections that is reserved for cookies in flight.
constexpr uint32_t kHeadroomDivisor = 8;

// Unlike a full accept queue, the connection limit may last, so its completions are refused.
Action get_action(Reason reason, TupleState tuple) {
  switch (reason) {
    case Reason::kExistingConnection:
      return Action::kDeliver;
    case Reason::kAccepted:
      return Action::kAccept;
    case Reason::kReplacedTimeWait:
    case Reason::kReplacedAbandoned:
      return Action::kReplace;
    case Reason::kServerFull:
    case Reason::kDeadSession:
      return Action::kReset;
    case Reason::kReplay:
      return tuple == TupleState::kUnused ? Action::kReset : Action::kDrop;
    default:
      return Action::kDrop;
  }
}

}  // namespace

struct SimulatedAdmission::AdmissionChecks {
  SimulatedAdmission& admission;
  const Segment& segment;
  uint32_t connection_count;
  const LiveKeys& keys;
  int64_t now_ms;
  Handshake& handshake;

  CookieState validate_cookie() const {
    if (keys.count == 0) return CookieState::kNoKeys;
    const bool is_valid = validate_completion(keys, segment, handshake);
    (is_valid ? admission.counters_.valid_completions : admission.counters_.invalid_completions).add();
    return is_valid ? CookieState::kValid : CookieState::kInvalid;
  }

  bool is_replay() const { return admission.replay_set_.contains(segment); }

  bool is_full() const {
    if (admission.recent_refusals_.contains(segment, now_ms)) return true;
    if (connection_count < admission.config_.max_connections) return false;
    admission.recent_refusals_.insert(segment, now_ms);
    return true;
  }
};

SimulatedAdmission::SimulatedAdmission(const AdmissionConfig& config, const Responder& responder,
                                       ReplaySet& replay_set)
    : config_(config),
      replay_set_(replay_set),
      history_(map_zeroed_array<HistoryEntry>(kHistorySize)),
      held_segments_(map_zeroed_array<HeldSegments>(2)),
      deferral_handler_(config.deferral_handler, responder, replay_set, held_segments_[0],
                        held_segments_[1]) {}

bool SimulatedAdmission::should_answer_syns(uint32_t connection_count) const {
  return connection_count < config_.max_connections - config_.max_connections / kHeadroomDivisor;
}

Decision SimulatedAdmission::decide(const Segment& segment, const Tuple& tuple, uint32_t connection_count,
                                    const LiveKeys& keys, int64_t now_ms, const Deferral::Origin& origin,
                                    bool is_submission) {
  Decision decision{};
  AdmissionChecks checks{*this, segment, connection_count, keys, now_ms, decision.handshake};
  DeferralHandler::Result result{decide_admission(segment, tuple.state, checks)};
  if (result.reason >= Reason::kUnknownSegment) {
    Deferral deferral{segment,
                      origin,
                      {segment.flow.destination, segment.flow.destination_port},
                      result.reason,
                      {},
                      now_ms,
                      tuple.last_receive_ms};
    deferral.set_is_submission(is_submission);
    if (result.reason == Reason::kUnknownSegment) {
      deferral.retransmission =
          record_transmission(history_.get(), config_.deferral_handler.hash_key, segment, now_ms);
    }
    result = deferral_handler_.handle_segment(deferral, keys, now_ms);
    if (result.reason == Reason::kUnknownSegment)
      result.reason = deferral_handler_.search_segment(deferral, keys);
  }
  decision.reason = result.reason;
  decision.is_client_probe_due = result.is_client_probe_due;
  decision.action = result.is_probe_due ? Action::kProbe : get_action(result.reason, tuple.state);
  if (result.reason == Reason::kServerFull) replay_set_.insert(segment, kReleased);
  if (decision.action == Action::kAccept || decision.action == Action::kReplace ||
      decision.action == Action::kProbe) {
    const Handshake& handshake = decision.handshake;
    decision.initial_timestamp =
        handshake.has_timestamps && segment.options.timestamp_echo == 0
            ? find_latest_timestamp(keys.keys[handshake.live_key_index], segment, handshake)
            : segment.options.timestamp_echo;
  }
  counters_.decisions[static_cast<size_t>(decision.reason)].add();
  return decision;
}

void SimulatedAdmission::record_connection(const Segment& completion) {
  replay_set_.insert(completion);
  counters_.connections_accepted.add();
}

}  // namespace syntick::lab
