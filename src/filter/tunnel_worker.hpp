#pragma once

#include "filter/backlog_signals.hpp"
#include "filter/filter.hpp"
#include "keyring/reader.hpp"
#include "node/worker_context.hpp"
#include "tunnel/tunnel_port.hpp"

namespace syntick {

// A filter worker on a UDP tunnel. While its own queue is empty, it serves that of a backlogged worker.
struct TunnelWorker {
  uint32_t index;
  TunnelPort& port;
  Filter& filter;
  BacklogSignals& backlogs;
  KeyReader keys;

  // Returns when the node stops.
  void run(WorkerContext& context);

 private:
  bool serve_own_queue();
  bool serve_backlogged_queue();
};

}  // namespace syntick
