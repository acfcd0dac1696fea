// syntick-lab gateway --listen ADDR:PORT --namespace FILE --interface NAME --client-host ADDR...
//                     [--workers N] [--flush-interval-us N] [--packets-per-datagram N]
//                     [--bundle-size BYTES] [--datagrams-per-send N]
//
// Connects a Linux node to the routers. Each packet from the tunnel is sent once, as one frame, on a lab veth
// in the network namespace FILE; worker i uses queue i. Each frame from the node goes back into the tunnel.
// Give --client-host once for each client shard, in order. Only routers on those machines are served.
//
// Commands:
//   {"command":"stats"}
// Events:
//   {"event":"listening","tunnel":"ADDR:PORT"}
//   {"event":"stats","counters":{...}}
// Counters, in packets: to_node, of which syns_to_node and segments_to_node; from_node, of which
// syn_acks_from_node; overdue (dropped after waiting 100 ms for the node); frame_drops (from the node, for
// lack of ring space); unroutable. In sends that a full socket dropped: socket_drops.
// queue_delay_us is the total time for which the packets of to_node waited behind others.
#pragma once

namespace CLI {
class App;
}

namespace syntick::lab {

void add_gateway_command(CLI::App& app);

}  // namespace syntick::lab
