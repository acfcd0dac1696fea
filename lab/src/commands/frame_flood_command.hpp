// syntick-lab frame-flood --plan FILE --interface NAME --gateway-mac MAC [--workers N] [--cpu N]...
//                         [--reply-interface NAME]... [--keyring FILE]
//
// Sends the plan's "syn", "ack" and "rst" flood entries as one Ethernet frame per packet, and exits after the
// last. Needs root. Worker i uses queue i of the interface, and runs on the i-th --cpu if there is one.
// The interfaces must be veths whose names start with "lab", in a namespace that has only lab addresses.
//
// Every TCP frame that arrives on a reply interface is counted and dropped, so real clients need another
// interface. With --keyring, the cookies of a sample of the SYN-ACKs are validated too.
//
// Commands:
//   {"command":"start","monotonic_ns":N}
//   {"command":"report"}  asks for a "report" event with the fields of "progress"
//   {"command":"shape","ip_options_size":N,"payload_size":N,"tcp_options":[[BYTE,...],...]}  changes the
//    later SYNs; each gets one of the option lists. What is left out is as in the plan.
// Events:
//   {"event":"listening"}  ready for the start
//   {"event":"progress","time_s":T,"cpu_seconds":S,"packets_scheduled":N,"packets_sent":N,
//    "replies":{"syn_ack":N,"reset":N,"returned":N,"wrong":N},"cookies":{"valid":N,"invalid":N}}  every
//    second
//   {"event":"finished", and the fields of "progress"}
// Counts are totals. A "syn_ack" has the right acknowledgement number and checksums. A "returned" packet is
// one of the flood's own.
#pragma once

namespace CLI {
class App;
}

namespace syntick::lab {

void add_frame_flood_command(CLI::App& app);

}  // namespace syntick::lab
