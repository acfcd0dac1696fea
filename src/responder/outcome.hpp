// What a node does with a packet, and why. Freestanding: also compiled to BPF.
#pragma once

#include "packet/bytes.hpp"

namespace syntick {

enum class Verdict : uint8_t { kReply, kPass, kDrop };

// Ordered by verdict.
enum class Outcome : uint8_t {
  kSynAnswered,

  kOtherTraffic,  // not TCP for a protected service
  kSegment,       // well-formed TCP for a protected service, and not a SYN
  kFragment,      // possibly part of an established connection's segment
  kNoKeyring,     // a SYN, while the node cannot issue cookies
  kSmallMss,      // a SYN whose MSS no cookie can carry
  kStandby,       // a SYN, while a filter on standby sees no flood, or one of its KnownSyns

  kTruncated,
  kBadIpHeader,
  kBadTcpHeader,
  kBadOptions,
  kBadChecksum,
  kBadFlags,
  kBadFragment,
  kBadSource,
  kSynAck,            // a service only accepts connections, so it expects none
  kScreened,          // a kSegment of no known session or handshake, in a flood of such segments
  kOtherPortLimited,  // TCP for another port of a service's address, beyond max_other_port_rate
  kMssTooSmall,       // like kSmallMss, but beyond the rate at which a filter passes them
  kBlockedSource,     // a SYN from one of blocked_sources
  kSourceLimited,     // a SYN from a source that has exceeded max_source_connection_rate
  kShed,              // a SYN beyond the reply budget
};
inline constexpr uint32_t kOutcomeCount = static_cast<uint32_t>(Outcome::kShed) + 1;

// The metric label and `explain` reason of each Outcome.
inline constexpr const char* kOutcomeNames[kOutcomeCount] = {"syn_answered",   "other_traffic",
                                                             "segment",        "fragment",
                                                             "no_keyring",     "small_mss",
                                                             "standby",        "truncated",
                                                             "bad_ip_header",  "bad_tcp_header",
                                                             "bad_options",    "bad_checksum",
                                                             "bad_flags",      "bad_fragment",
                                                             "bad_source",     "syn_ack",
                                                             "screened",       "other_port_limited",
                                                             "mss_too_small",  "blocked_source",
                                                             "source_limited", "shed"};

SYNTICK_INLINE constexpr Verdict get_verdict(Outcome outcome) {
  if (outcome == Outcome::kSynAnswered) return Verdict::kReply;
  return outcome < Outcome::kTruncated ? Verdict::kPass : Verdict::kDrop;
}

// True for the outcomes of a well-formed SYN for a service.
constexpr bool is_syn_outcome(Outcome outcome) {
  return outcome == Outcome::kSynAnswered || outcome >= Outcome::kMssTooSmall ||
         (outcome >= Outcome::kNoKeyring && outcome <= Outcome::kStandby);
}

// The result for a segment whose flags could complete a handshake. An established connection's segments are
// kInvalid. Under load, most segments are kSkipped.
enum class Validation : uint8_t { kValid, kInvalid, kSkipped };
inline constexpr uint32_t kValidationCount = 3;
inline constexpr const char* kValidationNames[kValidationCount] = {"valid", "invalid", "skipped"};

}  // namespace syntick
