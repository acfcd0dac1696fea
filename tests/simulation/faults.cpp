#include "simulation/faults.hpp"

#include <algorithm>

namespace syntick::simulation {
namespace {

constexpr int64_t kMaxFailoverMs = 300;
constexpr int64_t kOverloadRecoveryMs = 1000;

}  // namespace

FaultInjector::FaultInjector(Context& context, Fleet& fleet) : context_(context), fleet_(fleet) {
  struct Fault {
    const char* name;
    int64_t mean_interval_ms;
    void (FaultInjector::*inject)();
  };
  constexpr Fault kFaults[] = {
      {"filter insertions and removals", 3'000, &FaultInjector::toggle_filter},
      {"removals of all filters", 20'000, &FaultInjector::remove_all_filters},
      {"filter pauses", 20'000, &FaultInjector::pause_filter},
      {"crashes", 12'000, &FaultInjector::crash_node},
      {"overloads", 30'000, &FaultInjector::overload_node},
      {"keyring source outages", 30'000, &FaultInjector::interrupt_source},
      {"clock steps within the skew", 2'000, &FaultInjector::step_clock_within_skew},
      {"clock steps beyond the skew", 50'000, &FaultInjector::step_clock_beyond_skew},
  };
  for (const Fault& fault : kFaults) {
    context.schedule_randomly(fault.mean_interval_ms, [this, fault] {
      context_.count_event(fault.name);
      (this->*fault.inject)();
    });
  }
}

// Also inserts a filter that has no keyring yet, which must pass its SYNs.
void FaultInjector::toggle_filter() {
  Node& filter = fleet_.draw_filter();
  if (fleet_.is_inserted(filter)) {
    fleet_.remove_filter(filter);
  } else if (filter.is_running() && filter.faults.pause_end_ms <= context_.get_time_ms()) {
    fleet_.insert_filter(filter);
  }
}

void FaultInjector::remove_all_filters() {
  for (Node& node : fleet_.nodes) fleet_.remove_filter(node);
}

void FaultInjector::pause_filter() {
  Node& filter = fleet_.draw_filter();
  filter.faults.pause_end_ms = context_.get_time_ms() + context_.draw_between(1, 10'000);
  schedule_failover(filter);
}

void FaultInjector::crash_node() {
  Node& node = fleet_.draw_node();
  if (!node.is_running()) return;
  node.kill_process();
  schedule_failover(node);
  const int64_t downtime_ms = context_.draw_between(1, 5000);
  context_.schedule_after(downtime_ms, [&node] { node.start_process(); });
  if (context_.random.draw_bernoulli(0.3)) {
    node.faults.source_outage_end_ms = context_.get_time_ms() + downtime_ms + 3000;
  }
}

void FaultInjector::overload_node() {
  const int64_t end_ms = context_.get_time_ms() + context_.draw_between(100, 4000);
  Node& node = context_.random.draw_bernoulli(0.7) ? fleet_.draw_filter() : fleet_.draw_server();
  node.faults.overload_end_ms = end_ms;
  overload_end_ms_ = std::max(overload_end_ms_, end_ms + kOverloadRecoveryMs);
}

void FaultInjector::interrupt_source() {
  Node& node = fleet_.draw_node();
  node.faults.source_outage_end_ms = context_.get_time_ms() + context_.draw_between(1000, 10'000);
}

void FaultInjector::step_clock_within_skew() {
  Node& node = fleet_.draw_node();
  node.set_clock_offset(context_.draw_with_bounds(0, kMaxClockSkewMs));
}

// Only servers: an inserted filter with a wrong clock breaks handshakes for the whole fleet.
void FaultInjector::step_clock_beyond_skew() {
  constexpr int64_t kOffsetsMs[] = {-3'600'000, -200'000, -20'000, 20'000, 200'000, 3'600'000};
  Node& server = fleet_.draw_server();
  server.set_clock_offset(kOffsetsMs[context_.random.draw_below(std::size(kOffsetsMs))]);
  context_.schedule_after(context_.draw_between(100, 15'000), [&server] { server.set_clock_offset(0); });
}

void FaultInjector::schedule_failover(Node& node) {
  context_.schedule_after(context_.draw_between(1, kMaxFailoverMs),
                          [this, &node] { fleet_.remove_filter(node); });
}

}  // namespace syntick::simulation
