// One filter worker on a UDP tunnel.
#pragma once

#include "filter/filter.hpp"
#include "tunnel/tunnel_port.hpp"

namespace syntick {

// Runs `filter` on the packets of the port's last receive_datagrams(), and sends each reply and passed
// packet to the peer that it came from. Never allocates, locks or throws.
// Returns the number of packets.
uint64_t filter_received_packets(TunnelPort& port, Filter& filter, const LiveKeys& keys);

}  // namespace syntick
