#include "admission/held_completions.hpp"

#include <algorithm>
#include <utility>

namespace syntick {
namespace {

// A challenged completion is submitted at this fraction of its client's silence, within limits.
constexpr int64_t kChallengeBackoffDivisor = 10;
constexpr int64_t kMinChallengeIntervalMs = 100;
constexpr int64_t kMaxChallengeIntervalMs = 4000;
constexpr int64_t kMaxChallengeAgeMs = 200'000;  // outlasts an outage of 3 minutes
// An overload or an outage may lose a submission or its result. After this many in a row, the interval grows.
constexpr uint8_t kMaxUnansweredCount = 3;
constexpr int64_t kUnansweredRetryIntervalMs = 1000;
// An outage may also cover the deadline of a hold.
constexpr int64_t kMaxUnansweredAgeMs = 3 * HeldCompletions::kMaxHoldMs;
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

// A stall of one service must not block another's challenges, late keys and rate-limited clients.
uint32_t get_max_overflow_count(Reason reason) {
  return reason == Reason::kServerFull ? 0 : HeldSegments::kCapacity / 4;
}

}  // namespace

std::optional<Deferral> HeldCompletions::pop_due_segment(const LiveKeys& keys, int64_t now_ms) {
  while (HeldSegment* held = table_.pop_due_segment(now_ms)) {
    if (is_obsolete(*held, now_ms)) {
      table_.erase_segment(*held);
      continue;
    }
    table_.schedule_segment(*held, compute_due_ms(*held, now_ms));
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

bool HeldCompletions::is_held_as_valid(const Segment& segment) {
  const HeldSegment* held = table_.find_segment(segment.flow);
  return held != nullptr && !held->is_finished && held->deferral.reason != Reason::kUnknownSegment &&
         held->deferral.segment.sequence == segment.sequence &&
         held->deferral.segment.acknowledgement == segment.acknowledgement;
}

HeldSegment* HeldCompletions::hold_segment(const Deferral& deferral, int64_t now_ms) {
  HeldSegment fresh{};
  fresh.deferral = deferral;
  fresh.start_ms = is_blocked(deferral.reason) ? deferral.time_ms : now_ms;
  fresh.last_probe_ms = now_ms;
  fresh.has_data = is_blocked(deferral.reason) && !is_bare_ack(deferral.segment);
  fresh.is_used = true;
  HeldSegment* held = table_.find_segment(deferral.segment.flow);
  if (held == nullptr) {
    if (table_.get_stored_count() < get_max_stored_count(deferral.reason))
      return &table_.insert_segment(fresh, compute_due_ms(fresh, now_ms));
    if (table_.get_overflow_count(deferral.reason) < get_max_overflow_count(deferral.reason))
      return table_.insert_overflow_segment(fresh, compute_due_ms(fresh, now_ms));
    return nullptr;
  }
  const Reason held_reason = std::exchange(held->deferral.reason, deferral.reason);
  if (held->deferral.segment.acknowledgement != deferral.segment.acknowledgement ||
      (held_reason != deferral.reason && !(is_blocked(held_reason) && is_blocked(deferral.reason)))) {
    *held = fresh;
  }
  held->unanswered_count = 0;
  return held;
}

bool HeldCompletions::is_obsolete(const HeldSegment& held, int64_t now_ms) const {
  // A client with data is served without its entry, so it makes room for those that are not.
  if (held.has_data && table_.get_stored_count() > HeldSegments::kCapacity / 4 * 3) return true;
  const bool has_lapsed =
      held.deferral.reason == Reason::kUnknownSegment
          ? held.unanswered_count != 0
          : held.unanswered_count >= kMaxUnansweredCount && now_ms - held.start_ms >= kMaxUnansweredAgeMs;
  return held.is_finished || has_lapsed || replay_set_.contains(held.deferral.segment) ||
         (held.unanswered_count != 0 && replay_set_.contains(held.deferral.segment, kReleased));
}

// A firewall sees attempts about as often as a Linux client retransmits its SYN: five times at the base
// interval, which then doubles.
int64_t HeldCompletions::compute_due_ms(const HeldSegment& held, int64_t now_ms) const {
  if (held.unanswered_count >= kMaxUnansweredCount && held.deferral.reason != Reason::kFirewallDropped)
    return now_ms + std::max(kUnansweredRetryIntervalMs, table_.get_size() / kMaxSubmissionsPerMs);
  if (held.deferral.reason == Reason::kTupleInUse)
    return now_ms + std::clamp((now_ms - held.last_probe_ms) / kChallengeBackoffDivisor,
                               kMinChallengeIntervalMs, kMaxChallengeIntervalMs);
  if (!is_blocked(held.deferral.reason)) return now_ms + kRetryIntervalMs;
  const int64_t interval_ms =
      held.deferral.reason == Reason::kServerFull
          ? kRetryIntervalMs
          : std::max(kFirewallRetryIntervalMs, now_ms - held.start_ms - 3 * kFirewallRetryIntervalMs);
  // Before its deadline, an entry with data is due only to free its storage.
  const uint32_t count = held.has_data ? table_.get_stored_count() : table_.get_size();
  const int64_t due_ms = now_ms + std::max(interval_ms, count / kMaxSubmissionsPerMs);
  return std::max(now_ms + kRetryIntervalMs, std::min(due_ms, held.start_ms + kMaxHoldMs));
}

// A refusal needs an attempt that failed after the deadline, so a completion that has waited for the process
// gets one more. A client that the firewall drops gets no reply.
Reason HeldCompletions::hold_blocked_completion(const Deferral& deferral, int64_t now_ms) {
  const Reason final_reason = deferral.reason == Reason::kServerFull ? Reason::kRefused : deferral.reason;
  HeldSegment* held = hold_segment(deferral, now_ms);
  if (held == nullptr) return deferral.reason;
  held->has_data |= !is_bare_ack(deferral.segment);
  const bool is_overdue = deferral.time_ms - held->start_ms >= kMaxHoldMs;
  const bool is_from_client = deferral.time_ms == held->start_ms || !is_bare_ack(deferral.segment);
  if (is_from_client && deferral.reason == Reason::kServerFull)
    overload_end_ms_[hash_destination(deferral)] = deferral.time_ms + kOverloadLifetimeMs;
  // A refusal may be lost too, so only its record ends the hold.
  held->is_finished = is_overdue && final_reason != Reason::kRefused;
  return is_overdue ? final_reason : deferral.reason;
}

void HeldCompletions::hold_challenged_completion(const Deferral& deferral, int64_t now_ms) {
  HeldSegment* held = hold_segment(deferral, now_ms);
  if (held == nullptr) return;
  if (deferral.get_challenge_count() > 1) held->last_probe_ms = now_ms;  // only an answer draws several
  held->is_finished = now_ms - held->start_ms >= kMaxChallengeAgeMs;
}

}  // namespace syntick
