// Lists the services' connections in this network namespace.
#pragma once

#include <vector>

#include "directory/claim.hpp"
#include "packet/service_set.hpp"

namespace syntick::directory {

// Those with a socket, and those that destination NAT leads elsewhere, by the tuple that their clients use.
// Linux keeps no time of opening. With `reads_idle_times` a claim has that of the client's last segment,
// which also puts an abandoned connection before its tuple's next one; otherwise `now_ms`. Throws
// std::system_error.
std::vector<Claim> list_connections(const ServiceSet& services, bool reads_idle_times, int64_t now_ms);

}  // namespace syntick::directory
