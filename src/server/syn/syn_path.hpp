// The process's part in answering SYNs.
#pragma once

#include "node/node.hpp"
#include "probe/log.hpp"
#include "sample/ring.hpp"
#include "server/loader/programs.hpp"
#include "server/syn/neighbours.hpp"
#include "server/syn/overload_monitor.hpp"
#include "server/syn/xdp_front.hpp"

namespace syntick::server {

class SynPath {
 public:
  // Adds workers to `node`. Requires CAP_SYS_ADMIN.
  SynPath(Node& node, const std::vector<Interface>& interfaces, const Programs& programs, bool uses_xdp);
  SynPath(const SynPath&) = delete;
  SynPath& operator=(const SynPath&) = delete;

 private:
  void run(WorkerContext& context);

  std::shared_ptr<ProbeLog> probe_log_;
  std::shared_ptr<SampleRing> sample_ring_;
  std::shared_ptr<FloodState> floods_;
  NeighbourMonitor neighbour_monitor_;
  OverloadMonitor overload_monitor_;
  std::deque<XdpFront> xdp_fronts_;
};

}  // namespace syntick::server
