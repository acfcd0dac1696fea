// Returns an interface to stock Linux.
#pragma once

#include <chrono>
#include <optional>

#include "base/interface.hpp"

namespace syntick::server {

bool is_attached(const Interface& interface);

// Lets Linux answer SYNs for `drain_time`, while the program still accepts the cookies already issued, and
// then detaches. Throws, with the service restored, if cookies still arrive in the second half of that time.
// Without `drain_time`, it drains until those cookies have expired, and throws if one arrives after 60 s.
void drain_and_detach(const Interface& interface, std::optional<std::chrono::duration<double>> drain_time);

// Waits only for the handshakes that Linux has answered, for up to 5 s. Linux then resets the completion of
// every other cookie in flight. The replay memory remains until its cookies have expired.
void force_detach(const Interface& interface);

}  // namespace syntick::server
