// syntick-lab socket-clients --plan FILE --interface NAME --output FILE
//
// Opens kernel sockets as a Poisson process at the plan's first clients.arrival_rate, whatever happens to
// earlier ones. Each sends "GET /echo/NONCE" and expects a reply that ends with "NONCE ADDRESS", its own
// source address. One thread; start several processes with different seeds for more.
//
// The sockets are bound to the interface, a veth whose name starts with "lab" in a namespace that has only
// lab addresses. clients.source_prefixes must be local routes there.
//
// Prints {"event":"listening"} and starts. After duration_s or at the end of stdin, it waits for the open
// attempts and exits. The output file then holds one AttemptRecord (socket_clients/attempts.hpp) per attempt.
#pragma once

namespace CLI {
class App;
}

namespace syntick::lab {

void add_socket_clients_command(CLI::App& app);

}  // namespace syntick::lab
