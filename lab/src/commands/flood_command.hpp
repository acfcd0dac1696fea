// syntick-lab flood --plan FILE --router ADDR:PORT... [--workers N] [--packets-per-datagram N]
//                   [--bundle-size BYTES] [--datagrams-per-send N] [--generator-index I --generator-count N]
//                   [--inventory-host ADDRESS]...
//
// Sends the plan's flood entries, spread evenly over the routers' edge sockets, and exits after the last.
// A router must be on loopback or on an inventory host. The generator flags split the rate over processes.
//
// Commands:
//   {"command":"start","monotonic_ns":N}
//   {"command":"replay","flood_index":I,"packet":"HEX"}  the clients' "completion" event
// Events:
//   {"event":"listening"}  ready for the start
//   {"event":"progress","time_s":T,"packets_sent":N,"entries":[{"scheduled":N,"sent":N},...]}  every second
//   {"event":"finished","cpu_seconds":S,"datagrams_sent":N,"send_calls":N, and the fields of "progress"}
// Counts are totals. Packets that are more than 100 ms late are skipped, so `sent` falls below `scheduled`.
#pragma once

namespace CLI {
class App;
}

namespace syntick::lab {

void add_flood_command(CLI::App& app);

}  // namespace syntick::lab
