#pragma once

#include "cookie/cookie.hpp"

namespace syntick {

// The value from which the server's timestamps continue: not before the SYN-ACK's, which the client's PAWS
// check would reject. `handshake` is the result of validating `completion` under `keys`.
uint32_t find_initial_timestamp(const LiveKeys& keys, const Segment& completion, const Handshake& handshake);

}  // namespace syntick
