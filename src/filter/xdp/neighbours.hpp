// Keeps the router's ARP and NDP entries valid while a full receive ring drops most replies
// (journal/overloaded-filter-liveness.md).
#pragma once

#include <cstdint>

namespace syntick {

// Sets `mcast_resolicit` of the link with `link_index`, for IPv4 and IPv6. Throws std::system_error.
void extend_neighbour_probing(uint32_t link_index);

}  // namespace syntick
