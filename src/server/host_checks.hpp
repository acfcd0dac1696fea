// What the kernel backend requires of its host. Each problem is one sentence that names the fix.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/interface.hpp"
#include "cookie/keys.hpp"
#include "packet/service_set.hpp"

namespace syntick::kernel {

using Problems = std::vector<std::string>;

// `release` is as printed by `uname -r`.
Problems check_kernel_release(std::string_view release);
Problems check_capabilities();
// The sysctls, and MPTCP listeners. These can change while the server runs.
Problems check_tcp_settings(const ServiceSet& services);
// A missing listener does not prevent a start, because the application may start later.
Problems check_listeners_exist(const ServiceSet& services);
// Full-size segments of the MSS that the keys announce must fit the interface.
Problems check_mtu(const Interface& interface, const LiveKeys& keys);

void append_problems(Problems& problems, const Problems& more);
// Throws std::runtime_error with all of `problems`, if there are any.
void require_no_problems(const Problems& problems);

}  // namespace syntick::kernel
