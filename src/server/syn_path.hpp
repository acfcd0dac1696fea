// The process's part in answering SYNs.
#pragma once

#include "node/node.hpp"
#include "probe/log.hpp"
#include "server/flood_holds.hpp"
#include "server/neighbours.hpp"
#include "server/programs.hpp"

namespace syntick::server {

class SynPath {
 public:
  // Adds a worker to `node`.
  SynPath(Node& node, const Programs& programs);
  SynPath(const SynPath&) = delete;
  SynPath& operator=(const SynPath&) = delete;

 private:
  void run(WorkerContext& context);

  std::shared_ptr<ProbeLog> probe_log_;
  std::shared_ptr<FloodState> floods_;
  NeighbourMonitor neighbour_monitor_;
  FloodHolds flood_holds_;
};

}  // namespace syntick::server
