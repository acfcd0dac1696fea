// For 1,000 fault runs:  SYNTICK_SEEDS=1-1000 simulation_test --gtest_filter='FaultRuns/*'
#include <gmock/gmock.h>

#include <iostream>

#include "base/endpoint.hpp"
#include "simulation/probe_scenario.hpp"
#include "simulation/seeds.hpp"

namespace syntick::simulation {
namespace {

using testing::HasSubstr;

struct NamedFault {
  const char* name;
  std::function<void(ProbeScenario&, Node& filter)> apply;
  int64_t ejection_deadline_ms = 3000;
};

void drop_flows(ProbeScenario& scenario, Hop hop, Node& filter, uint32_t percentage = 100) {
  scenario.drop_packets(hop, &filter, scenario.match_flows(percentage));
}

const NamedFault kFilterFaults[] = {
    {"SYN-ACKs", [](auto& scenario, Node& filter) { drop_flows(scenario, Hop::kFilterReply, filter); }},
    {"forwarding", [](auto& scenario, Node& filter) { drop_flows(scenario, Hop::kFilterForward, filter); }},
    {"a tenth of forwarding",
     [](auto& scenario, Node& filter) { drop_flows(scenario, Hop::kFilterForward, filter, 10); }, 10'000},
    {"half of forwarding",
     [](auto& scenario, Node& filter) { drop_flows(scenario, Hop::kFilterForward, filter, 50); }},
    {"a tenth of SYN-ACKs",
     [](auto& scenario, Node& filter) { drop_flows(scenario, Hop::kFilterReply, filter, 10); }, 10'000},
};

Options make_options(uint64_t seed, uint32_t filter_count, uint32_t server_count, bool is_standby = false) {
  return {.seed = seed,
          .server_count = server_count,
          .filter_count = filter_count,
          .standby_rate = is_standby ? 200'000U : 0,
          .max_loss_probability = 0.005,
          .max_jitter_ms = 10,
          .mixes_flood_syns = false};
}

std::string describe_problems(std::span<const NodeProblem> problems) {
  std::string text;
  for (const NodeProblem& problem : problems) text += problem.name + ": " + problem.reason + "\n";
  return text;
}

std::string describe_ejections(const ProbeScenario& scenario) {
  std::string text;
  for (const auto& [problem, time_ms] : scenario.ejections)
    text += fmt::format("{} ms: {}", time_ms, describe_problems({&problem, 1}));
  return text;
}

std::string describe_status(ProbeScenario& scenario, size_t excluded_server_count = 0) {
  const ProbeDiagnosis& diagnosis = scenario.run_status(excluded_server_count).get_diagnosis();
  std::string text = describe_problems(diagnosis.list_failures()) + describe_problems(diagnosis.idle_servers);
  if (!text.empty()) return text;
  return diagnosis.describe_gaps().empty() ? "verified" : "unverified: " + diagnosis.describe_gaps();
}

std::string describe_insertion(const InsertionResult& result) {
  if (result.kind == InsertionResult::Kind::kFailed) return "failed: " + describe_problems(result.problems);
  return result.kind == InsertionResult::Kind::kVerified ? "verified" : "unverified: " + result.explanation;
}

using FaultRunTest = SeededTest;

TEST_P(FaultRunTest, OnlyTheFaultyFilterIsEjectedInTime) {
  lab::Random random(lab::derive_seed(GetParam(), 2));
  const auto draw_from = [&](std::initializer_list<uint32_t> values) {
    return values.begin()[random.draw_below(values.size())];
  };
  const NamedFault& fault = kFilterFaults[GetParam() % std::size(kFilterFaults)];
  const uint32_t filter_count = 1 + random.draw_below(8);
  const uint32_t server_count = draw_from({1, 2, 4, 10, 60});
  const bool is_standby = random.draw_bernoulli(0.5);
  const uint32_t player_rate = draw_from({0, 0, 200, kIsSanitized ? 1000 : 30'000});
  const uint32_t flood_kind = random.draw_below(3);
  const bool has_imitator = random.draw_bernoulli(0.25);
  const bool is_older_than_watch = random.draw_bernoulli(0.5);

  ProbeScenario scenario(make_options(GetParam(), filter_count, server_count, is_standby));
  Node& filter = scenario.get_filter(random.draw_below(filter_count));
  scenario.start_players(player_rate);
  if (flood_kind == 1) scenario.start_syn_flood();
  if (flood_kind == 2) scenario.start_ack_flood(0.01);
  if (has_imitator) scenario.start_imitator();
  is_older_than_watch ? fault.apply(scenario, filter) : scenario.start_watch();
  scenario.run_for(500 + random.draw_below(is_older_than_watch ? 500 : 10'000));
  is_older_than_watch ? scenario.start_watch() : fault.apply(scenario, filter);
  const int64_t start_ms = scenario.context.get_time_ms();
  while (scenario.ejections.empty() && scenario.context.get_time_ms() < start_ms + 15'000)
    scenario.run_for(100);
  scenario.run_for(3000);

  const std::string description = fmt::format(
      "loses {}; filters={} servers={} standby={} players={} flood={} imitator={} older={}", fault.name,
      filter_count, server_count, is_standby, player_rate, flood_kind, has_imitator, is_older_than_watch);
  ASSERT_EQ(scenario.ejections.size(), 1U) << description << "\n" << describe_ejections(scenario);
  const int64_t delay_ms = scenario.ejections[0].time_ms - start_ms;
  std::cout << "ejected after " << delay_ms << " ms: " << description << "\n";
  EXPECT_EQ(scenario.ejections[0].problem.name, filter.get_name());
  EXPECT_GT(delay_ms, 0);
  EXPECT_LE(delay_ms, fault.ejection_deadline_ms);
}

INSTANTIATE_TEST_SUITE_P(FaultRuns, FaultRunTest, get_seeds(kIsSanitized ? "1-5" : "1-15"),
                         testing::PrintToStringParamName());

class ProbeTest : public SeededTest {
 protected:
  static ProbeScenario make_scenario(uint32_t filter_count, uint32_t server_count = 4,
                                     bool is_standby = false) {
    return ProbeScenario(make_options(GetParam(), filter_count, server_count, is_standby));
  }
};

void refuse_cookies_at(ProbeScenario& scenario, size_t server_count, bool refuses_own_handshakes = false) {
  for (size_t index = 0; index < server_count; ++index)
    scenario.refuse_cookies(scenario.get_server(index), refuses_own_handshakes);
}

void kill_host(ProbeScenario& scenario, Node& node) {
  scenario.drop_packets(node.is_server() ? Hop::kToServer : Hop::kToFilter, &node);
  node.faults.admin_outage_end_ms = INT64_MAX;
}

bool is_from_operator(const Segment& segment) { return is_operator_address(segment.flow.source); }
bool is_for_operator(const Segment& segment) { return is_operator_address(segment.flow.destination); }

TEST_P(ProbeTest, WatchEjectsNoFilterForOtherFaults) {
  const NamedFault faults[] = {
      {"a SYN flood", [](auto& scenario, Node&) { scenario.start_syn_flood(); }},
      {"servers that lose 30% under an ACK flood",
       [](auto& scenario, Node&) { scenario.start_ack_flood(0.3); }},
      {"servers that lose 80% under an ACK flood",
       [](auto& scenario, Node&) { scenario.start_ack_flood(0.8); }},
      {"an imitator", [](auto& scenario, Node&) { scenario.start_imitator(), scenario.start_syn_flood(); }},
      {"applications that accept nothing",
       [](auto& scenario, Node&) { refuse_cookies_at(scenario, 4, true); }},
      {"full accept queues",
       [](auto& scenario, Node&) { scenario.drop_packets(Hop::kServerReply, nullptr); }},
      {"half of the servers refuse cookies", [](auto& scenario, Node&) { refuse_cookies_at(scenario, 2); }},
      {"a dead server host", [](auto& scenario, Node&) { kill_host(scenario, scenario.get_server(0)); }},
      {"most servers get no traffic",
       [](auto& scenario, Node&) {
         for (const size_t index : {0, 1, 2})
           scenario.drop_packets(Hop::kToServer, &scenario.get_server(index));
       }},
      {"a dead server daemon",
       [](auto& scenario, Node&) { scenario.get_server(0).faults.daemon_outage_end_ms = INT64_MAX; }},
      {"a dead filter daemon", [](auto&, Node& filter) { filter.faults.daemon_outage_end_ms = INT64_MAX; }},
      {"a paused filter daemon and a dead server host",
       [](auto& scenario, Node& filter) {
         filter.faults.admin_outage_end_ms = INT64_MAX;
         kill_host(scenario, scenario.get_server(0));
       }},
      {"the operator's route is lost",
       [](auto& scenario, Node&) { scenario.drop_packets(Hop::kToRouter, nullptr, is_from_operator); }},
      {"the operator's IPv6 route is lost",
       [](auto& scenario, Node&) {
         scenario.drop_packets(Hop::kToRouter, nullptr, [](const Segment& segment) {
           return is_from_operator(segment) && !segment.flow.is_ipv4();
         });
       }},
      {"the route to the operator is lost",
       [](auto& scenario, Node&) { scenario.drop_packets(Hop::kToClient, nullptr, is_for_operator); }},
  };
  for (const uint32_t filter_count : {1, 3}) {
    for (const NamedFault& fault : faults) {
      const bool is_standby = (GetParam() + filter_count / 2) % 2 == 1;
      ProbeScenario scenario = make_scenario(filter_count, 4, is_standby);
      scenario.start_players(100);
      scenario.start_watch();
      scenario.run_for(scenario.context.draw_with_bounds(0, 3000));
      fault.apply(scenario, scenario.get_filter(0));
      scenario.run_for(12'000);
      scenario.fleet.packet_faults.clear();
      scenario.run_for(4000);
      EXPECT_EQ(describe_ejections(scenario), "") << filter_count << " filters, " << fault.name;
    }
  }
}

TEST_P(ProbeTest, WatchEjectsNoFilterIfItsOwnRouteIsLostWithoutPlayers) {
  const NamedFault conditions[] = {
      {"no traffic", [](auto&, Node&) {}},
      {"a SYN flood", [](auto& scenario, Node&) { scenario.start_syn_flood(); }},
      {"an ACK flood", [](auto& scenario, Node&) { scenario.start_ack_flood(0.01); }},
      {"a SYN flood and a paused filter daemon",
       [](auto& scenario, Node& filter) {
         scenario.start_syn_flood();
         filter.faults.admin_outage_end_ms = INT64_MAX;
       }},
  };
  for (const NamedFault& condition : conditions) {
    ProbeScenario scenario = make_scenario(2);
    scenario.start_watch();
    scenario.run_for(1000);
    condition.apply(scenario, scenario.get_filter(0));
    scenario.run_for(2000);
    scenario.drop_packets(Hop::kToRouter, nullptr, is_from_operator);
    scenario.run_for(5000);
    scenario.fleet.packet_faults.clear();
    scenario.run_for(3000);
    EXPECT_EQ(describe_ejections(scenario), "") << condition.name;
  }
}

TEST_P(ProbeTest, WatchKeepsASoleFilterIfItsOwnRouteIsLost) {
  ProbeScenario scenario = make_scenario(1);
  scenario.start_watch();
  scenario.run_for(3000);
  scenario.drop_packets(Hop::kToRouter, nullptr, is_from_operator);
  scenario.run_for(46'000);
  scenario.fleet.packet_faults.clear();
  scenario.run_for(10'000);
  EXPECT_EQ(describe_ejections(scenario), "");
}

TEST_P(ProbeTest, WatchEjectsASoleFilterThatHasReceivedNothingSinceBeforeItsStart) {
  ProbeScenario scenario = make_scenario(1);
  scenario.drop_packets(Hop::kToFilter, nullptr);
  EXPECT_THAT(describe_status(scenario), testing::StartsWith("filter 0: handshakes are lost on the way"));
  scenario.start_watch();
  scenario.run_for(3000);
  EXPECT_EQ(scenario.ejections.size(), 1U);
}

TEST_P(ProbeTest, WithoutTheControlsRuleWatchEjectsOnlyForFaultsThatNeedNoBypass) {
  const std::pair<NamedFault, size_t> cases[] = {
      {kFilterFaults[0], 1},
      {kFilterFaults[1], 1},
      {kFilterFaults[3], 1},
      {{"a dead host", [](auto& scenario, Node& filter) { kill_host(scenario, filter); }}, 1},
      {{"altered cookies", [](auto&, Node& filter) { filter.faults.path_fault_end_ms = INT64_MAX; }}, 1},
      {{"a dead server", [](auto& scenario, Node&) { kill_host(scenario, scenario.get_server(0)); }}, 0},
      {{"overloaded servers", [](auto& scenario, Node&) { scenario.start_ack_flood(0.8); }}, 0},
      {{"a lost route", [](auto& scenario, Node&) { scenario.drop_packets(Hop::kToRouter, nullptr); }}, 0},
  };
  for (const uint32_t filter_count : {1, 3}) {
    for (auto [fault, ejection_count] : cases) {
      if (filter_count == 1 && fault.name == kFilterFaults[3].name) ejection_count = 0;  // it has no peer
      SCOPED_TRACE(fmt::format("{} filters, {}", filter_count, fault.name));
      ProbeScenario scenario = make_scenario(filter_count);
      scenario.fleet.has_control_rule = false;
      scenario.start_watch();
      scenario.run_for(2000);
      EXPECT_THAT(scenario.get_watch_command().get_diagnosis().control_problem, HasSubstr("DSCP 3"));
      fault.apply(scenario, scenario.get_filter(0));
      scenario.run_for(ejection_count == 0 ? 10'000 : 4000);
      EXPECT_EQ(scenario.ejections.size(), ejection_count) << describe_ejections(scenario);
      EXPECT_EQ(scenario.fleet.is_inserted(scenario.get_filter(0)), ejection_count == 0);
    }
  }
}

TEST_P(ProbeTest, WatchTellsAFilterFromAServerIfTheRouterHashesTheIngressPort) {
  for (const uint32_t filter_count : {1, 3}) {
    for (const uint32_t server_count : {2, 4, 10}) {
      SCOPED_TRACE(fmt::format("{} filters, {} servers", filter_count, server_count));
      ProbeScenario scenario = make_scenario(filter_count, server_count);
      scenario.fleet.hashes_ingress_port = true;
      scenario.drop_packets(Hop::kToServer, &scenario.get_server(0));
      scenario.start_watch();
      scenario.run_for(20'000);
      EXPECT_EQ(describe_ejections(scenario), "");
      scenario.fleet.packet_faults.clear();
      scenario.run_for(10'000);
      EXPECT_TRUE(scenario.get_watch_command().get_diagnosis().do_filters_move_flows);
      drop_flows(scenario, Hop::kFilterForward, scenario.get_filter(0), 50);
      scenario.run_for(5000);
      EXPECT_THAT(describe_ejections(scenario), testing::MatchesRegex("[0-9]+ ms: filter 0: [^\n]*\n"));
    }
  }
}

// Ten times its capacity, which its admin endpoint may share.
TEST_P(ProbeTest, WatchKeepsAFilterWhoseReceiveQueueOverflows) {
  for (const auto& [loss_share, is_silent] :
       {std::pair(0.9, false), std::pair(0.9, true), std::pair(0.99, false)}) {
    for (const uint32_t filter_count : {1, 3}) {
      ProbeScenario scenario = make_scenario(filter_count);
      Node& filter = scenario.get_filter(0);
      scenario.start_watch();
      scenario.run_for(2000);
      if (is_silent) filter.faults.admin_outage_end_ms = INT64_MAX;
      scenario.context.schedule_periodically(100, [&] { ++filter.client_counts.queue_overflows; });
      scenario.drop_packets(Hop::kToFilter, &filter, scenario.match_randomly(loss_share));
      scenario.run_for(30'000);
      EXPECT_EQ(describe_ejections(scenario), "") << loss_share << " " << is_silent;
    }
  }
}

TEST_P(ProbeTest, WatchKeepsAFloodedFilterThatLosesPacketsInBursts) {
  for (const Hop hop : {Hop::kToFilter, Hop::kFilterReply, Hop::kFilterForward}) {
    for (const int64_t period_ms : {35, 50, 250}) {
      for (const int64_t loss_percentage : {50, 80}) {
        ProbeScenario scenario = make_scenario(1);
        scenario.start_watch();
        scenario.run_for(2000);
        scenario.start_syn_flood();
        scenario.drop_packets(hop, nullptr, [&](const Segment&) {
          return scenario.context.get_time_ms() % period_ms < period_ms * loss_percentage / 100;
        });
        scenario.run_for(12'000);
        EXPECT_EQ(describe_ejections(scenario), "")
            << static_cast<int>(hop) << ": " << loss_percentage << "% of " << period_ms << " ms";
      }
    }
  }
}

TEST_P(ProbeTest, WatchEjectsAFloodedFilterWhosePathFails) {
  const NamedFault faults[] = {
      {"a dead host", [](auto& scenario, Node& filter) { kill_host(scenario, filter); }, 4000},
      {"a dead link",
       [](auto& scenario, Node& filter) {
         scenario.drop_packets(Hop::kToFilter, &filter), filter.floods.clear();
       },
       4000},
      {"no IPv6",
       [](auto& scenario, Node& filter) {
         scenario.drop_packets(Hop::kToFilter, &filter,
                               [](const Segment& segment) { return !segment.flow.is_ipv4(); });
       },
       4000}};
  for (const uint32_t filter_count : {1, 3}) {
    for (const NamedFault& fault : faults) {
      ProbeScenario scenario = make_scenario(filter_count);
      scenario.start_syn_flood();
      scenario.start_watch();
      scenario.run_for(3000);
      fault.apply(scenario, scenario.get_filter(0));
      scenario.run_for(fault.ejection_deadline_ms);
      EXPECT_THAT(describe_ejections(scenario), testing::MatchesRegex("[0-9]+ ms: filter 0: [^\n]*\n"))
          << filter_count << " filters, " << fault.name;
    }
  }
}

TEST_P(ProbeTest, WatchEjectsAllFiltersIfPlayersStopReachingThemToo) {
  ProbeScenario scenario = make_scenario(3);
  scenario.start_players(100);
  scenario.start_watch();
  scenario.run_for(2000);
  scenario.drop_packets(Hop::kToFilter, nullptr);
  scenario.run_for(3000);
  EXPECT_EQ(scenario.fleet.router.count_filters_in_path(), 0U);
  scenario.run_for(15'000);  // past the first restoration
  EXPECT_EQ(scenario.ejections.size(), 6U) << describe_ejections(scenario);
}

TEST_P(ProbeTest, WatchEjectsAFilterWithALessCommonFault) {
  const NamedFault faults[] = {
      {"a dead host", [](auto& scenario, Node& filter) { kill_host(scenario, filter); }},
      {"a dead link", [](auto& scenario, Node& filter) { scenario.drop_packets(Hop::kToFilter, &filter); }},
      {"no transmission",
       [](auto& scenario, Node& filter) {
         for (const Hop hop : {Hop::kFilterReply, Hop::kFilterForward}) scenario.drop_packets(hop, &filter);
       }},
      {"altered cookies", [](auto&, Node& filter) { filter.faults.path_fault_end_ms = INT64_MAX; }},
      {"a wrong clock and no status reply",
       [](auto&, Node& filter) {
         filter.set_clock_offset(300'000);
         filter.faults.admin_outage_end_ms = INT64_MAX;
       }},
      {"lost IPv6 SYN-ACKs",
       [](auto& scenario, Node& filter) {
         scenario.drop_packets(Hop::kFilterReply, &filter,
                               [](const Segment& reply) { return !reply.flow.is_ipv4(); });
       }},
      {"lost forwarding while a server's daemon is down",
       [](auto& scenario, Node& filter) {
         scenario.drop_packets(Hop::kFilterForward, &filter);
         scenario.get_server(0).faults.daemon_outage_end_ms = INT64_MAX;
       }},
      {"lost forwarding of SYNs only",
       [](auto& scenario, Node& filter) {
         scenario.drop_packets(Hop::kFilterForward, &filter, &Segment::is_syn);
       },
       10'000},
      {"half of its packets lost at random",
       [](auto& scenario, Node& filter) {
         scenario.drop_packets(Hop::kFilterForward, &filter, scenario.match_randomly(0.5));
       },
       10'000},
  };
  for (const uint32_t filter_count : {1, 3}) {
    for (const NamedFault& fault : faults) {
      ProbeScenario scenario = make_scenario(filter_count);
      scenario.start_watch();
      scenario.run_for(2000);
      fault.apply(scenario, scenario.get_filter(0));
      scenario.run_for(fault.ejection_deadline_ms);
      EXPECT_EQ(scenario.ejections.size(), 1U) << filter_count << " filters, " << fault.name;
      EXPECT_FALSE(scenario.fleet.is_inserted(scenario.get_filter(0)));
      EXPECT_EQ(describe_problems(scenario.get_watch_command().get_diagnosis().failing_servers), "")
          << fault.name << ": " << describe_ejections(scenario);
    }
  }
}

TEST_P(ProbeTest, WatchKeepsAllFiltersOutWhileMostServersRefuseCookies) {
  for (const auto& [filter_count, server_count, refusing_count] :
       {std::tuple(1U, 1U, 1U), std::tuple(3U, 4U, 3U), std::tuple(2U, 60U, 54U)}) {
    SCOPED_TRACE(server_count);
    ProbeScenario scenario = make_scenario(filter_count, server_count);
    scenario.start_watch();
    scenario.run_for(2000);
    refuse_cookies_at(scenario, refusing_count);
    scenario.run_for(8000);
    EXPECT_EQ(scenario.fleet.router.count_filters_in_path(), 0U);
    scenario.run_for(20'000);
    EXPECT_EQ(scenario.ejections.size(), filter_count) << describe_ejections(scenario);
    EXPECT_THAT(describe_ejections(scenario), HasSubstr("most servers open no connection for its cookies"));
    scenario.fleet.packet_faults.clear();
    scenario.run_for(6000);
    EXPECT_EQ(scenario.fleet.router.count_filters_in_path(), filter_count);
  }
}

TEST_P(ProbeTest, WatchRetriesABrokenFilterWithExponentialBackoff) {
  ProbeScenario scenario = make_scenario(1);
  scenario.drop_packets(Hop::kFilterForward, nullptr);
  scenario.start_watch();
  scenario.run_for(90'000);  // after 10, 20 and 40 s
  EXPECT_EQ(scenario.ejections.size(), 4U) << describe_ejections(scenario);
  scenario.fleet.packet_faults.clear();
  scenario.run_for(80'000);
  EXPECT_TRUE(scenario.fleet.is_inserted(scenario.get_filter(0)));
}

TEST_P(ProbeTest, WatchKeepsASoleFilterIfFlowsAreLostBehindIt) {
  ProbeScenario scenario = make_scenario(1);
  scenario.drop_packets(Hop::kToServer, nullptr, scenario.match_flows(30));
  scenario.start_watch();
  scenario.run_for(60'000);
  EXPECT_EQ(describe_ejections(scenario), "");
  EXPECT_THAT(scenario.get_watch_command().get_diagnosis().unattributed_loss, HasSubstr("probes were lost"));
}

TEST_P(ProbeTest, StatusAndInsertNameAFaultyFilter) {
  for (const uint32_t filter_count : {1, 3}) {
    for (const NamedFault& fault : kFilterFaults) {
      SCOPED_TRACE(fmt::format("{} filters, {}", filter_count, fault.name));
      ProbeScenario scenario = make_scenario(filter_count, 4, true);
      EXPECT_EQ(describe_insertion(scenario.run_insert()), "verified");
      EXPECT_EQ(describe_status(scenario), "verified");
      fault.apply(scenario, scenario.get_filter(0));
      EXPECT_THAT(describe_status(scenario), testing::MatchesRegex("filter 0: [^\n]*\n"));
      EXPECT_THAT(describe_insertion(scenario.run_insert()),
                  testing::MatchesRegex("failed: filter 0: [^\n]*\n"));
    }
  }
}

TEST_P(ProbeTest, StatusAndInsertReportEachOtherStateAsWhatItIs) {
  struct Case {
    const char* status;
    const char* insertion;
    std::function<void(ProbeScenario&, Node& server)> apply;
  };
  const Case cases[] = {
      {"server 1: opens connections, but none for a cookie", "failed: server 1",
       [](auto& scenario, Node& server) { scenario.refuse_cookies(server); }},
      {"server 1: opens no connection, with or without", "unverified: server 1: opens no",
       [](auto& scenario, Node& server) { scenario.refuse_cookies(server, true); }},
      {"verified", "verified",
       [](auto& scenario, Node& server) {
         scenario.refuse_cookies(server, true), server.is_draining = true;
       }},
      {"server 1: is idle", "unverified: too few probes are known to have crossed server 1",
       [](auto& scenario, Node& server) { scenario.fleet.router.withdraw_server(server); }},
      {"fleet: ", "unverified: fleet: ", [](auto& scenario, Node& server) { kill_host(scenario, server); }},
      {"unverified: no probe to", "unverified: no probe to",
       [](auto& scenario, Node&) { scenario.drop_packets(Hop::kToRouter, nullptr); }},
      {"unverified: probes reach 192.0.2.1:443", "unverified: probes reach 192.0.2.1:443",
       [](auto& scenario, Node&) { scenario.drop_packets(Hop::kToClient, nullptr); }},
      {"unverified: probes reach the servers without crossing filter 0",
       "unverified: probes reach the servers without crossing filter 0",
       [](auto& scenario, Node&) { scenario.fleet.diverts_probes = false; }},
  };
  for (const Case& test_case : cases) {
    ProbeScenario scenario = make_scenario(1);
    test_case.apply(scenario, scenario.get_server(1));
    EXPECT_THAT(describe_status(scenario), testing::StartsWith(test_case.status));
    EXPECT_THAT(describe_insertion(scenario.run_insert()), testing::StartsWith(test_case.insertion));
  }
}

TEST_P(ProbeTest, StatusNamesAServerThatIsIdleForOneAddress) {
  for (const uint32_t server_count : {4, 60}) {
    ProbeScenario scenario = make_scenario(1, server_count);
    // The router's model has one group, so a NAT moves the IPv4 flows of that server to other ports.
    scenario.fleet.packet_faults.emplace_back([&](Hop hop, const Node*, Packet& packet) {
      constexpr uint32_t kProbePortBit = 0x8000;
      const Flow flow = packet.parse().flow;
      if (hop == Hop::kToClient && flow.destination_port < kProbePortBit)
        packet.flip_tcp_bits(0, kProbePortBit);
      const auto reaches_server = [&] {
        return &scenario.fleet.router.select_server(packet.parse().flow) == &scenario.get_server(1);
      };
      if (hop != Hop::kToRouter || !flow.is_ipv4() || !reaches_server()) return true;
      packet.flip_tcp_bits(0, kProbePortBit << 16);
      return !reaches_server();
    });
    EXPECT_THAT(describe_status(scenario), HasSubstr("server 1: is idle")) << server_count;
  }
}

TEST_P(ProbeTest, InsertFailsIfARouteHasNoEffect) {
  for (const auto& [filter_count, player_rate] : {std::pair(1U, 100U), std::pair(2U, 0U)}) {
    ProbeScenario scenario = make_scenario(filter_count);
    scenario.start_players(player_rate);
    const auto lose_route = [&] { scenario.fleet.router.withdraw_filter(scenario.get_filter(0)); };
    EXPECT_THAT(describe_insertion(scenario.run_insert(lose_route)),
                HasSubstr("failed: filter 0: no traffic reaches it"));
  }
}

bool is_ipv6(const Segment& segment) { return !segment.flow.is_ipv4(); }

const ProbeScenario::PacketMatcher kFamilyMatchers[] = {std::not_fn(is_ipv6), is_ipv6};

void restrict_faults(ProbeScenario& scenario, const ProbeScenario::PacketMatcher& matches) {
  for (auto& fault : scenario.fleet.packet_faults) {
    fault = [matches, apply_fault = fault](Hop hop, const Node* node, Packet& packet) {
      return !matches(packet.parse()) || apply_fault(hop, node, packet);
    };
  }
}

TEST_P(ProbeTest, InsertFailsIfOneAddressIsLostOnTheWayToAllFilters) {
  for (const uint32_t filter_count : {1, 2}) {
    for (const auto& matches_family : kFamilyMatchers) {
      ProbeScenario scenario = make_scenario(filter_count);
      scenario.drop_packets(Hop::kToFilter, nullptr, matches_family);
      EXPECT_THAT(describe_insertion(scenario.run_insert()), testing::StartsWith("failed: filter 0: "));
    }
  }
}

TEST_P(ProbeTest, WatchEjectsAllFiltersIfOneAddressIsLostSinceTheirInsertion) {
  for (const auto& matches_family : kFamilyMatchers) {
    ProbeScenario scenario = make_scenario(2);
    for (const size_t index : {0, 1}) scenario.fleet.router.remove_filter(scenario.get_filter(index));
    scenario.drop_packets(Hop::kToFilter, nullptr, matches_family);
    scenario.start_players(100);
    scenario.start_watch();
    scenario.run_for(3000);
    for (const size_t index : {0, 1}) scenario.fleet.router.insert_filter(scenario.get_filter(index));
    scenario.run_for(4000);
    EXPECT_EQ(scenario.fleet.router.count_filters_in_path(), 0U);
    scenario.run_for(15'000);  // past the first restoration
    EXPECT_EQ(scenario.ejections.size(), 4U) << describe_ejections(scenario);
  }
}

TEST_P(ProbeTest, WatchAndStatusFindAnAddressThatIsLostAtAllFilters) {
  for (const auto& [filter_count, player_rate] : {std::pair(1U, 0U), std::pair(2U, 100U)}) {
    for (const bool is_older_than_watch : {false, true}) {
      for (const auto& matches_family : kFamilyMatchers) {
        SCOPED_TRACE(fmt::format("{} filters, older than watch: {}", filter_count, is_older_than_watch));
        ProbeScenario scenario = make_scenario(filter_count);
        scenario.start_players(player_rate);
        if (!is_older_than_watch) scenario.start_watch();
        scenario.run_for(5000);
        scenario.drop_packets(Hop::kToFilter, nullptr, matches_family);
        if (is_older_than_watch) {
          EXPECT_THAT(describe_status(scenario),
                      testing::StartsWith("filter 0: handshakes are lost on the way"));
          scenario.start_watch();
        }
        scenario.run_for(4000);
        EXPECT_EQ(scenario.fleet.router.count_filters_in_path(), 0U);
        scenario.run_for(15'000);  // past the first restoration
        EXPECT_EQ(scenario.ejections.size(), 2 * filter_count) << describe_ejections(scenario);
      }
    }
  }
}

TEST_P(ProbeTest, WatchAndStatusFindALostAddressThatHasHadNoConnection) {
  ProbeScenario scenario = make_scenario(2);
  scenario.drop_packets(Hop::kToFilter, nullptr, is_ipv6);
  scenario.start_players(100);
  scenario.run_for(3000);
  EXPECT_THAT(describe_status(scenario), testing::StartsWith("filter 0: handshakes are lost on the way"));
  scenario.start_watch();
  scenario.run_for(4000);
  EXPECT_EQ(scenario.fleet.router.count_filters_in_path(), 0U);
}

TEST_P(ProbeTest, OneFilterThatLosesOneAddressIsFoundAmongManyServices) {
  for (const uint32_t extra_service_count : {4, 60}) {
    for (const uint32_t filter_count : {1, 2, 4}) {
      SCOPED_TRACE(fmt::format("{} more services, {} filters", extra_service_count, filter_count));
      Options options = make_options(GetParam(), filter_count, 2);
      options.extra_service_count = extra_service_count;
      ProbeScenario scenario(options);
      EXPECT_EQ(describe_insertion(scenario.run_insert()), "verified");
      scenario.drop_packets(Hop::kToFilter, &scenario.get_filter(0), is_ipv6);
      EXPECT_THAT(describe_insertion(scenario.run_insert()),
                  testing::MatchesRegex("failed: filter 0: [^\n]*\n"));
      scenario.start_watch();
      scenario.run_for(10'000);
      EXPECT_THAT(describe_ejections(scenario), testing::MatchesRegex("[0-9]+ ms: filter 0: [^\n]*\n"));
    }
  }
}

TEST_P(ProbeTest, WatchKeepsASoleFilterIfItsOwnRouteToAnAddressWithoutPlayersIsLost) {
  ProbeScenario scenario = make_scenario(1);
  scenario.start_watch();
  scenario.run_for(3000);
  scenario.drop_packets(Hop::kToRouter, nullptr, is_ipv6);
  scenario.run_for(60'000);
  EXPECT_EQ(describe_ejections(scenario), "");
}

TEST_P(ProbeTest, StatusBlamesItsOwnRouteIfPlayersReachTheAddress) {
  ProbeScenario scenario = make_scenario(2);
  scenario.start_players(100);
  scenario.drop_packets(Hop::kToRouter, nullptr,
                        [](const Segment& segment) { return is_from_operator(segment) && is_ipv6(segment); });
  EXPECT_THAT(describe_status(scenario), testing::StartsWith("unverified: no probe to [2001:db8::1]:8443"));
}

TEST_P(ProbeTest, WatchEjectsAFilterWhoseCookiesAreRefusedForOneAddress) {
  for (const auto& matches_family : kFamilyMatchers) {
    ProbeScenario scenario = make_scenario(1, 10);
    scenario.start_watch();
    scenario.run_for(2000);
    refuse_cookies_at(scenario, 10);
    restrict_faults(scenario, matches_family);
    scenario.run_for(4000);
    EXPECT_THAT(describe_ejections(scenario), HasSubstr("most servers open no connection for its cookies"));
  }
}

TEST_P(ProbeTest, StatusAndWatchNameTheServersOnWhichOneServiceIsDead) {
  for (const auto& [failing_count, player_rate] :
       {std::pair(4U, 0U), std::pair(4U, 200U), std::pair(1U, 200U)}) {
    for (const bool is_ipv6_dead : {false, true}) {
      SCOPED_TRACE(fmt::format("{} servers, {} players/s", failing_count, player_rate));
      ProbeScenario scenario = make_scenario(1);
      scenario.start_players(player_rate);
      scenario.start_watch();
      scenario.run_for(2000);
      refuse_cookies_at(scenario, failing_count, true);
      restrict_faults(scenario, kFamilyMatchers[is_ipv6_dead]);
      const std::string reason =
          fmt::format("server 0: opens no connection, with or without a cookie, on {};",
                      is_ipv6_dead ? "[2001:db8::1]:8443" : "192.0.2.1:443");
      EXPECT_THAT(describe_status(scenario), HasSubstr(reason));
      scenario.run_for(8000);
      const auto& failing_servers = scenario.get_watch_command().get_diagnosis().failing_servers;
      EXPECT_EQ(failing_servers.size(), failing_count);
      EXPECT_THAT(describe_problems(failing_servers), HasSubstr(reason));
      EXPECT_EQ(describe_ejections(scenario), "");
    }
  }
}

TEST_P(ProbeTest, NothingIsVerifiedWhileOneAddressBypassesTheFilters) {
  for (const char* address : {"192.0.2.1", "2001:db8::1"}) {
    ProbeScenario scenario = make_scenario(2);
    scenario.fleet.undiverted_address = parse_address(address);
    const auto names_address = testing::AllOf(testing::StartsWith("unverified: "), HasSubstr(address),
                                              HasSubstr("without crossing a filter"));
    EXPECT_THAT(describe_insertion(scenario.run_insert()), names_address);
    EXPECT_THAT(describe_status(scenario), names_address);
  }
}

TEST_P(ProbeTest, ALimitOnTheProbesSourceIsNoFault) {
  for (const int64_t interval_ms : {500, 1000, 2000}) {
    SCOPED_TRACE(interval_ms);
    ProbeScenario scenario = make_scenario(2);
    for (size_t index = 0; index < 4; ++index)
      scenario.limit_probe_connections(scenario.get_server(index), interval_ms, 1);
    scenario.start_players(200);
    scenario.start_watch();
    for (int count = 0; count < 4; ++count) {
      EXPECT_THAT(describe_insertion(scenario.run_insert()), testing::ContainsRegex("^(un)?verified"));
      EXPECT_THAT(describe_status(scenario), testing::ContainsRegex("^(un)?verified"));
    }
    EXPECT_EQ(describe_ejections(scenario), "");
  }
}

TEST_P(ProbeTest, ALimitOnTheProbesSourceIsNoFaultAmongManyServices) {
  for (const uint32_t extra_service_count : {7, 15, 30}) {
    for (const uint32_t server_count : {1, 2, 4}) {
      SCOPED_TRACE(fmt::format("{} more services, {} servers", extra_service_count, server_count));
      Options options = make_options(GetParam(), 1, server_count);
      options.extra_service_count = extra_service_count;
      ProbeScenario scenario(options);
      for (size_t index = 0; index < server_count; ++index)
        scenario.limit_probe_connections(scenario.get_server(index), 100, 5);
      scenario.start_watch();
      scenario.run_for(20'000);
      for (int count = 0; count < 3; ++count)
        EXPECT_THAT(describe_insertion(scenario.run_insert()), testing::ContainsRegex("^(un)?verified"));
      EXPECT_EQ(describe_ejections(scenario), "");
    }
  }
}

TEST_P(ProbeTest, WatchFindsRefusedCookiesOfOneServiceWhileAllOthersFail) {
  Options options = make_options(GetParam(), 1, 2);
  options.extra_service_count = 16;
  ProbeScenario scenario(options);
  refuse_cookies_at(scenario, 2, true);
  restrict_faults(scenario, std::not_fn(is_ipv6));
  scenario.start_watch();
  scenario.run_for(scenario.context.draw_between(2000, 20'000));
  EXPECT_EQ(describe_ejections(scenario), "");
  const auto dead_services = std::exchange(scenario.fleet.packet_faults, {});
  refuse_cookies_at(scenario, 2);
  restrict_faults(scenario, is_ipv6);
  std::ranges::copy(dead_services, std::back_inserter(scenario.fleet.packet_faults));
  scenario.run_for(10'000);
  EXPECT_THAT(describe_ejections(scenario), HasSubstr("most servers open no connection for its cookies"));
}

TEST_P(ProbeTest, ProbesShowWhetherASilentServerIsRouted) {
  for (const uint32_t server_count : {2, 6, 60}) {
    for (const bool is_withdrawn : {false, true}) {
      for (const bool is_host_dead : {false, true}) {
        ProbeScenario scenario = make_scenario(1, server_count);
        Node& server = scenario.get_server(1);
        server.faults.admin_outage_end_ms = INT64_MAX;
        if (is_host_dead) kill_host(scenario, server);
        if (is_withdrawn) scenario.fleet.router.withdraw_server(server);
        EXPECT_EQ(scenario.run_status().get_diagnosis().are_silent_servers_unrouted, is_withdrawn)
            << server_count << " servers; dead: " << is_host_dead;
      }
    }
  }
}

TEST_P(ProbeTest, StatusTellsAnExcludedServerFromALoss) {
  for (const uint32_t server_count : {2, 3, 10}) {
    ProbeScenario scenario = make_scenario(2, server_count);
    EXPECT_EQ(describe_status(scenario, 1), "verified") << server_count;
    drop_flows(scenario, Hop::kFilterForward, scenario.get_filter(0), 20);
    EXPECT_THAT(describe_status(scenario, 1), testing::ContainsRegex("^(filter 0|fleet): ")) << server_count;
  }
}

TEST_P(ProbeTest, WatchEjectsNoFilterIfTwoOfThreeServersFail) {
  ProbeScenario scenario = make_scenario(2, 3);
  scenario.start_watch();
  scenario.run_for(2000);
  refuse_cookies_at(scenario, 2, true);
  scenario.run_for(120'000);
  EXPECT_EQ(describe_ejections(scenario), "");
}

TEST_P(ProbeTest, WatchEjectsOnlyTheFaultyFilterBehindAnOverloadedLink) {
  for (const Hop hop : {Hop::kFilterReply, Hop::kFilterForward}) {
    ProbeScenario scenario = make_scenario(3);
    scenario.start_players(200);
    scenario.start_watch();
    scenario.drop_packets(hop, nullptr, scenario.match_randomly(0.5));
    scenario.run_for(20'000);
    EXPECT_EQ(describe_ejections(scenario), "");
    EXPECT_THAT(scenario.get_watch_command().get_diagnosis().unattributed_loss,
                HasSubstr("probes were lost"));
    scenario.drop_packets(hop, &scenario.get_filter(1));
    scenario.run_for(10'000);
    EXPECT_THAT(describe_ejections(scenario), testing::MatchesRegex("[0-9]+ ms: filter 1: [^\n]*\n"));
  }
}

// With the same hash in both tiers, only one filter's flows lead to those servers.
TEST_P(ProbeTest, WatchEjectsNoFilterWhenDeadHostsReturn) {
  for (const bool has_control_rule : {true, false}) {
    ProbeScenario scenario = make_scenario(2, 12);
    scenario.fleet.has_control_rule = has_control_rule;
    scenario.start_watch();
    for (int count = 0; count < 3; ++count) {
      scenario.run_for(12'000);
      for (size_t index = 0; index < 4; ++index)
        scenario.get_server(index).faults.admin_outage_end_ms = scenario.context.get_time_ms() + 12'000;
      scenario.drop_packets(
          Hop::kToServer, nullptr, [&, matches = scenario.match_flows(45)](const Segment& segment) {
            return scenario.fleet.router.select_filter(segment.flow) == &scenario.get_filter(0) &&
                   matches(segment);
          });
      scenario.run_for(12'000);
      scenario.fleet.packet_faults.clear();
    }
    EXPECT_EQ(describe_ejections(scenario), "") << has_control_rule;
  }
}

TEST_P(ProbeTest, InsertFailsIfSomeCompletionsMissTheServersProgramAndAreReset) {
  ProbeScenario scenario = make_scenario(1, 1);
  scenario.fleet.packet_faults.emplace_back(
      [&, matches = scenario.match_flows(50)](Hop hop, const Node*, Packet& packet) {
        const Segment segment = packet.parse();
        if (hop != Hop::kFilterForward || segment.flags != kAck || !matches(segment)) return true;
        scenario.get_server(0).send_to_client(Packet(
            Segment{.flow = segment.flow.get_reverse(), .sequence = segment.acknowledgement, .flags = kRst}));
        return false;
      });
  EXPECT_THAT(describe_insertion(scenario.run_insert()),
              testing::StartsWith("failed: filter 0: what it forwards does not reach the servers"));
}

TEST_P(ProbeTest, WatchKeepsASoleFilterThatPlayersOverload) {
  ProbeScenario scenario = make_scenario(1);
  scenario.start_players(1000);
  scenario.get_filter(0).faults.overload_end_ms = INT64_MAX;
  scenario.drop_packets(Hop::kFilterReply, nullptr, scenario.match_randomly(0.5));
  scenario.start_watch();
  scenario.run_for(20'000);
  EXPECT_EQ(describe_ejections(scenario), "");
}

TEST_P(ProbeTest, InsertKeepsAFilterInFrontOfOverloadedServers) {
  ProbeScenario scenario = make_scenario(1);
  scenario.start_ack_flood(0.7);
  EXPECT_THAT(describe_insertion(scenario.run_insert()), testing::StartsWith("unverified"));
}

TEST_P(ProbeTest, ProbesCrossANat) {
  ProbeScenario scenario = make_scenario(2);
  scenario.fleet.packet_faults.emplace_back([](Hop hop, const Node*, Packet& packet) {
    if (hop == Hop::kToRouter || hop == Hop::kToClient)
      packet.flip_tcp_bits(0, hop == Hop::kToRouter ? 0x12340000 : 0x1234);
    return true;
  });
  EXPECT_EQ(describe_status(scenario), "verified");
  scenario.drop_packets(Hop::kFilterReply, &scenario.get_filter(1));
  EXPECT_THAT(describe_status(scenario), testing::StartsWith("filter 1: its SYN-ACKs are lost"));
}

TEST_P(ProbeTest, ALargeFleetIsCoveredAtAFewProbesPerServer) {
  constexpr uint32_t kServerCount = 600;
  ProbeScenario scenario = make_scenario(1, kServerCount);
  const Command& status = scenario.run_status();
  const int64_t duration_ms = scenario.context.get_time_ms();
  EXPECT_EQ(status.get_diagnosis().describe_gaps(), "");
  EXPECT_LE(duration_ms, 5000);
  EXPECT_LE(status.syn_count * 1000 / duration_ms, 5 * kServerCount);

  const auto count_connections = [&] {
    uint64_t count = 0;
    for (size_t index = 0; index < kServerCount; ++index)
      count += scenario.get_server(index).get_acceptance_count();
    return count;
  };
  scenario.start_watch();
  scenario.run_for(5000);
  const uint64_t old_connection_count = count_connections();
  const uint64_t old_syn_count = scenario.get_watch_command().syn_count;
  scenario.run_for(4000);
  const double connection_rate =
      static_cast<double>(count_connections() - old_connection_count) / 4 / kServerCount;
  const double syn_rate =
      static_cast<double>(scenario.get_watch_command().syn_count - old_syn_count) / 4 / kServerCount;
  std::cout << fmt::format(
      "status: {} probes in {} ms; watch: {:.2f} probes/s and {:.2f} connections/s per server\n",
      status.syn_count, duration_ms, syn_rate, connection_rate);
  EXPECT_LE(syn_rate, 5);
  EXPECT_LE(connection_rate, 0.7);

  drop_flows(scenario, Hop::kFilterForward, scenario.get_filter(0), 10);
  scenario.run_for(10'000);
  EXPECT_EQ(scenario.ejections.size(), 1U);
}

INSTANTIATE_TEST_SUITE_P(Probes, ProbeTest, get_seeds("1"), testing::PrintToStringParamName());

}  // namespace
}  // namespace syntick::simulation
