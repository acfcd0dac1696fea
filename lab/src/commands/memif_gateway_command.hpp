// syntick-lab memif-gateway --plan FILE --socket PATH... --filter-workers N [--flow-rules BOOL]
//                           [--workers N] [--cpu N]... [--listen-address ADDR] [--max-server-flood-rate N]
//                           [--port N]... [--client-host ADDR]...
//
// Connects DPDK filters to the routers' tunnel by memif, and sends the plan's floods into their rings. The
// floods end with the plan, and the process with stdin. Give --client-host as for `gateway`. Without it, all
// tunnel peers are on the loopback address.
//
// Commands:
//   {"command":"start","monotonic_ns":N,"edge":"ADDR:PORT"}   the edge, or null, gets the unfiltered flood
//   {"command":"path","filter":INDEX,"is_in_path":BOOL}       as the router's event
//   {"command":"stats"}
// Events:
//   {"event":"listening","tunnels":["ADDR:PORT",...]}   one for each --socket
//   {"event":"stats","monotonic_ns":N,"counters":{...}}
// Counters of the flood: flood_scheduled; flood_offered, which includes flood_ring_drops and flood_unfiltered
// (no filter in the path), of which flood_unfiltered_sent went to the edge; flood_replies, wrong_replies and
// flood_passed, of which flood_passed_undelivered went no further. flood_offered.KIND is the part of one
// kind, and flood_replies.I that of filter worker I. Of the forged ACKs and RSTs alone: segments_sent into
// the rings, and segments_passed.
// Of the router's frames: routed_sent, routed_ring_drops, and lab_drops in this process's own queues.
// Of the workers' time: send_ns, receive_ns and stall_ns.
#pragma once

namespace CLI {
class App;
}

namespace syntick::lab {

void add_memif_gateway_command(CLI::App& app);

}  // namespace syntick::lab
