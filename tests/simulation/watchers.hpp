// Two processes of `syntick watch`, with the production decisions, and the checker of what they promise.
#pragma once

#include "fleet/watch/watch.hpp"
#include "simulation/command.hpp"
#include "simulation/faults.hpp"

namespace syntick::simulation {

class Watchers {
 public:
  Watchers(Context& context, Fleet& fleet, const FaultInjector& faults);

 private:
  struct Process {
    Process(Context& context, Fleet& fleet) : command(context, fleet, ProbeRate::kContinuous) {}

    Command command;
    Watch watch{};
    RouteStates routes{};  // up to a second old
    // It is dead or cut off until then.
    int64_t outage_end_ms = 0;
    bool is_dead = false;
  };
  // The true times at which each condition last did not hold.
  struct FilterHistory {
    int64_t harmless_time_ms = 0;  // watch must eject it
    int64_t faulty_time_ms = 0;    // watch must not eject it
    int64_t excused_time_ms = 0;   // watch must restore it
  };

  void poll_nodes(Process& process);
  void interrupt_process();
  void eject_filter(const NodeProblem& ejection);
  void restore_filter(const std::string& name);
  void run_command(Node& filter, bool is_ejection);
  void check_filter(size_t index);
  bool has_listener_outage_since(int64_t time_ms) const;
  size_t find_filter_index(const std::string& name) const;

  Context& context_;
  Fleet& fleet_;
  const FaultInjector& faults_;
  std::array<Process, 2> processes_;
  std::vector<FilterHistory> histories_;
  int64_t path_fault_time_ms_ = -1;  // when a filter in the path last lost handshakes unseen
};

}  // namespace syntick::simulation
