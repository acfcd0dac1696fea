// Runs a command's probes. They are sent from a thread, so that a slow poll delays no handshake.
#pragma once

#include <mutex>
#include <thread>

#include "fleet/probes/probe_monitor.hpp"

namespace syntick {

class Prober {
 public:
  Prober(const Inventory& inventory, ProbeRate rate);

  // Call after each poll of the inventory's nodes, at intervals of kProbePollIntervalMs.
  const ProbeDiagnosis& update(const FleetView& view, const RouteStates& routes);
  ProbeMonitor& get_monitor() { return monitor_; }

 private:
  void run_thread(const std::stop_token& stop_token);
  void run_client(const std::stop_token& stop_token);

  const Inventory inventory_;
  ProbeMonitor monitor_;
  std::mutex mutex_;
  std::vector<ProbePlan> plans_;
  ProbeProgress progress_;
  int64_t start_deadline_ms_;  // 0 once the client has applied a plan
  std::jthread thread_;
};

}  // namespace syntick
