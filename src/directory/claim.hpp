#pragma once

#include <cstdint>

#include "packet/address.hpp"

namespace syntick::directory {

// Conntrack keeps no time of opening. This precedes every other time, so it outranks no rival.
inline constexpr int64_t kUnknownTimeMs = -(int64_t{1} << 40);

// A server's statement that it has, or recently had, a session.
struct Claim {
  Flow flow;  // from the client
  bool is_closed;
  int64_t open_time_ms;  // on the monotonic clock of the node that holds this value
  // The Unix second of its opening, or more if its server has had to outrank another claim. Unlike the time,
  // it is the same on every node, so all tables prefer the same claim.
  uint32_t rank;

  bool operator==(const Claim&) const = default;
};

}  // namespace syntick::directory
