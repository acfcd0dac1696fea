#include "fleet/probes/insertion.hpp"

#include <functional>

#include <gmock/gmock.h>

#include "fleet/fleet_model.hpp"

namespace syntick::test {
namespace {

using testing::HasSubstr;

// Without probes, whose tests are in tests/simulation. Returns "verified", "unverified: EXPLANATION" or
// "failed: NODE: REASON". `apply_route_command` changes the model.
template <class Change>
std::string check_insertion(FleetModel fleet, Change apply_route_command,
                            const std::function<void(FleetModel&, int64_t elapsed_ms)>& before_poll = {}) {
  fleet.set_routes(RouteState::kAbsent);
  std::optional<FleetView> view;
  const auto poll_nodes = [&] {
    std::vector<NodeStatus> statuses = fleet.poll_nodes();
    view = make_view(fleet.master, std::move(statuses), fleet.time_ms, view ? &*view : nullptr);
  };
  TrafficSample baseline;
  for (int count = 0; count < 3; ++count) {
    poll_nodes();
    baseline.add_sample(view->traffic);
  }
  fleet.set_routes(RouteState::kInPath);
  apply_route_command(fleet);
  const int64_t start_ms = fleet.time_ms;
  InsertionCheck check(baseline, start_ms);
  ProbeDiagnosis probes;
  probes.path_problems = {"no probes"};
  std::optional<InsertionResult> result;
  while (!result) {
    if (before_poll) before_poll(fleet, fleet.time_ms - start_ms);
    poll_nodes();
    result = check.update(*view, probes);
  }
  EXPECT_LE(fleet.time_ms - start_ms, 3000);
  if (result->kind == InsertionResult::Kind::kVerified) return "verified";
  if (result->kind == InsertionResult::Kind::kUnverified) return "unverified: " + result->explanation;
  return "failed: " + result->problems.at(0).name + ": " + result->problems.at(0).reason;
}

FleetModel make_fleet(double player_rate, uint64_t forged_syn_rate = 0, size_t filter_count = 1) {
  FleetModel fleet(filter_count);
  fleet.player_rate = player_rate;
  fleet.forged_syn_rate = forged_syn_rate;
  return fleet;
}

void change_nothing(FleetModel& /*fleet*/) {}

TEST(InsertionCheck, NeitherVerifiesNorUndoesAWorkingPath) {
  for (const double rate : {0, 3, 20, 200, 20'000}) {
    EXPECT_EQ(check_insertion(make_fleet(rate), change_nothing), "unverified: no probes") << rate;
    EXPECT_EQ(check_insertion(make_fleet(rate, 1'000'000, 4), change_nothing), "unverified: no probes")
        << rate;
  }
  EXPECT_EQ(check_insertion(make_fleet(1000), [](FleetModel& fleet) { fleet.player_rate = 200; }),
            "unverified: no probes");
}

// Returns the time of the result, if the probes start after `start_ms` and prove nothing.
int64_t measure_late_probes(FleetModel fleet, int64_t start_ms, InsertionResult::Kind expected_kind) {
  fleet.set_routes(RouteState::kInPath);
  std::vector<NodeStatus> first_statuses = fleet.poll_nodes();
  FleetView view = make_view(fleet.master, std::move(first_statuses), fleet.time_ms, nullptr);
  const int64_t command_ms = fleet.time_ms;
  InsertionCheck check({}, command_ms);
  ProbeDiagnosis probes;
  probes.uncovered_names = {"filter0"};
  probes.awaited_node_count = 1;
  std::optional<InsertionResult> result;
  while (!result) {
    std::vector<NodeStatus> statuses = fleet.poll_nodes();
    view = make_view(fleet.master, std::move(statuses), fleet.time_ms, &view);
    probes.is_starting = fleet.time_ms - command_ms <= start_ms;
    result = check.update(view, probes);
  }
  EXPECT_EQ(result->kind, expected_kind);
  return fleet.time_ms - command_ms;
}

TEST(InsertionCheck, WaitsForLateProbesUnlessTheCountersShowAnOutage) {
  FleetModel fleet = make_fleet(50);
  EXPECT_EQ(measure_late_probes(fleet, 4000, InsertionResult::Kind::kUnverified), 9000);
  fleet.nodes[0].drops_segments = true;
  EXPECT_EQ(measure_late_probes(fleet, 4000, InsertionResult::Kind::kFailed), 5000);
}

TEST(InsertionCheck, FailsIfTrafficBypassesAFilter) {
  const auto lose_route = [](FleetModel& fleet) { fleet.routes["filter0"] = RouteState::kAbsent; };
  EXPECT_THAT(check_insertion(make_fleet(5), lose_route),
              HasSubstr("failed: filter0: no traffic reaches it"));
  EXPECT_THAT(check_insertion(make_fleet(50, 0, 2), lose_route),
              HasSubstr("failed: filter0: no traffic reaches it"));
}

TEST(InsertionCheck, FailsIfConnectionsStop) {
  for (const uint64_t forged_syn_rate : {0, 1'000'000}) {
    for (const auto fault : {&ModelNode::drops_segments, &ModelNode::drops_syn_acks}) {
      EXPECT_THAT(check_insertion(make_fleet(50, forged_syn_rate),
                                  [&](FleetModel& fleet) { fleet.nodes[0].*fault = true; }),
                  HasSubstr("failed: filter0"));
    }
  }
  EXPECT_THAT(check_insertion(make_fleet(50), [](FleetModel& fleet) { fleet.player_rate = 0; }),
              HasSubstr("failed: filter0: the servers have stopped opening connections"));
}

// The filter counts a quarter of its probes one poll before it reports them.
TEST(InsertionCheck, TakesNoMiscountedProbesForPlayers) {
  const auto add_probes = [](FleetModel& fleet, int64_t elapsed_ms) {
    const bool is_early = elapsed_ms / 250 % 2 == 0;
    const ProbeRecord completion{(ProbeRecord::make_id(0, ProbeKind::kPath) << 1 | 1) << 29};
    const ProbeRecord syn{ProbeRecord::make_id(0, ProbeKind::kPath) << 30};
    std::vector<ProbeRecord> records(is_early ? 60 : 100, completion);
    records.insert(records.end(), 80, syn);
    NodeStatus& filter = fleet.nodes[0].status;
    filter.probes = ProbeReport{"log", 0, records};
    filter.counts.syns += 80;
    filter.counts.completions += 80;
    filter.counts.service_packets += 160;
  };
  EXPECT_EQ(check_insertion(make_fleet(0), change_nothing, add_probes), "unverified: no probes");
  const auto drop_segments = [](FleetModel& fleet) { fleet.nodes[0].drops_segments = true; };
  EXPECT_THAT(check_insertion(make_fleet(30), drop_segments, add_probes),
              HasSubstr("stopped opening connections"));
}

TEST(InsertionCheck, FailsIfOnlyEarlierHandshakesComplete) {
  const auto change_fleet = [](FleetModel& fleet, int64_t elapsed_ms) {
    fleet.nodes[0].drops_syn_acks = elapsed_ms > 1000;
    fleet.player_rate = elapsed_ms > 1000 ? 200 : 110;
  };
  EXPECT_THAT(check_insertion(make_fleet(200), change_nothing, change_fleet), HasSubstr("failed: filter0"));
}

TEST(InsertionCheck, KeepsAFilterWhileTheServersCountsAreUnknown) {
  const auto replace_keys = [](FleetModel& fleet) {
    for (ModelNode& node : fleet.nodes) node.keyring = replace_all_keys(fleet.master, make_key(9));
  };
  EXPECT_EQ(check_insertion(make_fleet(200), replace_keys), "unverified: no probes");
}

TEST(InsertionCheck, JudgesByConnectionsAndNotByValidCookies) {
  const auto break_servers = [](FleetModel& fleet) {
    for (ModelNode& node : fleet.nodes) node.fails_to_open = true;
  };
  EXPECT_THAT(check_insertion(make_fleet(4), break_servers), HasSubstr("stopped opening connections"));
}

}  // namespace
}  // namespace syntick::test
