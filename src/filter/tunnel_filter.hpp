// One filter worker on a UDP tunnel.
#pragma once

#include "filter/filter.hpp"
#include "filter/ordered_forwarder.hpp"

namespace syntick {

// Runs `filter` on the packets of the forwarder's last receive_datagrams(), and sends each reply and passed
// packet to the peer that it came from. Never allocates or throws.
void filter_received_packets(TunnelPort& port, OrderedForwarder& forwarder, Filter& filter,
                             const LiveKeys& keys);

}  // namespace syntick
