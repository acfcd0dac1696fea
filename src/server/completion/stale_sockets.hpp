// Destroys the old sockets that the steering program could not remove from a new handshake's tuple, because
// the firewall dropped its RST, or because tcp_rfc1337 made TIME_WAIT ignore it.
#pragma once

#include "node/worker_context.hpp"
#include "server/loader/programs.hpp"

namespace syntick::server {

// The body of a worker thread.
void destroy_stale_sockets(const Programs& programs, std::span<const Interface> interfaces,
                           WorkerContext& context);

}  // namespace syntick::server
