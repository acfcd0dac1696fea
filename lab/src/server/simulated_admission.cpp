#include "server/simulated_admission.hpp"

#include "admission/initial_timestamp.hpp"
#include "base/mapped_memory.hpp"

namespace syntick::lab {
namespace {

// The share of max_connections that is reserved for cookies in flight.
constexpr uint32_t kHeadroomDivisor = 8;
constexpr size_t kMaxChallengeCount = 1 << 14;

// Unlike a full accept queue, the connection limit may last, so its completions are refused.
Action get_action(Reason reason, TupleState tuple) {
  switch (reason) {
    case Reason::kExistingConnection:
      return Action::kDeliver;
    case Reason::kAccepted:
      return Action::kAccept;
    case Reason::kReplacedTimeWait:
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

uint32_t find_initial_timestamp(const Segment& completion, const Handshake& handshake, const LiveKeys& keys) {
  return handshake.has_timestamps && completion.options.timestamp_echo == 0
             ? find_latest_timestamp(keys.keys[handshake.live_key_index], completion, handshake)
             : completion.options.timestamp_echo;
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
                                    bool is_submission, uint32_t sack_start) {
  Decision decision{};
  Challenge* challenge = tuple.state == TupleState::kOpen ? find_challenge(segment.flow) : nullptr;
  if (challenge != nullptr && !is_submission && challenge->is_answered_by(segment)) {
    const ChallengeAction action =
        challenge->handle_answer(sack_start, tuple.connection, now_ms, draw_secret(segment.flow));
    decision = {action == ChallengeAction::kSend ? Action::kChallenge : Action::kDrop,
                Reason::kProbePending,
                challenge,
                {},
                0};
    if (action == ChallengeAction::kReplace) decision.action = Action::kResubmit;
    counters_.decisions[static_cast<size_t>(decision.reason)].add();
    return decision;
  }
  AdmissionChecks checks{*this, segment, connection_count, keys, now_ms, decision.handshake};
  const Reason reason = decision.reason = decide_admission(segment, tuple.state, checks);
  if (reason == Reason::kAccepted || reason == Reason::kReplacedTimeWait || reason == Reason::kTupleInUse)
    decision.initial_timestamp = find_initial_timestamp(segment, decision.handshake, keys);
  decision.action = get_action(reason, tuple.state);
  if (reason >= Reason::kUnknownSegment) {
    Deferral deferral{segment, origin, {segment.flow.destination, segment.flow.destination_port}, reason, {},
                      now_ms,  0};
    if (reason == Reason::kTupleInUse) {
      challenge_client(deferral, tuple.connection, is_submission, decision);
    } else {
      deferral.retransmission =
          record_transmission(history_.get(), config_.deferral_handler.hash_key, segment, now_ms);
      decision.reason = deferral_handler_.handle_segment(deferral, keys, now_ms);
      if (decision.reason == Reason::kUnknownSegment)
        decision.reason = deferral_handler_.search_segment(deferral, keys);
      decision.action = get_action(decision.reason, tuple.state);
    }
  }
  if (reason == Reason::kServerFull) replay_set_.insert(segment, kReleased);
  counters_.decisions[static_cast<size_t>(decision.reason)].add();
  return decision;
}

Challenge* SimulatedAdmission::find_challenge(const Flow& flow) {
  const auto entry = challenges_.find(hash_tuple(flow));
  return entry == challenges_.end() ? nullptr : &entry->second;
}

void SimulatedAdmission::challenge_client(Deferral& deferral, const OldConnection& old, bool is_submission,
                                          Decision& decision) {
  const Segment& segment = deferral.segment;
  const uint64_t key = hash_tuple(segment.flow);
  if (challenges_.size() == kMaxChallengeCount && !challenges_.contains(key)) {
    const auto next = challenges_.upper_bound(key);  // a random one
    challenges_.erase(next == challenges_.end() ? challenges_.begin() : next);
  }
  Challenge& challenge = challenges_[key];
  decision.reason = challenge.is_for(segment) ? Reason::kProbePending : Reason::kProbeStarted;
  if (!challenge.is_for(segment)) challenge.start(segment, decision.initial_timestamp, deferral.time_ms);
  const ChallengeAction action = challenge.handle_completion(!is_submission && !is_bare_ack(segment), old,
                                                             deferral.time_ms, draw_secret(segment.flow));
  if (action == ChallengeAction::kReplace) {
    decision.action = Action::kReplace;
    decision.reason = Reason::kReplacedAbandoned;
    challenges_.erase(key);
    return;
  }
  if (action == ChallengeAction::kSend) {
    decision.action = Action::kChallenge;
    decision.challenge = &challenge;
    deferral.set_challenge_count(challenge.get_plain_count());
  } else if (action == ChallengeAction::kReset) {
    decision.action = Action::kReset;
    decision.reason = Reason::kRefused;
  }
  deferral_handler_.get_held_completions().hold_challenged_completion(deferral, deferral.time_ms);
}

void SimulatedAdmission::record_connection(const Segment& completion) {
  replay_set_.insert(completion);
  counters_.connections_accepted.add();
}

}  // namespace syntick::lab
