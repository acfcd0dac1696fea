#include "simulation/faults.hpp"

#include <algorithm>

#include "fleet/status/health.hpp"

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
      {"insertions checked", 5'000, &FaultInjector::insert_checked_filter},
      {"filter clocks beyond the skew", 60'000, &FaultInjector::step_filter_clock},
      {"data path faults", 150'000, &FaultInjector::break_data_path},
      {"server daemon outages", 150'000, &FaultInjector::kill_server_daemon},
      {"servers unready", 60'000, &FaultInjector::fail_host_check},
      {"listeners closed", 60'000, &FaultInjector::close_listener},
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
  if (context_.get_time_ms() < route_freeze_end_ms_) return;
  Node& filter = fleet_.draw_filter();
  if (fleet_.is_inserted(filter)) {
    fleet_.router.remove_filter(filter);
  } else if (is_available(filter) && fleet_.router.get_state(filter) != RouteState::kEjected) {
    fleet_.router.insert_filter(filter);
  }
}

// P8, as `syntick insert` relies on it: once every node has passed the checks, every server accepts a cookie.
void FaultInjector::insert_checked_filter() {
  const std::vector<NodeStatus> statuses = fleet_.fetch_statuses(context_.start_unix_time_ms);
  if (context_.options.defect != Defect::kUncheckedInsertions &&
      !assess_fleet(fleet_.master, statuses).get_problems(Severity::kPlayersAtRisk).empty()) {
    return;
  }
  context_.count_event("insertions allowed");
  Node& filter = fleet_.draw_filter();
  if (context_.get_time_ms() >= route_freeze_end_ms_ && is_available(filter))
    fleet_.router.insert_filter(filter);
  for (Node& server : fleet_.nodes) {
    if (!server.is_server()) continue;
    const std::optional<Packet> syn_ack = filter.receive_packet(Packet(context_.draw_syn())).syn_ack;
    if (!syn_ack) continue;
    if (server.has_listener() && server.test_completion(make_completion(syn_ack->parse())).value_or(false))
      continue;
    context_.record_violation(Promise::kP8,
                              fmt::format("{} was inserted, but {} opens no connection for its cookie",
                                          filter.get_name(), server.get_name()));
  }
}

void FaultInjector::remove_all_filters() {
  if (context_.get_time_ms() < route_freeze_end_ms_) return;
  for (Node& node : fleet_.nodes) {
    if (fleet_.is_inserted(node)) fleet_.router.remove_filter(node);
  }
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

void FaultInjector::step_clock_beyond_skew() {
  constexpr int64_t kOffsetsMs[] = {-3'600'000, -200'000, -20'000, 20'000, 200'000, 3'600'000};
  Node& server = fleet_.draw_server();
  server.set_clock_offset(kOffsetsMs[context_.random.draw_below(std::size(kOffsetsMs))]);
  context_.schedule_after(context_.draw_between(100, 15'000), [&server] { server.set_clock_offset(0); });
}

void FaultInjector::step_filter_clock() {
  Node& filter = fleet_.draw_filter();
  if (!is_available(filter) || context_.get_time_ms() < route_freeze_end_ms_) return;
  fleet_.router.insert_filter(filter);
  filter.set_clock_offset(context_.random.draw_bernoulli(0.5) ? 300'000 : -300'000);
  const int64_t duration_ms = context_.draw_between(1000, 8000);
  context_.schedule_after(duration_ms, [&filter] { filter.set_clock_offset(0); });
  route_freeze_end_ms_ = context_.get_time_ms() + duration_ms;
}

void FaultInjector::break_data_path() {
  constexpr int64_t kLeadTimeMs = 2000;
  constexpr int64_t kDurationMs = 6000;
  Node& filter = fleet_.draw_filter();
  if (!is_available(filter) || context_.get_time_ms() < route_freeze_end_ms_) return;
  remove_all_filters();
  fleet_.router.insert_filter(filter);
  route_freeze_end_ms_ = context_.get_time_ms() + kLeadTimeMs + kDurationMs;
  context_.schedule_after(kLeadTimeMs,
                          [this, &filter] { filter.faults.path_fault_end_ms = route_freeze_end_ms_; });
}

void FaultInjector::kill_server_daemon() {
  Node& server = fleet_.draw_server();
  server.faults.daemon_outage_end_ms = context_.get_time_ms() + context_.draw_with_bounds(1000, 25'000);
}

void FaultInjector::fail_host_check() {
  Node& server = fleet_.draw_server();
  server.faults.unready_end_ms = context_.get_time_ms() + context_.draw_with_bounds(1000, 25'000);
}

void FaultInjector::close_listener() {
  Node& server = fleet_.draw_server();
  server.faults.listener_outage_end_ms = context_.get_time_ms() + context_.draw_with_bounds(1000, 30'000);
}

bool FaultInjector::is_available(const Node& filter) const {
  return filter.is_running() && filter.faults.pause_end_ms <= context_.get_time_ms();
}

void FaultInjector::schedule_failover(Node& node) {
  context_.schedule_after(context_.draw_between(1, kMaxFailoverMs),
                          [this, &node] { fleet_.router.withdraw_filter(node); });
}

}  // namespace syntick::simulation
