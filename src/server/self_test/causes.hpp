// Explains a failed self-test. Nothing here decides whether a host is suitable.
#pragma once

#include "server/host_checks.hpp"

namespace syntick::server {

// The known obstacles to cookies for `address`. Packet sockets are one only if `is_handoff_lost`.
Problems find_failure_causes(const Interface& interface, const Address& address, bool is_handoff_lost);

}  // namespace syntick::server
