#pragma once

#include <cstdint>

#include "packet/address.hpp"

namespace syntick::directory {

// A server's statement that it has, or recently had, a session.
struct Claim {
  Flow flow;  // from the client
  bool is_closed;
  int64_t open_time_ms;  // on the monotonic clock of the node that holds this value

  bool operator==(const Claim&) const = default;
};

}  // namespace syntick::directory
