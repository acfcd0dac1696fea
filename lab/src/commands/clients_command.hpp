// syntick-lab clients --plan FILE --output DIRECTORY [--workers N] [--packets-per-datagram N]
//                     [--bundle-size BYTES] [--datagrams-per-send N] [--listen ADDRESS]
//                     [--first-shard I --shard-count N] [--inventory-host ADDRESS]...
//
// Runs the plan's [clients], [sessions], probes and bots, and writes clients/records.hpp to DIRECTORY.
// Worker i owns the addresses of shard first-shard + i. The shard flags split the clients over processes.
//
// Commands, in this order:
//   {"command":"open_sessions","routers":["ADDR:PORT",...],  edge sockets; also sent if there is no session
//    "other_server_router":"ADDR:PORT","old_secret_filter":"ADDR:PORT"}  only for probes of those modes
//   {"command":"start","monotonic_ns":N}
// Events:
//   {"event":"listening","workers":["ADDR:PORT",...]}  in shard order
//   {"event":"ready",COUNTERS}  answers open_sessions
//   {"event":"progress","time_s":T,COUNTERS}  every second; time_s is null before the start
//   {"event":"completion","flood_index":I,"packet":"HEX"}  forward to each flood generator as "replay"
//   {"event":"finished","cpu_seconds":S,COUNTERS}  all records are written; the process exits
// COUNTERS are totals: attempts, attempts_succeeded (within 3 s), attempts_late, attempts_failed, probes,
// probes_succeeded, requests, responses, broken_connections, half_accepted, packets_sent, packets_received,
// forged_syn_acks, forged_syn_acks_checked, invalid_packets, socket_drops, sessions_failed, bots,
// bots_connected; and the gauges sessions_open, connections_open and handshakes_in_flight (cookie issued,
// completion not yet sent).
#pragma once

namespace CLI {
class App;
}

namespace syntick::lab {

void add_clients_command(CLI::App& app);

}  // namespace syntick::lab
