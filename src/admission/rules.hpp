// Decides at once what a server does with a segment other than a SYN (docs/admission.md). Freestanding: the
// tc program and the simulated server both run it.
#pragma once

#include "responder/classify.hpp"

namespace syntick {

// What a server has on a segment's tuple.
enum class TupleState : uint8_t {
  kUnused,
  kMatching,  // a connection or handshake for which the segment's numbers are plausible
  // The others hold a connection or handshake that the segment does not fit.
  kOpen,
  kReplaceable,  // TIME_WAIT or half-open: it has no data to lose
  kFastOpen,     // half-open, and the application has the data of its SYN
};

enum class CookieState : uint8_t { kNoKeys, kInvalid, kValid };

enum class Reason : uint8_t {
  kExistingConnection,
  kAccepted,
  kReplacedTimeWait,
  kReplacedAbandoned,
  kProbeStarted,
  kProbePending,
  kServerFull,
  kFirewallDropped,  // the host's rules dropped the connection's SYN
  kRefused,          // a completion that cannot be held any longer
  kFastOpenConflict,
  kDeadSession,
  kReplay,
  kEarlySegment,   // a later segment of a handshake whose completion has not arrived
  kOutsideWindow,  // as above, perhaps; the tuple's old socket would reset it
  kAwaitingKey,
  kSearchBudgetExhausted,
  kNotCompletion,  // an RST, a SYN-ACK, no ACK flag, or a source that cannot be answered
  kNoKeyring,
  // A DeferralHandler and a Challenge turn these into one of the above.
  kUnknownSegment,
  kTupleInUse,
};
inline constexpr uint32_t kReasonCount = static_cast<uint32_t>(Reason::kNoKeyring) + 1;

// The metric label of each final Reason.
inline constexpr const char* kReasonNames[kReasonCount] = {"existing_connection",
                                                           "accepted",
                                                           "replaced_time_wait",
                                                           "replaced_abandoned",
                                                           "probe_started",
                                                           "probe_pending",
                                                           "server_full",
                                                           "firewall_dropped",
                                                           "refused",
                                                           "fast_open_conflict",
                                                           "dead_session",
                                                           "replay",
                                                           "early_segment",
                                                           "outside_window",
                                                           "awaiting_key",
                                                           "search_budget_exhausted",
                                                           "not_completion",
                                                           "no_keyring"};

// `server` answers three questions about `segment`, each only if it is needed: validate_cookie(), is_replay()
// and is_full(). The connection comes first and the cookie second: some mid-stream segments validate by
// chance.
SYNTICK_INLINE Reason decide_admission(const Segment& segment, TupleState tuple, auto& server) {
  if (tuple == TupleState::kMatching) return Reason::kExistingConnection;
  const bool is_unused = tuple == TupleState::kUnused;
  if (!segment.is_completion_candidate() || !is_unicast_source(segment.flow.source) ||
      segment.flow.source == segment.flow.destination) {
    return is_unused ? Reason::kNotCompletion : Reason::kExistingConnection;
  }
  const CookieState cookie = server.validate_cookie();
  if (cookie == CookieState::kNoKeys) return is_unused ? Reason::kNoKeyring : Reason::kExistingConnection;
  if (cookie == CookieState::kInvalid) {
    if (is_unused) return Reason::kUnknownSegment;
    return tuple == TupleState::kReplaceable ? Reason::kOutsideWindow : Reason::kExistingConnection;
  }
  if (server.is_replay()) return Reason::kReplay;
  if (tuple == TupleState::kOpen) return Reason::kTupleInUse;
  // The client will send the data of its SYN again, so a replacement would deliver it twice.
  if (tuple == TupleState::kFastOpen) return Reason::kFastOpenConflict;
  if (server.is_full()) return Reason::kServerFull;
  return is_unused ? Reason::kAccepted : Reason::kReplacedTimeWait;
}

}  // namespace syntick
