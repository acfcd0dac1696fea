#pragma once

#include "admin/worker_context.hpp"
#include "io/tunnel_filter.hpp"
#include "keyring/reader.hpp"

namespace syntick {

// The loop of a filter worker on a UDP tunnel. Returns when the node stops.
inline void run_tunnel_worker(WorkerContext& context, TunnelPort& port, Filter& filter, KeyReader keys) {
  while (context.continue_running()) {
    if (port.receive_datagrams()) {
      filter_received_packets(port, filter, keys.get_live_keys(get_unix_time_ms()), get_monotonic_ns());
    } else {
      context.wait_for_input(port.get_descriptor());
    }
  }
}

}  // namespace syntick
