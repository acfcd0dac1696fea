#include "admission/deferral_handler.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

namespace syntick {
namespace {

constexpr int32_t kFirstSearchOffset = -1;
constexpr uint32_t kMinProbeCount = 3;
constexpr uint32_t kMaxProbeCount = 75;  // over 3 minutes, with the backoff
// Linux keeps a connection's last receive time in ticks of up to this length.
constexpr int64_t kReceiveTimeErrorMs = 10;
// Most of the search budget is reserved for repeats, so that an ACK flood cannot starve dead sessions.
constexpr uint32_t kFirstSearchDivisor = 64;
constexpr int64_t kOwnHandshakeLifetimeMs = 1000;
// An older report of a connection's silence would miss its answers since.
constexpr int64_t kMaxSilenceReportAgeMs = 200;
constexpr int64_t kMaxSegmentDelayMs = 2000;
constexpr uint8_t kMaxDelayedSegmentCount = 2;
// Once a connection may have answered. Linux answers every second keepalive, so this covers two lost answers.
constexpr int64_t kMinSilenceAfterAnswerMs = 1750;
// If a connection's last segment may have come just before or just after a stale completion.
constexpr int64_t kMinAmbiguousSilenceMs = 10'000;
// While neither peer of a tuple answers, the interval of probes is this fraction of the silence, up to a
// limit.
constexpr int64_t kProbeBackoffDivisor = 10;
constexpr int64_t kMaxProbeIntervalMs = 4000;
// An overload or an outage may lose a submission or its result. After this many in a row, the interval grows.
constexpr uint8_t kMaxUnansweredCount = 3;
constexpr int64_t kUnansweredRetryIntervalMs = 1000;
// An outage may also cover the deadline of a hold.
constexpr int64_t kMaxUnansweredAgeMs = 3 * DeferralHandler::kMaxHoldMs;
// A firewall's verdict on a handshake is cached for a second.
constexpr int64_t kFirewallRetryIntervalMs = 1100;
constexpr int64_t kMaxSubmissionsPerMs = 20;
// A service counts as overloaded for this long after a completion has met its full accept queue.
constexpr int64_t kOverloadLifetimeMs = 2000;

// A valid completion for which the host has no room or no permission yet.
bool is_blocked(Reason reason) { return reason == Reason::kServerFull || reason == Reason::kFirewallDropped; }

uint64_t hash_destination(const Deferral& deferral) {
  const Flow& flow = deferral.segment.flow;
  return hash_flow({}, {{}, flow.destination, 0, flow.destination_port}, 0);
}

// Forged ACKs and banned clients cannot take the room of those that wait for the application.
uint32_t get_max_stored_count(Reason reason) {
  if (reason == Reason::kUnknownSegment) return HeldSegments::kCapacity / 4;
  return reason == Reason::kFirewallDropped ? HeldSegments::kCapacity / 2 : HeldSegments::kCapacity;
}

// A stall of one service must not block another's probes, late keys and rate-limited clients.
uint32_t get_max_overflow_count(Reason reason) {
  return reason == Reason::kServerFull ? 0 : HeldSegments::kCapacity / 4;
}

// Measured in journal/dead-session-search.md.
uint32_t get_default_search_hash_rate(const Responder& responder) {
  if (responder.get_instruction_set() == InstructionSet::kAvx512) return 160'000'000;
  return responder.get_instruction_set() == InstructionSet::kAvx2 ? 60'000'000 : 20'000'000;
}

int32_t get_last_search_offset(const LiveKeys& keys) {
  uint16_t window = 0;
  for (const SlotKey& key : std::span(keys.keys, keys.count)) window = std::max(window, key.server.window);
  return window + 1;
}

}  // namespace

DeferralHandler::DeferralHandler(const DeferralHandlerConfig& config, const Responder& responder,
                                 const ReplaySet& replay_set, HeldSegments& storage,
                                 HeldSegments& overflow_storage)
    : responder_(responder),
      replay_set_(replay_set),
      held_segments_(storage, overflow_storage, config.hash_key) {
  const uint32_t rate = config.max_search_hash_rate.value_or(get_default_search_hash_rate(responder));
  const auto burst_size = static_cast<uint32_t>(uint64_t{rate} * config.search_burst_ms / 1000);
  first_search_limit_ = {rate / kFirstSearchDivisor, burst_size};
  repeat_search_limit_ = {rate - rate / kFirstSearchDivisor, burst_size};
}

DeferralHandler::Result DeferralHandler::handle_segment(const Deferral& deferral, const LiveKeys& keys,
                                                        int64_t now_ms) {
  if (deferral.reason == Reason::kUnknownSegment) return {handle_unknown_segment(deferral, keys, now_ms)};
  if (deferral.reason == Reason::kTupleInUse) return probe_connection(deferral, now_ms);
  if (deferral.reason == Reason::kOutsideWindow) {
    hold_until_key(deferral, now_ms);
    return {.reason = deferral.reason, .is_submission_due = confirm_client(deferral)};
  }
  return {hold_completion(deferral, now_ms)};
}

// A client that has only the SYN-ACK can send from offset -1 (a keepalive) to the end of the announced
// window.
Reason DeferralHandler::search_segment(const Deferral& deferral, const LiveKeys& keys) {
  search_count_.add();
  const Segment segment = deferral.make_public_segment();
  int32_t first_offset = kFirstSearchOffset;
  int32_t last_offset = get_last_search_offset(keys);
  if (!responder_.search_cookie(keys, segment, first_offset, last_offset)) return Reason::kDeadSession;

  // A connection that has ended before the server sent any data still acknowledges its cookie. A first
  // transmission may instead have overtaken a completion that has opened since.
  if (!deferral.retransmission.is_repeat) return Reason::kEarlySegment;
  while (first_offset < last_offset) {
    const int32_t middle_offset = std::midpoint(first_offset, last_offset);
    if (responder_.search_cookie(keys, segment, first_offset, middle_offset)) {
      last_offset = middle_offset;
    } else {
      first_offset = middle_offset + 1;
    }
  }
  // Its earlier bytes were acknowledged, so it had a connection, perhaps on another server. A new client may
  // retransmit its whole window, but hardly loses the first segment until its timer has backed off this far.
  constexpr uint32_t kMinBackoffMs = 3500;
  const RetransmissionRecord& retransmission = deferral.retransmission;
  if (retransmission.is_stream_head && retransmission.age_ms >= kMinBackoffMs && first_offset > 0)
    return Reason::kDeadSession;
  Segment completion = deferral.segment;
  completion.sequence -= first_offset;
  return replay_set_.contains(completion) ? Reason::kDeadSession : Reason::kEarlySegment;
}

std::optional<Deferral> DeferralHandler::pop_due_segment(const LiveKeys& keys, int64_t now_ms) {
  while (HeldSegment* held = held_segments_.pop_due_segment(now_ms)) {
    if (is_obsolete(*held, now_ms)) {
      held_segments_.erase_segment(*held);
      continue;
    }
    held_segments_.schedule_segment(*held, compute_due_ms(*held, now_ms));
    const int64_t age_ms = now_ms - held->start_ms;
    // Opened without its data, the connection would occupy the application until the client retransmits.
    if (held->has_data && (age_ms < kMaxHoldMs || held->deferral.reason == Reason::kFirewallDropped)) {
      held->is_finished = age_ms >= kMaxHoldMs;
      continue;
    }
    if (held->deferral.reason == Reason::kUnknownSegment) {
      if (Handshake handshake; validate_completion(keys, held->deferral.make_public_segment(), handshake)) {
        held->deferral.reason = Reason::kServerFull;  // now a valid completion, which must not be lost
      } else if (age_ms < kKeyGraceMs) {
        continue;
      }
    }
    if (held->unanswered_count < kMaxUnansweredCount) ++held->unanswered_count;
    Deferral due = held->deferral;
    if (held->has_data && now_ms < overload_end_ms_[hash_destination(due)]) due.reason = Reason::kRefused;
    return due;
  }
  return std::nullopt;
}

bool DeferralHandler::is_held_as_valid(const Segment& segment) {
  const HeldSegment* held = held_segments_.find_segment(segment.flow);
  return held != nullptr && !held->is_finished && held->deferral.reason != Reason::kUnknownSegment &&
         held->deferral.segment.sequence == segment.sequence &&
         held->deferral.segment.acknowledgement == segment.acknowledgement;
}

// A tuple holds one segment. Another cookie or another kind of reason starts over. Null if there is no room.
HeldSegment* DeferralHandler::hold_segment(const Deferral& deferral, int64_t now_ms) {
  HeldSegment fresh{};
  fresh.deferral = deferral;
  fresh.start_ms = is_blocked(deferral.reason) ? deferral.time_ms : now_ms;
  fresh.has_data = is_blocked(deferral.reason) && !is_bare_ack(deferral.segment);
  fresh.is_used = true;
  if (deferral.reason == Reason::kTupleInUse) fresh.deferral.retransmission = {};
  HeldSegment* held = held_segments_.find_segment(deferral.segment.flow);
  if (held == nullptr) {
    if (held_segments_.get_stored_count() < get_max_stored_count(deferral.reason))
      return &held_segments_.insert_segment(fresh, compute_due_ms(fresh, now_ms));
    if (held_segments_.get_overflow_count(deferral.reason) < get_max_overflow_count(deferral.reason))
      return held_segments_.insert_overflow_segment(fresh, compute_due_ms(fresh, now_ms));
    return nullptr;
  }
  const Reason held_reason = std::exchange(held->deferral.reason, deferral.reason);
  if (held->deferral.segment.acknowledgement != deferral.segment.acknowledgement) {
    *held = fresh;
  } else if (held_reason != deferral.reason && !(is_blocked(held_reason) && is_blocked(deferral.reason))) {
    fresh.deferral.time_ms = held->deferral.time_ms;  // a connection that was active since then is not older
    *held = fresh;
  }
  held->unanswered_count = 0;
  return held;
}

bool DeferralHandler::is_obsolete(const HeldSegment& held, int64_t now_ms) const {
  // A client with data is served without its entry, so it makes room for those that are not.
  if (held.has_data && held_segments_.get_stored_count() > HeldSegments::kCapacity / 4 * 3) return true;
  const bool has_lapsed =
      held.deferral.reason == Reason::kUnknownSegment
          ? held.unanswered_count != 0
          : held.unanswered_count >= kMaxUnansweredCount && now_ms - held.start_ms >= kMaxUnansweredAgeMs;
  return held.is_finished || has_lapsed || replay_set_.contains(held.deferral.segment) ||
         (held.unanswered_count != 0 && replay_set_.contains(held.deferral.segment, kReleased));
}

// A firewall sees attempts about as often as a Linux client retransmits its SYN: five times at the base
// interval, which then doubles.
int64_t DeferralHandler::compute_due_ms(const HeldSegment& held, int64_t now_ms) const {
  if (held.unanswered_count >= kMaxUnansweredCount && held.deferral.reason != Reason::kFirewallDropped)
    return now_ms + std::max(kUnansweredRetryIntervalMs, held_segments_.get_size() / kMaxSubmissionsPerMs);
  if (held.deferral.reason == Reason::kTupleInUse)
    return now_ms +
           std::clamp((now_ms - held.start_ms) / kProbeBackoffDivisor, kRetryIntervalMs, kMaxProbeIntervalMs);
  if (!is_blocked(held.deferral.reason)) return now_ms + kRetryIntervalMs;
  const int64_t interval_ms =
      held.deferral.reason == Reason::kServerFull
          ? kRetryIntervalMs
          : std::max(kFirewallRetryIntervalMs, now_ms - held.start_ms - 3 * kFirewallRetryIntervalMs);
  // Before its deadline, an entry with data is due only to free its storage.
  const uint32_t count = held.has_data ? held_segments_.get_stored_count() : held_segments_.get_size();
  const int64_t due_ms = now_ms + std::max(interval_ms, count / kMaxSubmissionsPerMs);
  return std::max(now_ms + kRetryIntervalMs, std::min(due_ms, held.start_ms + kMaxHoldMs));
}

// A refusal needs an attempt that failed after the deadline, so a completion that has waited for the process
// gets one more. A client that the firewall drops gets no reply.
Reason DeferralHandler::hold_completion(const Deferral& deferral, int64_t now_ms) {
  const Reason final_reason = deferral.reason == Reason::kServerFull ? Reason::kRefused : deferral.reason;
  HeldSegment* held = hold_segment(deferral, now_ms);
  if (held == nullptr) return is_bare_ack(deferral.segment) ? final_reason : deferral.reason;
  held->has_data |= !is_bare_ack(deferral.segment);
  const bool is_overdue = deferral.time_ms - held->start_ms >= kMaxHoldMs;
  const bool is_from_client = deferral.time_ms == held->start_ms || !is_bare_ack(deferral.segment);
  if (is_from_client && deferral.reason == Reason::kServerFull)
    overload_end_ms_[hash_destination(deferral)] = deferral.time_ms + kOverloadLifetimeMs;
  // A refusal may be lost too, so only its record ends the hold.
  held->is_finished = is_overdue && final_reason != Reason::kRefused;
  return is_overdue ? final_reason : deferral.reason;
}

// For a bare ACK on a tuple that is in use. If a new handshake sent it, its key has not arrived yet.
void DeferralHandler::hold_until_key(Deferral deferral, int64_t now_ms) {
  deferral.reason = Reason::kUnknownSegment;
  deferral.retransmission = {
      .is_repeat = false, .began_bare = true, .is_stream_head = false, .count = 1, .age_ms = 0};
  if (held_segments_.find_segment(deferral.segment.flow) == nullptr &&
      may_lack_key(deferral.retransmission, now_ms))
    hold_segment(deferral, now_ms);
}

// Returns whether `deferral` is the first sign that a held completion's client has outlasted a round of
// probes. Its cookie need not validate: the client may have sent data, or its key may have expired.
bool DeferralHandler::confirm_client(const Deferral& deferral) {
  HeldSegment* held = held_segments_.find_segment(deferral.segment.flow);
  if (held == nullptr || held->deferral.reason != Reason::kTupleInUse || held->is_client_confirmed())
    return false;
  const Segment& completion = held->deferral.segment;
  const bool is_duplicate =
      is_bare_ack(deferral.segment) && completion.options.has_timestamps &&
      deferral.segment.options.has_timestamps &&
      !is_before(completion.options.timestamp_value, deferral.segment.options.timestamp_value);
  // A client's clock may also have restarted, so its answer to a keepalive counts with any timestamp.
  const bool is_stale_data = deferral.reason == Reason::kTupleInUse && deferral.precedes_connection() &&
                             !is_bare_ack(deferral.segment);
  held->is_client_confirmed() = completion.acknowledgement == deferral.segment.acknowledgement &&
                                !is_duplicate && !is_stale_data &&
                                deferral.time_ms - held->start_ms >= kMinSilenceMs;
  return held->is_client_confirmed();
}

// The old connection yields only if its peer ignores several keepalives. An outage is silent too, so the new
// client must also answer.
DeferralHandler::Result DeferralHandler::probe_connection(const Deferral& deferral, int64_t now_ms) {
  HeldSegment* held = hold_segment(deferral, now_ms);
  if (held == nullptr) return {is_bare_ack(deferral.segment) ? Reason::kRefused : Reason::kProbePending};
  if (!deferral.is_submission()) confirm_client(deferral);
  if (now_ms - deferral.time_ms > kMaxSilenceReportAgeMs) return {Reason::kProbePending};
  // A completion that has waited for the process or for room yields to any segment since its arrival.
  const bool is_stale = held->start_ms - held->deferral.time_ms >= kMaxSegmentDelayMs;
  const int64_t silence_start_ms = is_stale ? held->deferral.time_ms : held->start_ms;
  const auto has_answer = [&] {
    return held->deferral.last_receive_ms > held->deferral.time_ms + kReceiveTimeErrorMs;
  };
  if (!held->is_finished && deferral.last_receive_ms > silence_start_ms + kReceiveTimeErrorMs) {
    // That may be a delayed segment of an abandoned connection, so an early one only starts it over.
    held->is_finished = ++held->get_answer_count() > kMaxDelayedSegmentCount ||
                        now_ms - held->deferral.time_ms >= kMaxSegmentDelayMs;
    held->deferral.last_receive_ms = deferral.last_receive_ms;
    held->start_ms = held->last_probe_ms = now_ms;
    held->probe_count = 1;
    held->is_client_confirmed() = false;
    return {Reason::kProbePending, !held->is_finished};
  }
  if (held->is_finished) return {Reason::kProbePending};

  // A resubmission may come slightly less than an interval after the probe that the last one caused.
  const bool is_last_probe_old = now_ms - held->last_probe_ms >= kRetryIntervalMs - kRetryIntervalMs / 6;
  int64_t min_silence_ms = has_answer() ? kMinSilenceAfterAnswerMs : kMinSilenceMs;
  if (is_stale && deferral.last_receive_ms > silence_start_ms - kReceiveTimeErrorMs)
    min_silence_ms = kMinAmbiguousSilenceMs;
  const int64_t silence_ms = now_ms - held->start_ms;
  if (held->is_client_confirmed() && silence_ms >= min_silence_ms &&
      held->probe_count >= kMinProbeCount + (is_last_probe_old ? 0 : 1)) {
    held->is_finished = true;
    return {Reason::kReplacedAbandoned};
  }
  if (held->probe_count != 0 && !is_last_probe_old) return {Reason::kProbePending};
  held->last_probe_ms = now_ms;
  held->is_finished = held->probe_count >= kMaxProbeCount;
  return {held->probe_count++ == 0 ? Reason::kProbeStarted : Reason::kProbePending, true,
          silence_ms >= kMinSilenceMs && !held->is_client_confirmed()};
}

Reason DeferralHandler::handle_unknown_segment(const Deferral& deferral, const LiveKeys& keys,
                                               int64_t now_ms) {
  if (keys.count == 0) return Reason::kNoKeyring;
  const Segment& segment = deferral.segment;
  HeldSegment* held = held_segments_.find_segment(segment.flow);
  const bool is_held = held != nullptr && !held->is_finished &&
                       held->deferral.segment.acknowledgement == segment.acknowledgement;
  const bool is_awaiting_key = is_held && held->deferral.reason == Reason::kUnknownSegment;
  if (is_held && !is_awaiting_key && held->deferral.segment.sequence != segment.sequence)
    return Reason::kEarlySegment;

  const uint32_t hash_count =
      keys.count * static_cast<uint32_t>(get_last_search_offset(keys) - kFirstSearchOffset + 1);
  count_suspected_handshake(deferral, now_ms);
  if (is_awaiting_key) {
    held->unanswered_count = 0;
    if (now_ms - held->start_ms < kKeyGraceMs) return Reason::kAwaitingKey;
    held->is_finished = true;  // its search was charged when it was held
  } else {
    const bool is_charged = deferral.retransmission.is_repeat
                                ? repeat_search_bucket_.take_tokens(repeat_search_limit_, now_ms, hash_count)
                                : first_search_bucket_.take_tokens(first_search_limit_, now_ms, hash_count);
    if (!is_charged) {
      return deferral.retransmission.is_stream_head ? Reason::kDeadSession : Reason::kSearchBudgetExhausted;
    }
    if (held == nullptr && may_lack_key(deferral.retransmission, now_ms)) {
      return hold_segment(deferral, now_ms) ? Reason::kAwaitingKey : Reason::kSearchBudgetExhausted;
    }
  }
  return Reason::kUnknownSegment;
}

void DeferralHandler::count_suspected_handshake(const Deferral& deferral, int64_t now_ms) {
  constexpr uint32_t kMaxCount = 64;
  if (now_ms >= suspicion_end_ms_) suspected_handshake_count_ = 0;
  if (!deferral.retransmission.began_bare || is_bare_ack(deferral.segment) ||
      deferral.retransmission.is_stream_head)
    return;
  suspected_handshake_count_ = std::min(suspected_handshake_count_ + 1, kMaxCount);
  suspicion_end_ms_ = now_ms + kKeyGraceMs;
}

// A completion under a key that has not arrived yet differs from a forgotten session only in how it begins.
// Each segment that follows a bare ACK with data also lets one wait whose bare ACK may have been lost. So a
// few sessions that look like handshakes do not delay the resets of thousands.
bool DeferralHandler::may_lack_key(const RetransmissionRecord& retransmission, int64_t now_ms) {
  if (own_handshake_ms_ && now_ms - *own_handshake_ms_ < kOwnHandshakeLifetimeMs) return false;
  if (retransmission.is_stream_head) return false;
  if (retransmission.began_bare) return true;
  if (suspected_handshake_count_ == 0) return false;
  --suspected_handshake_count_;
  return true;
}

}  // namespace syntick
