// `syntick-lab router`: stands in for the customer's ECMP router.
//
// Flags:
//   --service ADDR:PORT (repeats)   packets to these addresses are inbound; all others go to the clients
//   --listen-address ADDR           of every socket; default 127.0.0.1
//   --workers N                     default 1; each has its own edge socket
//   --filter-ports N                source ports of each worker towards the filters; default 1. A filter's
//                                   workers are loaded evenly if their count divides --workers times N
//   --filter-queues N, --server-queues N, --router-index I   routers with consecutive indexes use
//                                   consecutive queues of each node; default 1, 1, 0
//   --inventory-host ADDR (repeats) a test machine; every other tunnel peer must be on loopback
//   --packets-per-datagram N, --bundle-size BYTES   towards filters and servers; default 1, 1472
//   --client-bundle-size BYTES      bundles the packets to the clients; by default a datagram has one
//   --datagrams-per-send N          default 128
//   --round-interval-us N           a busy worker forwards this often, and to servers less often;
//                                   default 250
//   --server-round-interval-us N    a longer round towards the servers
//   --failover-ms N                 a silent filter leaves the path within this time; default 300
//   --spare-filters N               the last N filters are in the path only while no other is
//   --tun NAME --tun-prefix PREFIX (repeats)   creates a TUN device, for clients in these prefixes
//   --max-duration-s N              default 3600
//
// Commands. Each is answered by {"event":"done","command":NAME,"monotonic_ns":N} once every worker has
// applied it, or by {"event":"error","message":TEXT}:
//   {"command":"set_servers","endpoints":["ADDR:PORT",...]}   a flow's server is fixed by the list's length
//   {"command":"set_filters","endpoints":[...]}               an index stays inserted if it was
//   {"command":"set_clients","endpoints":[...]}               indexed by get_address_shard()
//   {"command":"insert","indexes":[0,...]}, and "remove"
//   {"command":"partition","role":"filter"|"server","indexes":[...]}, and "heal"   drops both directions
//   {"command":"stats"}                                       prints a stats event before "done"
// An inserted filter that stops answering leaves the path, and returns when it answers again. A filter whose
// port is closed (ICMP port unreachable) is removed at once, and returns only by "insert".
//
// Events:
//   {"event":"listening","edges":["ADDR:PORT",...]}   generators may send to any edge; keep a flow on one
//   {"event":"path","filter":INDEX,"is_in_path":BOOL,"monotonic_ns":N}
//   {"event":"stats","monotonic_ns":N,"cpu_seconds":S,"counters":{...}}   also printed at exit
// Counters, in packets: from_edge, to_filters, from_filters, to_servers, from_servers, to_clients,
// malformed, unroutable, partitioned. In sends that a full socket dropped: edge_drops, filter_side_drops,
// server_side_drops. In datagrams: send_errors, and datagrams_to_filters, which took sends_to_filters.
#pragma once

namespace CLI {
class App;
}

namespace syntick::lab {

void add_router_command(CLI::App& app);

}  // namespace syntick::lab
