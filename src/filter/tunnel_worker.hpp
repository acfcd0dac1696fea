#pragma once

#include "filter/backlog_signals.hpp"
#include "filter/early_drop.hpp"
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
  EarlyDropController early_drop{};
  WorkerLoad load{};  // since `load_start_ns`
  int64_t load_start_ns = 0;
  int64_t serve_end_ns = 0;  // of the last serve_own_queue() that received

  // Returns when the node stops.
  void run(WorkerContext& context);

 private:
  bool serve_own_queue();
  bool serve_backlogged_queue();
  void update_early_drop();
};

}  // namespace syntick
