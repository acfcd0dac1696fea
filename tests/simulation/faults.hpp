// Changes and breaks the fleet at random times.
#pragma once

#include "simulation/fleet.hpp"

namespace syntick::simulation {

class FaultInjector {
 public:
  FaultInjector(Context& context, Fleet& fleet);

  // True if a node was overloaded at any time since `time_ms`, so that SYNs may be refused.
  bool has_overload_since(int64_t time_ms) const { return overload_end_ms_ >= time_ms; }

 private:
  void toggle_filter();
  void remove_all_filters();
  void pause_filter();
  void crash_node();
  void overload_node();
  void interrupt_source();
  void step_clock_within_skew();
  void step_clock_beyond_skew();
  void insert_checked_filter();
  void step_filter_clock();
  void break_data_path();
  void kill_server_daemon();
  void fail_host_check();
  void close_listener();
  bool is_available(const Node& filter) const;
  void schedule_failover(Node& node);

  Context& context_;
  Fleet& fleet_;
  int64_t overload_end_ms_ = -1;
  int64_t route_freeze_end_ms_ = 0;  // the operator changes no route until then
};

}  // namespace syntick::simulation
