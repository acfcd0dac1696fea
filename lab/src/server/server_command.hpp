// `syntick-lab server`: a simulated server on a UDP tunnel, with the flags of `syntick filter` and:
//
//   --app NAME            echo (the default), echo-once, greeting or game; see application.hpp
//   --max-connections N   SYNs are shed from 7/8 of N, and completions are reset at N
//   --feed-listen, --owners-file, --owners-capacity, --server-index   see simulated_peers.hpp
//
// Counters in /status, beside those of the admission core (server/metrics.hpp):
//   packets{outcome}, connections_open, connections_closed{fin,reset,timeout,replaced},
//   connections_with_data (a forged ACK's connection has none), retransmissions, protocol_violations.
#pragma once

namespace CLI {
class App;
}

namespace syntick::lab {

void add_server_command(CLI::App& app);

}  // namespace syntick::lab
