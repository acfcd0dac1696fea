#include "fleet/watch/auto_insertion.hpp"

#include <deque>
#include <functional>

#include <gmock/gmock.h>

#include "fleet/fleet_model.hpp"
#include "fleet/watch/watch.hpp"

namespace syntick::test {
namespace {

constexpr int64_t kQuietMs = 4000;
constexpr uint64_t kForgedSynRate = 100'000;

// A router on which the operator's removal takes precedence, and any number of watches.
struct AutoInsertedFleet : FleetModel {
  struct Watcher {
    Watch watch;
    std::optional<FleetView> view;
    std::set<std::string> unreachable_names;
  };

  explicit AutoInsertedFleet(size_t watch_count = 1) : watchers(watch_count) {
    nodes[0].status.followed_servers.resize(nodes.size() - 1);
    set_routes(RouteState::kEjected);
    for (Watcher& watcher : watchers) watcher.watch.set_auto_insertion(kQuietMs);
    run_for(1000);
  }

  void run_for(int64_t duration_ms, uint64_t syn_rate = 0) {
    forged_syn_rate = syn_rate;
    for (const int64_t end_ms = time_ms + duration_ms; time_ms < end_ms;) {
      count_other_packets();
      const std::vector<NodeStatus> statuses = poll_nodes();
      for (Watcher& watcher : watchers) run_watcher(watcher, statuses);
    }
  }

  void run_watcher(Watcher& watcher, std::vector<NodeStatus> statuses) {
    for (NodeStatus& status : statuses) {
      if (watcher.unreachable_names.contains(status.node.name))
        status = {.node = status.node, .report = {.name = status.node.name, .error = "timed out"}};
    }
    watcher.view = make_view(master, std::move(statuses), time_ms, watcher.view ? &*watcher.view : nullptr);
    decisions = watcher.watch.update(*watcher.view, routes, probes, flows);
    EXPECT_THAT(decisions.restorations, testing::IsEmpty());
    change_count += decisions.insertions.size() + decisions.removals.size() + decisions.ejections.size();
    if (!decisions.insertions.empty()) set_routes(RouteState::kInPath);
    if (!decisions.removals.empty() || !decisions.ejections.empty()) set_routes(RouteState::kEjected);
  }

  bool is_inserted() const { return routes.at("filter0") == RouteState::kInPath; }

  std::deque<Watcher> watchers;
  ProbeDiagnosis probes;
  FlowVerdicts flows{.safe_names = {"filter0"}};
  WatchDecisions decisions;
  size_t change_count = 0;
  std::function<void()> count_other_packets = [] {};  // before each poll
};

TEST(AutoInsertion, DecidesByThePhaseTheRouteAndBothChecks) {
  using enum FloodPhase;
  using enum PathAction;
  const std::pair<PathFacts, PathAction> rows[] = {{{kFlood, RouteState::kEjected, true, true}, kInsert},
                                                   {{kFlood, RouteState::kAbsent, true, true}, kInsert},
                                                   {{kFlood, RouteState::kRemoved, true, true}, kNone},
                                                   {{kFlood, RouteState::kUnknown, true, true}, kNone},
                                                   {{kFlood, RouteState::kInPath, true, true}, kNone},
                                                   {{kFlood, RouteState::kEjected, false, true}, kNone},
                                                   {{kFlood, RouteState::kEjected, true, false}, kNone},
                                                   {{kHold, RouteState::kEjected, true, true}, kNone},
                                                   {{kHold, RouteState::kInPath, true, true}, kNone},
                                                   {{kQuiet, RouteState::kInPath, true, true}, kRemove},
                                                   {{kQuiet, RouteState::kInPath, false, true}, kRemove},
                                                   {{kQuiet, RouteState::kInPath, true, false}, kNone},
                                                   {{kQuiet, RouteState::kEjected, true, true}, kNone},
                                                   {{kQuiet, RouteState::kRemoved, true, true}, kNone}};
  for (size_t index = 0; const auto& [facts, expected] : rows)
    EXPECT_EQ(decide_path_action(facts), expected) << "row " << index++;
}

TEST(AutoInsertion, InsertsWithinTwoPollsAndRemovesAfterTheQuietTime) {
  for (const auto& [syn_rate, delay_ms] : {std::pair(kForgedSynRate, 250), {3000, 500}}) {
    AutoInsertedFleet fleet;
    EXPECT_THAT(fleet.decisions.idle_names, testing::ElementsAre("filter0"));
    fleet.run_for(delay_ms, syn_rate);
    EXPECT_TRUE(fleet.is_inserted());
    fleet.run_for(3 * kQuietMs, syn_rate);
    fleet.run_for(kQuietMs - 500);
    EXPECT_TRUE(fleet.is_inserted());
    fleet.run_for(1000);
    EXPECT_FALSE(fleet.is_inserted());
    fleet.run_for(delay_ms, syn_rate);  // its own removal starts no backoff
    EXPECT_TRUE(fleet.is_inserted());
    EXPECT_EQ(fleet.change_count, 3U);
  }
}

TEST(AutoInsertion, InsertsOnlyWhatIsNeededAndSafe) {
  struct Row {
    const char* description;
    std::function<void(AutoInsertedFleet&)> prepare;
    uint64_t syn_rate;
    bool is_insertion_expected;
  };
  const auto silence_servers = [](const char* error) {
    return [=](FleetModel& fleet) {
      for (ModelNode& node : std::span(fleet.nodes).subspan(1)) node.error = error;
    };
  };
  const auto name_flood = [](TrafficKind kind) {
    return [=](FleetModel& fleet) {
      fleet.nodes[0].status.can_screen = true;
      fleet.nodes[1].status.floods = {{kind, "192.0.2.1:443", 9000, 9000, 1}};
    };
  };
  const Row rows[] = {
      {"background scanning", [](auto&) {}, 1500, false},
      {"a reconnect storm", [](auto& fleet) { fleet.player_rate = 50'000; }, 0, false},
      {"one burst", [](auto& fleet) { fleet.run_for(250, 10'000); }, 0, false},
      {"an ACK flood", name_flood(TrafficKind::kAck), 0, true},
      {"a flood to other ports", name_flood(TrafficKind::kOtherPort), 0, false},
      {"servers too busy to reply", silence_servers("timed out"), 0, true},
      {"stopped servers", silence_servers("refused"), 0, false},
      {"one silent server", [](auto& fleet) { fleet.nodes[1].error = "timed out"; }, kForgedSynRate, true},
      {"no proof", [](auto& fleet) { fleet.flows = {}; }, kForgedSynRate, false},
      {"a removal", [](auto& fleet) { fleet.set_routes(RouteState::kRemoved); }, kForgedSynRate, false},
      {"no announcement", [](auto& fleet) { fleet.set_routes(RouteState::kAbsent); }, kForgedSynRate, true},
      {"a withdrawal by hand",
       [](auto& fleet) {
         fleet.set_routes(RouteState::kInPath);
         fleet.run_for(1000);
         fleet.set_routes(RouteState::kAbsent);
       },
       kForgedSynRate, false},
      {"a silent filter", [](auto& fleet) { fleet.nodes[0].error = "timed out"; }, kForgedSynRate, false},
      {"an unready filter", [](auto& fleet) { fleet.nodes[0].status.is_ready = false; }, kForgedSynRate,
       false},
      {"a wrong clock", [](auto& fleet) { fleet.nodes[0].clock_offset_ms = 300'000; }, kForgedSynRate,
       false}};
  for (const Row& row : rows) {
    AutoInsertedFleet fleet;
    row.prepare(fleet);
    fleet.run_for(2000, row.syn_rate);
    EXPECT_EQ(fleet.change_count, row.is_insertion_expected ? 1U : 0U) << row.description;
  }
}

TEST(AutoInsertion, InsertsWithinTwoPollsForEachKindThatTheFilterReduces) {
  struct Row {
    TrafficKind kind;
    bool NodeStatus::* requirement;
  };
  const Row rows[] = {{TrafficKind::kSyn, nullptr},
                      {TrafficKind::kSynAck, nullptr},
                      {TrafficKind::kAck, &NodeStatus::can_screen},
                      {TrafficKind::kRst, &NodeStatus::can_screen},
                      {TrafficKind::kOtherPort, &NodeStatus::limits_other_ports}};
  for (const Row& row : rows) {
    for (const bool meets_requirement : {true, false}) {
      SCOPED_TRACE(kTrafficKindNames[static_cast<size_t>(row.kind)]);
      AutoInsertedFleet fleet;
      if (row.requirement != nullptr) fleet.nodes[0].status.*row.requirement = meets_requirement;
      fleet.count_other_packets = [&] {  // 3,200 per second, so no server names a flood
        for (ModelNode& server : std::span(fleet.nodes).subspan(1))
          server.status.counts.kinds[static_cast<size_t>(row.kind)] += 200;
      };
      fleet.run_for(500);
      EXPECT_EQ(fleet.is_inserted(), meets_requirement || row.requirement == nullptr);
      fleet.run_for(2 * kQuietMs);
      EXPECT_EQ(fleet.is_inserted(), meets_requirement || row.requirement == nullptr);
    }
  }
}

TEST(AutoInsertion, KeepsAFilterThatDropsAFloodWhichNoNodeNames) {
  AutoInsertedFleet fleet;
  fleet.run_for(500, kForgedSynRate);
  fleet.count_other_packets = [&] { fleet.nodes[0].status.counts.drops += 300; };
  fleet.run_for(5 * kQuietMs);
  EXPECT_TRUE(fleet.is_inserted());
  fleet.count_other_packets = [&] { fleet.nodes[0].status.counts.drops += 100; };
  fleet.run_for(kQuietMs + 500);
  EXPECT_FALSE(fleet.is_inserted());
}

TEST(AutoInsertion, RemovesAtMostOnceUnderPulses) {
  for (const int64_t gap_ms : {1000L, kQuietMs - 1000, kQuietMs + 1000, 3 * kQuietMs, 7 * kQuietMs}) {
    AutoInsertedFleet fleet(2);
    for (int count = 0; count < 5; ++count) {
      fleet.run_for(gap_ms);
      fleet.run_for(1000, kForgedSynRate);
    }
    EXPECT_EQ(fleet.change_count, gap_ms < kQuietMs ? 1U : 3U) << gap_ms;
    fleet.run_for(16 * kQuietMs);
    EXPECT_FALSE(fleet.is_inserted());
  }
}

TEST(AutoInsertion, AWatchWithAPartialViewUndoesNoInsertion) {
  for (const std::set<std::string>& names :
       {std::set<std::string>{"filter0"}, {"server1", "server2"}, {"server1", "server2", "server3"}}) {
    AutoInsertedFleet fleet(2);
    fleet.watchers[1].unreachable_names = names;
    fleet.run_for(5 * kQuietMs, kForgedSynRate);
    EXPECT_EQ(fleet.change_count, 1U);
    fleet.run_for(5 * kQuietMs);
    EXPECT_EQ(fleet.change_count, 2U);
  }
}

TEST(AutoInsertion, KeepsTheOperatorsInsertionForTheQuietTime) {
  AutoInsertedFleet fleet;
  fleet.run_for(2 * kQuietMs);
  fleet.set_routes(RouteState::kInPath);
  fleet.run_for(kQuietMs);
  EXPECT_TRUE(fleet.is_inserted());
  fleet.run_for(500);
  EXPECT_FALSE(fleet.is_inserted());
}

TEST(AutoInsertion, AFloodDoesNotShortenTheBackoffOfAFaultyFilter) {
  AutoInsertedFleet fleet(2);
  fleet.run_for(1000, kForgedSynRate);
  fleet.probes.faulty_filters = {{"filter0", "its SYN-ACKs are lost"}};
  fleet.run_for(250, kForgedSynRate);
  fleet.probes = {};
  fleet.run_for(9000, kForgedSynRate);
  EXPECT_FALSE(fleet.is_inserted());
  EXPECT_THAT(fleet.decisions.idle_names, testing::IsEmpty());
  fleet.run_for(2000, kForgedSynRate);
  EXPECT_TRUE(fleet.is_inserted());
}

}  // namespace
}  // namespace syntick::test
