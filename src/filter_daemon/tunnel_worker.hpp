#pragma once

#include "admin/worker_context.hpp"
#include "filter/filter.hpp"
#include "filter_daemon/backlog_signals.hpp"
#include "io/tunnel_port.hpp"
#include "keyring/reader.hpp"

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
