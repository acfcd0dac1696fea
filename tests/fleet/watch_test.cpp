#include "fleet/watch/watch.hpp"

#include <functional>

#include <gmock/gmock.h>

#include "fleet/fleet_model.hpp"

namespace syntick::test {
namespace {

using testing::HasSubstr;

// Applies a watch's decisions to a model, as the router does. tests/simulation has the tests with probes.
struct WatchedFleet : FleetModel {
  using FleetModel::FleetModel;

  void run_for(int64_t duration_ms) {
    for (const int64_t end_ms = time_ms + duration_ms; time_ms < end_ms;) {
      std::vector<NodeStatus> statuses = poll_nodes();
      view = make_view(master, std::move(statuses), time_ms, view ? &*view : nullptr);
      const WatchDecisions decisions = watch.update(*view, routes, {});
      for (const NodeProblem& ejection : decisions.ejections) {
        routes[ejection.name] = RouteState::kEjected;
        ejections.push_back(ejection);
      }
      for (const std::string& name : decisions.restorations) routes[name] = RouteState::kInPath;
      std::ranges::copy(decisions.flood_events, std::back_inserter(flood_events));
    }
  }

  std::optional<FleetView> view;
  Watch watch;
  std::vector<NodeProblem> ejections;
  std::vector<Flood> flood_events;
};

struct Scenario {
  const char* text;  // the expected reason, or a description
  std::function<void(FleetModel&)> apply;
};

const Keyring kOtherKeyring = replace_all_keys(make_keyring(), make_key(9));

TEST(Watch, EjectsAHarmfulFilterInTimeAndRestoresItOnceFit) {
  const Scenario faults[] = {
      {"which the servers refuse", [](FleetModel& fleet) { fleet.nodes[0].keyring = kOtherKeyring; }},
      {"its clock is +300.0 s", [](FleetModel& fleet) { fleet.nodes[0].clock_offset_ms = 300'000; }},
      {"its clock is -6.0 s", [](FleetModel& fleet) { fleet.nodes[0].clock_offset_ms = -6000; }},
      {"is not ready", [](FleetModel& fleet) { fleet.nodes[0].status.is_ready = false; }},
      {"upgrade the servers first", [](FleetModel& fleet) { fleet.nodes[0].status.cookie_revision = 2; }},
      {"answers for 192.0.2.1:443-444",
       [](FleetModel& fleet) { fleet.nodes[0].status.services = {"192.0.2.1:443-444"}; }}};
  for (const Scenario& fault : faults) {
    SCOPED_TRACE(fault.text);
    WatchedFleet fleet;
    fleet.run_for(6000);
    const ModelNode healthy_filter = fleet.nodes[0];
    fault.apply(fleet);
    fleet.run_for(2000);
    ASSERT_EQ(fleet.ejections.size(), 1U);
    EXPECT_EQ(fleet.ejections[0].name, "filter0");
    EXPECT_THAT(fleet.ejections[0].reason, HasSubstr(fault.text));
    fleet.run_for(5000);
    EXPECT_EQ(fleet.routes["filter0"], RouteState::kEjected);

    fleet.nodes[0] = healthy_filter;
    fleet.run_for(2500);
    EXPECT_EQ(fleet.routes["filter0"], RouteState::kInPath);
    fleet.run_for(20'000);
    EXPECT_EQ(fleet.ejections.size(), 1U);
  }
}

TEST(Watch, RestoresAFilterInTimeThatWasRepairedDuringItsEjection) {
  WatchedFleet fleet;
  fleet.nodes[0].status.is_ready = false;
  for (int count = 0; count < 20 && fleet.ejections.empty(); ++count)
    fleet.run_for(FleetModel::kPollIntervalMs);
  ASSERT_EQ(fleet.routes["filter0"], RouteState::kEjected);
  fleet.nodes[0].status.is_ready = true;
  fleet.run_for(2500);
  EXPECT_EQ(fleet.routes["filter0"], RouteState::kInPath);
}

TEST(Watch, RestoresAFilterThatIsAbsentAtTheStartOnlyIfItWasInserted) {
  for (const RouteState recorded : {RouteState::kInPath, RouteState::kRemoved, RouteState::kUnknown}) {
    WatchedFleet fleet;
    fleet.set_routes(RouteState::kAbsent);
    fleet.watch.set_recorded_routes({{"filter0", recorded}});
    fleet.run_for(3000);
    EXPECT_EQ(fleet.routes["filter0"], recorded == RouteState::kInPath ? recorded : RouteState::kAbsent);
  }
}

TEST(Watch, EjectsAHarmfulFilterWithAnOutdatedMasterCopy) {
  WatchedFleet fleet(2);
  for (ModelNode& node : fleet.nodes) node.keyring = kOtherKeyring;
  fleet.run_for(30'000);
  EXPECT_TRUE(fleet.ejections.empty());
  fleet.nodes[0].status.services = {"192.0.2.1:443-444"};
  fleet.run_for(2000);
  ASSERT_EQ(fleet.ejections.size(), 1U);
  EXPECT_EQ(fleet.ejections[0].name, "filter0");
}

TEST(Watch, EjectsNoFilterForOtherFaults) {
  const auto change_servers = [](size_t count, auto change) {
    return [=](FleetModel& fleet) { std::for_each(fleet.nodes.end() - count, fleet.nodes.end(), change); };
  };
  const Scenario scenarios[] = {
      {"nothing", [](FleetModel&) {}},
      {"overload",
       [](FleetModel& fleet) { fleet.forged_syn_rate = 1'000'000, fleet.nodes[0].shed_share = 0.999; }},
      {"a reply cap", [](FleetModel& fleet) { fleet.nodes[0].shed_share = 0.95; }},
      {"a filter too busy to reply",
       [](FleetModel& fleet) { fleet.nodes[0].shed_share = 0.5, fleet.nodes[0].error = "timed out"; }},
      {"the filter's admin port is closed", [](FleetModel& fleet) { fleet.nodes[0].error = "refused"; }},
      {"the players stop", [](FleetModel& fleet) { fleet.player_rate = 0; }},
      {"most players stop", [](FleetModel& fleet) { fleet.player_rate = 30; }},
      {"a flood starts as they stop",
       [](FleetModel& fleet) { fleet.player_rate = 0, fleet.forged_syn_rate = 100'000; }},
      {"half of the servers are down", change_servers(2, [](ModelNode& node) { node.error = "refused"; })},
      {"most servers get no traffic", change_servers(3, [](ModelNode& node) { node.drops_segments = true; })},
      {"all servers are full", change_servers(4, [](ModelNode& node) { node.fails_to_open = true; })},
      {"two servers have a wrong clock",
       change_servers(2, [](ModelNode& node) { node.clock_offset_ms = 60'000; })},
      {"one server has a wrong key",
       change_servers(1, [](ModelNode& node) { node.keyring = kOtherKeyring; })},
      {"the master copy is stale", [](FleetModel& fleet) { fleet.master = kOtherKeyring; }},
      {"it is cut off from all nodes", change_servers(5, [](ModelNode& node) { node.error = "refused"; })},
      {"it is cut off from most servers", [&](FleetModel& fleet) {
         change_servers(3, [](ModelNode& node) { node.error = "timed out"; })(fleet);
         fleet.nodes[0].clock_offset_ms = 300'000;
       }}};
  for (const size_t filter_count : {1, 2}) {
    for (const Scenario& scenario : scenarios) {
      WatchedFleet fleet(filter_count);
      fleet.run_for(6000);
      scenario.apply(fleet);
      fleet.run_for(30'000);
      EXPECT_TRUE(fleet.ejections.empty())
          << filter_count << " filters; " << scenario.text << ": " << fleet.ejections[0].reason;
    }
  }
}

TEST(Watch, EjectsAFilterThatIsAheadOfTheServersInAnEmergencyRotation) {
  WatchedFleet fleet;
  fleet.master = fleet.nodes[0].keyring = kOtherKeyring;
  fleet.run_for(1000);
  EXPECT_TRUE(fleet.ejections.empty());
  fleet.run_for(1000);
  EXPECT_EQ(fleet.ejections.size(), 1U);
}

TEST(Watch, EjectsAnUnreadyFilterThatCountsNoPacketWhilePlayersConnect) {
  WatchedFleet fleet(2);
  fleet.player_rate = 2000;
  fleet.nodes[0].status.is_ready = false;
  fleet.nodes[0].is_program_detached = true;
  fleet.run_for(2000);
  EXPECT_EQ(fleet.routes["filter0"], RouteState::kEjected);
  EXPECT_EQ(fleet.routes["filter1"], RouteState::kInPath);
}

TEST(Watch, NeverRestoresARemovedFilter) {
  WatchedFleet fleet;
  fleet.nodes[0].clock_offset_ms = 300'000;
  fleet.run_for(3000);
  fleet.set_routes(RouteState::kRemoved);
  fleet.nodes[0].clock_offset_ms = 0;
  fleet.run_for(30'000);
  EXPECT_EQ(fleet.routes["filter0"], RouteState::kRemoved);
}

TEST(Watch, RestoresAnAbsentFilterOnlyIfItFellSilentInThePath) {
  for (const int64_t shutdown_ms : {0, 3000, 20'000}) {
    WatchedFleet fleet;
    fleet.run_for(2000);
    fleet.routes["filter0"] = RouteState::kAbsent;
    fleet.run_for(shutdown_ms);
    fleet.nodes[0].error = "timed out";
    fleet.run_for(60'000);
    EXPECT_EQ(fleet.routes["filter0"], RouteState::kAbsent);
    fleet.nodes[0].error.clear();
    fleet.run_for(3000);
    EXPECT_EQ(fleet.routes["filter0"], shutdown_ms < 20'000 ? RouteState::kInPath : RouteState::kAbsent);
  }
}

TEST(Watch, BacksOffAfterAnEjectionThatItDidNotSee) {
  WatchedFleet fleet;
  fleet.set_routes(RouteState::kEjected);
  fleet.run_for(9000);
  EXPECT_EQ(fleet.routes["filter0"], RouteState::kEjected);
  fleet.run_for(2000);
  EXPECT_EQ(fleet.routes["filter0"], RouteState::kInPath);
}

TEST(Watch, ReportsAFloodOnceWithTheFleetsPeak) {
  WatchedFleet fleet(2);
  const auto report_flood = [&](size_t index, uint64_t rate) {
    fleet.nodes[index].status.floods = {{TrafficKind::kAck, "192.0.2.1:443", rate, rate, kSlotStartMs}};
  };
  for (const uint64_t rate : {1000, 5000, 2000}) {
    for (size_t index = 0; index < 6; ++index) report_flood(index, index < 2 ? rate : rate / 2);
    fleet.run_for(1000);
  }
  for (ModelNode& node : fleet.nodes) node.error = "timed out";
  fleet.run_for(5000);
  ASSERT_EQ(fleet.flood_events.size(), 1U);
  EXPECT_EQ(describe_flood(fleet.flood_events[0]), "ACK flood on 192.0.2.1:443");
  for (ModelNode& node : fleet.nodes) node.error.clear(), node.status.floods.clear();
  fleet.run_for(2000);
  ASSERT_EQ(fleet.flood_events.size(), 2U);
  EXPECT_TRUE(fleet.flood_events[1].duration_ms);
  EXPECT_EQ(fleet.flood_events[1].peak_rate, 10'000U);
}

const Flood kSynFlood{TrafficKind::kSyn, "192.0.2.1:443", 5000, 5000, kSlotStartMs};

TEST(Watch, ReportsOneFloodAcrossARestartOfTheNodeThatDetectsIt) {
  for (const int64_t downtime_ms : {0, 3000}) {
    for (const bool does_flood_continue : {true, false}) {
      WatchedFleet fleet;
      ModelNode& filter = fleet.nodes[0];
      filter.status.floods = {kSynFlood};
      fleet.run_for(2000);
      filter.error = "refused";
      fleet.run_for(downtime_ms);
      filter.error.clear();
      filter.status.floods.clear();
      filter.status.uptime_ms = 0;
      fleet.run_for(4000);
      if (does_flood_continue) filter.status.floods = {kSynFlood};
      fleet.run_for(7000);
      EXPECT_EQ(fleet.flood_events.size(), does_flood_continue ? 1U : 2U) << downtime_ms;
    }
  }
}

TEST(Watch, ReportsOneFloodWhileItIsSpreadOverTheServers) {
  WatchedFleet fleet(2);
  const auto run_with_server_rate = [&](uint64_t rate) {
    for (size_t index = 2; index < 6; ++index)
      fleet.nodes[index].status.excess_rates = {{kSynFlood.service, {{"syn", rate}}}};
    fleet.run_for(5000);
    return fleet.flood_events.size();
  };
  EXPECT_EQ(run_with_server_rate(499), 0U);
  EXPECT_EQ(run_with_server_rate(500), 1U);
  fleet.nodes[0].status.floods = {kSynFlood};
  EXPECT_EQ(run_with_server_rate(0), 1U);
  fleet.nodes[0].status.floods.clear();
  EXPECT_EQ(run_with_server_rate(1250), 1U);
  EXPECT_EQ(run_with_server_rate(250), 1U);
  EXPECT_EQ(run_with_server_rate(249), 2U);
}

TEST(Watch, ReportsOneFloodAcrossAReloadOfTheInventory) {
  WatchedFleet fleet;
  for (ModelNode& node : fleet.nodes) node.status.floods = {kSynFlood};
  fleet.run_for(1000);
  fleet.nodes.pop_back();
  fleet.view.reset();
  fleet.watch.reset_nodes();
  fleet.run_for(1000);
  EXPECT_EQ(fleet.flood_events.size(), 1U);
  for (ModelNode& node : fleet.nodes) node.status.floods.clear();
  fleet.run_for(1500);
  EXPECT_EQ(fleet.flood_events.size(), 2U);
}

}  // namespace
}  // namespace syntick::test
