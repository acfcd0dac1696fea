#include "admission/deferral_handler.hpp"

namespace syntick {

Reason DeferralHandler::handle_segment(const Deferral& deferral, const LiveKeys& keys, int64_t now_ms) {
  switch (deferral.reason) {
    case Reason::kUnknownSegment:
      return handle_unknown_segment(deferral, keys, now_ms);
    case Reason::kOutsideWindow:
      hold_until_key(deferral, now_ms);
      return deferral.reason;
    case Reason::kTupleInUse:
      held_completions_.hold_challenged_completion(deferral, now_ms);
      return deferral.reason;
    default:
      return held_completions_.hold_blocked_completion(deferral, now_ms);
  }
}

// For a bare ACK on a tuple that is in use. If a new handshake sent it, its key has not arrived yet.
void DeferralHandler::hold_until_key(Deferral deferral, int64_t now_ms) {
  deferral.reason = Reason::kUnknownSegment;
  deferral.retransmission = {
      .is_repeat = false, .began_bare = true, .is_stream_head = false, .count = 1, .age_ms = 0};
  if (held_completions_.find_segment(deferral.segment.flow) == nullptr &&
      late_key_detector_.may_lack_key(deferral.retransmission, now_ms))
    held_completions_.hold_segment(deferral, now_ms);
}

Reason DeferralHandler::handle_unknown_segment(const Deferral& deferral, const LiveKeys& keys,
                                               int64_t now_ms) {
  if (keys.count == 0) return Reason::kNoKeyring;
  const Segment& segment = deferral.segment;
  HeldSegment* held = held_completions_.find_segment(segment.flow);
  const bool is_held = held != nullptr && !held->is_finished &&
                       held->deferral.segment.acknowledgement == segment.acknowledgement;
  const bool is_awaiting_key = is_held && held->deferral.reason == Reason::kUnknownSegment;
  if (is_held && !is_awaiting_key && held->deferral.segment.sequence != segment.sequence)
    return Reason::kEarlySegment;

  late_key_detector_.record_unknown_segment(deferral, now_ms);
  if (is_awaiting_key) {
    held->unanswered_count = 0;
    if (now_ms - held->start_ms < kKeyGraceMs) return Reason::kAwaitingKey;
    held->is_finished = true;  // its search was charged when it was held
  } else {
    if (!search_.take_budget(deferral, keys, now_ms)) {
      return deferral.retransmission.is_stream_head ? Reason::kDeadSession : Reason::kSearchBudgetExhausted;
    }
    if (held == nullptr && late_key_detector_.may_lack_key(deferral.retransmission, now_ms)) {
      return held_completions_.hold_segment(deferral, now_ms) ? Reason::kAwaitingKey
                                                              : Reason::kSearchBudgetExhausted;
    }
  }
  return Reason::kUnknownSegment;
}

}  // namespace syntick
