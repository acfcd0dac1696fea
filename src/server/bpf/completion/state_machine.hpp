// Decides the next step of a completion that admission has accepted, on a host with netfilter hooks. It reads
// no packet and no map, so it is also compiled for the host and tested as a table. Freestanding.
#pragma once

#include "server/abi/firewall.hpp"
#include "server/abi/stage.hpp"

namespace syntick::server {

// The conntrack entry of the handshake's SYN.
enum class EntryState : uint8_t {
  kAbsent,
  kUnreplied,  // it has not seen the cookie's SYN-ACK
  kReplied,
  kClosed,  // by an RST
};

// What is to become of the completion after the firewall.
enum class Destination : uint8_t {
  kListener,
  kClosedPort,  // Linux resets it
  kOtherHost,   // NAT forwards it, so its SYN does not reach the observer
};

struct alignas(4) Observations {
  // Of the host.
  bool has_nat = false;
  bool can_observe_syn = false;
  bool has_notrack_table = false;
  bool has_zone_table = false;
  OpeningMethod preferred_method = OpeningMethod::kPlain;
  // Of the handshake.
  Destination destination = Destination::kListener;
  bool skips_syn = false;  // the self-test's SYN would use up the rules' limits
  bool is_aborted = false;
  SynVerdict verdict = SynVerdict::kUnknown;
  bool is_slot_reserved = false;  // for another handshake's verdict
  uint32_t verdict_age_ms = 0;
  EntryState entry = EntryState::kAbsent;
  bool is_syn_untracked = false;  // so it never had an entry
  bool needs_entry = false;       // the rules may look at its state, or it has a translation or a mark
  bool can_reverse_entry = true;
  bool has_reversed_entry = false;
  OpeningMethod refused_method = OpeningMethod::kPlain;  // at the last attempt
};

enum class Action : uint8_t {
  // The completion goes on, with an OpeningMethod.
  kOpen,
  // Linux gets other segments, and the completion comes back behind them with the named Stage.
  kSubmitSyn,         // kSynSent
  kSubmitKeepalive,   // kSynSent; the self-test's substitute for a SYN
  kTrackOnLoopback,   // kTracked
  kTrackOnInterface,  // kTrackedOnInterface
  kPickUp,            // kPickedUp
  kReverseEntry,      // kReversed
  kWait,              // kWaiting
  // The process holds the completion, and submits it again.
  kPostpone,
  kSwitchMethod,  // and it then uses the other OpeningMethod
  kHoldAsDropped,
  // It ends.
  kDrop,
  kReset,
};

struct Step {
  Action action;
  SynVerdict new_verdict = SynVerdict::kUnknown;  // to claim first, unless it is kUnknown
  OpeningMethod method = OpeningMethod::kPlain;
  Prerequisite prerequisite = kPrerequisiteCount;  // to request from the process, unless it is the count
};

inline constexpr uint32_t kClaimTimeoutMs = 48;  // a full backlog may have lost the packet that claimed it
// The rules count a refused client again about as often as TCP would retransmit its SYN.
inline constexpr uint32_t kRefusalTimeoutMs = 900;
inline constexpr uint32_t kAcceptanceTimeoutMs = 30'000;

// True if the completion has come back behind segments that it has sent to netfilter.
SYNTICK_INLINE bool follows_own_segments(Stage stage) {
  return stage == Stage::kSynSent || stage == Stage::kTracked || stage == Stage::kTrackedOnInterface ||
         stage == Stage::kPickedUp || stage == Stage::kReversed;
}

SYNTICK_INLINE OpeningMethod select_opening_method(const Observations& seen) {
  if (!seen.has_nat || seen.destination != Destination::kListener) return OpeningMethod::kPlain;
  if (!seen.can_reverse_entry || seen.refused_method == OpeningMethod::kTracked)
    return OpeningMethod::kUntracked;
  if (seen.refused_method == OpeningMethod::kUntracked) return OpeningMethod::kTracked;
  if (seen.entry == EntryState::kAbsent) return OpeningMethod::kUntracked;  // like its SYN
  if (seen.preferred_method != OpeningMethod::kPlain) return seen.preferred_method;
  return seen.needs_entry ? OpeningMethod::kTracked : OpeningMethod::kUntracked;
}

// Once conntrack expects the completion.
SYNTICK_INLINE Step decide_opening(Stage stage, const Observations& seen) {
  Step step{.action = Action::kOpen, .method = select_opening_method(seen)};
  if (step.method == OpeningMethod::kUntracked) {
    step.prerequisite = kNotrackTable;
    if (!seen.has_notrack_table) step.action = Action::kPostpone;
  } else if (step.method == OpeningMethod::kTracked) {
    step.prerequisite = kZoneTable;
    // In any other stage, a reversed entry may be an earlier connection's.
    const bool has_inserted_entry = stage == Stage::kReversed || (seen.skips_syn && stage == Stage::kSynSent);
    if (!seen.has_zone_table) {
      step.action = Action::kPostpone;
    } else if (!has_inserted_entry) {
      step.action = Action::kReverseEntry;
    } else if (!seen.has_reversed_entry) {
      step.action = Action::kSwitchMethod;
    }
  }
  return step;
}

// Once the rules have accepted the SYN. They may drop the segments for conntrack too, so each path is
// followed by a less exact one.
SYNTICK_INLINE Step decide_tracking(Stage stage, const Observations& seen) {
  const bool has_sent_segments = stage == Stage::kTracked || stage == Stage::kTrackedOnInterface;
  if (stage == Stage::kPickedUp && seen.has_nat && seen.entry == EntryState::kAbsent)
    return {Action::kHoldAsDropped};
  // The client has reset it, or the table is full. Before those stages, the SYN was untracked.
  if (has_sent_segments && seen.entry == EntryState::kAbsent)
    return {seen.is_aborted ? Action::kDrop : Action::kPostpone};
  if (seen.entry != EntryState::kUnreplied || stage == Stage::kPickedUp || stage == Stage::kReversed)
    return decide_opening(stage, seen);
  if (stage == Stage::kTracked) return {Action::kTrackOnInterface};
  if (stage != Stage::kTrackedOnInterface) return {Action::kTrackOnLoopback};
  // An entry that is picked up may get another translation, so a `notrack` on loopback is overridden first.
  if (seen.has_nat && !seen.has_zone_table) return {.action = Action::kPostpone, .prerequisite = kZoneTable};
  return {Action::kPickUp};
}

// For a completion whose own SYN has just been through the rules.
SYNTICK_INLINE Step decide_after_syn(const Observations& seen) {
  switch (seen.verdict) {
    case SynVerdict::kAccepted:
      return decide_tracking(Stage::kSynSent, seen);
    case SynVerdict::kPending:  // the client would retransmit a SYN, but never retransmits a bare ACK
      return {Action::kHoldAsDropped, SynVerdict::kDropped};
    case SynVerdict::kRejected:
      return {Action::kReset};
    default:  // evicted; an immediate retry would evict the other handshake in turn, without end
      return {Action::kPostpone};
  }
}

// For a completion that has not submitted a SYN itself.
SYNTICK_INLINE Step decide_claim(Stage stage, const Observations& seen) {
  const uint32_t age_ms = seen.verdict_age_ms;
  switch (seen.verdict) {
    case SynVerdict::kPending:
      if (age_ms < kClaimTimeoutMs) return {Action::kWait};
      break;
    case SynVerdict::kAccepted:
      if (age_ms < kClaimTimeoutMs) return {Action::kWait};
      [[fallthrough]];
    case SynVerdict::kAcceptedEarlier:
    case SynVerdict::kAcceptedLate: {
      // Only a SYN creates the entry that has the connection's translation.
      const bool has_lost_entry =
          seen.entry == EntryState::kClosed || (seen.entry == EntryState::kAbsent && !seen.is_syn_untracked);
      if (age_ms >= kAcceptanceTimeoutMs || (seen.has_nat && has_lost_entry)) break;
      Step step = decide_tracking(stage, seen);
      step.new_verdict = SynVerdict::kAccepted;
      return step;
    }
    case SynVerdict::kDropped:
      if (age_ms < kRefusalTimeoutMs)
        return {stage == Stage::kResubmit ? Action::kHoldAsDropped : Action::kDrop};
      break;
    case SynVerdict::kRejected:
      if (age_ms < kRefusalTimeoutMs) return {Action::kReset};
      break;
    default:
      if (seen.is_slot_reserved) return {Action::kPostpone};
  }
  if (seen.destination == Destination::kOtherHost) return {Action::kSubmitSyn, SynVerdict::kPending};
  if (!seen.can_observe_syn) return {.action = Action::kPostpone, .prerequisite = kObserver};
  return {Action::kSubmitSyn, SynVerdict::kPending};
}

// An ACK shows that conntrack gets the reconstructed segments, and a keepalive that the observer works. That
// has the entry of the opening ACK, so it comes last.
SYNTICK_INLINE Step decide_without_syn(Stage stage, const Observations& seen) {
  if (!seen.can_observe_syn) return {.action = Action::kPostpone, .prerequisite = kObserver};
  if (seen.entry != EntryState::kAbsent && !follows_own_segments(stage)) return {Action::kTrackOnLoopback};
  if (seen.entry == EntryState::kUnreplied && stage == Stage::kTracked) return {Action::kPostpone};
  Step step = decide_opening(stage, seen);
  if (step.action == Action::kOpen && stage != Stage::kSynSent) {
    step.action = Action::kSubmitKeepalive;
    step.new_verdict = SynVerdict::kPending;
  }
  return step;
}

SYNTICK_INLINE Step decide_next_step(Stage stage, const Observations& seen) {
  if (seen.skips_syn) return decide_without_syn(stage, seen);
  if (stage == Stage::kSynSent) return decide_after_syn(seen);
  return follows_own_segments(stage) ? decide_tracking(stage, seen) : decide_claim(stage, seen);
}

}  // namespace syntick::server
