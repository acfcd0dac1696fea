// Maintains the BPF programs' bitmap of the tuples that may have a socket.
#pragma once

#include "node/worker_context.hpp"
#include "server/abi/floods.hpp"

namespace syntick::server {

// Takes the bitmap out of use. Call it once before the programs are attached.
void mark_all_tuples(FloodState& floods);

// A worker's main loop. It lists the sockets when a heavy flood begins, and again after many tuples have been
// marked. Without a flood the bitmap is not in use, so that connections do not pay for marking it.
void maintain_tuple_bitmap(FloodState& floods, WorkerContext& context);

}  // namespace syntick::server
