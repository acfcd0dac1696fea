// syntick-lab peer-trunk --listen ADDR:PORT --namespace FILE --interface NAME --first-node ADDR
//                        --trunk ADDR:PORT... [--flush-interval-us N] [--packets-per-datagram N]
//                        [--bundle-size BYTES] [--datagrams-per-send N]
//
// Creates the TAP device NAME in the lab's network namespace FILE, and exchanges its packets with the other
// machines' trunks. Give --trunk once for each node, in order. A packet is accepted only from the trunk of
// its source.
//
// Commands:
//   {"command":"stats"}
// Events:
//   {"event":"listening"}
//   {"event":"stats","counters":{...}}
// Counters, in packets: sent, received, unroutable. In sends that a full socket dropped: socket_drops.
#pragma once

namespace CLI {
class App;
}

namespace syntick::lab {

void add_peer_trunk_command(CLI::App& app);

}  // namespace syntick::lab
