// Has the servers answer with cookies around a change of the filters' route. A client that repeats its SYN
// across the change then gets one sequence number from both nodes; a NAT follows only one of two.
#pragma once

#include "fleet/probes/prober.hpp"
#include "fleet/status/poller.hpp"

namespace syntick {

// With the baseline, a client that Linux has answered can repeat its SYN three times before a filter sees it.
inline constexpr int64_t kLinuxHandshakeWaitMs = 2750;

bool has_syn_flood(const FleetView& view);

// True if a filter reports that it answers SYNs, instead of passing them on standby.
bool has_answering_filter(const FleetView& view);

// Starts the requests of `prober`, which last until its stop_cookie_requests(). Returns `wait_ms` after they
// have reached any servers, and then only once all nodes are in one slot, or a filter is unready. Does not
// wait under a SYN flood if `yields_to_flood`.
void request_cookies(Prober& prober, FleetPoller& poller, const Keyring& master, int64_t wait_ms,
                     bool yields_to_flood);

}  // namespace syntick
