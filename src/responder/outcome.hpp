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

  kTruncated,
  kBadIpHeader,
  kBadTcpHeader,
  kBadOptions,
  kBadChecksum,
  kBadFlags,
  kBadFragment,
  kBadSource,
  kMssTooSmall,
  kShed,  // a SYN beyond the batch's reply budget
};
inline constexpr uint32_t kOutcomeCount = static_cast<uint32_t>(Outcome::kShed) + 1;

// The metric label and `explain` reason of each Outcome.
inline constexpr const char* kOutcomeNames[kOutcomeCount] = {
    "syn_answered", "other_traffic", "segment",        "fragment",      "no_keyring",
    "truncated",    "bad_ip_header", "bad_tcp_header", "bad_options",   "bad_checksum",
    "bad_flags",    "bad_fragment",  "bad_source",     "mss_too_small", "shed"};

SYNTICK_INLINE constexpr Verdict get_verdict(Outcome outcome) {
  if (outcome == Outcome::kSynAnswered) return Verdict::kReply;
  return outcome < Outcome::kTruncated ? Verdict::kPass : Verdict::kDrop;
}

// The result for a segment whose flags could complete a handshake. An established connection's segments are
// kInvalid. Under load, every segment is kSkipped.
enum class Validation : uint8_t { kValid, kInvalid, kSkipped };
inline constexpr uint32_t kValidationCount = 3;
inline constexpr const char* kValidationNames[kValidationCount] = {"valid", "invalid", "skipped"};

}  // namespace syntick
