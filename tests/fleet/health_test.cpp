#include "fleet/status/health.hpp"

#include <functional>

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "support/keyrings.hpp"

namespace syntick::test {
namespace {

using testing::HasSubstr;

// One filter and four servers, which hold `keyrings` in turn.
std::vector<NodeStatus> make_statuses(const Keyring& master, const std::vector<Keyring>& keyrings) {
  std::vector<NodeStatus> statuses;
  for (size_t index = 0; index < 5; ++index) {
    KeyringState state = make_state(keyrings[index % keyrings.size()]);
    const std::string name = std::to_string(index);
    statuses.push_back({.node = {.name = name, .admin = "", .is_filter = index == 0},
                        .report = make_report(name, state, master, read_clock(kSlotStartMs)),
                        .is_filter = index == 0,
                        .is_ready = true,
                        .services = {"192.0.2.1:443"}});
  }
  return statuses;
}

TEST(FleetHealth, HalfDeliveredStepPutsNoPlayerAtRisk) {
  for (int step_count = 1; step_count <= 4; ++step_count) {
    const Keyring master = make_keyring(step_count);
    const FleetHealth health =
        assess_fleet(master, make_statuses(master, {master, make_keyring(step_count - 1)}));
    EXPECT_EQ(health.share_at_risk, 0) << "step " << step_count;
    EXPECT_TRUE(health.get_problems(Severity::kPromiseAtRisk).empty());
    EXPECT_EQ(health.findings.size(), 2U);
  }
}

TEST(FleetHealth, AFilterThatCanScreenMustReadEveryServersFeed) {
  const auto find_problem = [](const std::function<void(std::vector<NodeStatus>&)>& change) {
    const Keyring master = make_keyring();
    std::vector<NodeStatus> statuses = make_statuses(master, {master});
    statuses[0].can_screen = true;
    for (NodeStatus& server : std::span(statuses).subspan(1)) {
      server.feed_endpoint = "198.18.1." + server.node.name + ":9768";
      statuses[0].followed_servers.push_back(*server.feed_endpoint);
    }
    change(statuses);
    const FleetHealth health = assess_fleet(master, statuses);
    const std::vector<NodeProblem> problems = health.get_problems(Severity::kPlayersAtRisk);
    EXPECT_EQ(health.filter_verdicts[0].compatibility == Compatibility::kIncompatible, !problems.empty());
    return problems.empty() ? "" : problems.front().name + " " + problems.front().reason;
  };
  EXPECT_EQ(find_problem([](auto&) {}), "");
  EXPECT_EQ(find_problem([](auto& statuses) { statuses[0].followed_servers.pop_back(); }),
            "0 would drop the sessions of 4 in an ACK flood; add 198.18.1.4:9768 to the filter's `peer`");
  EXPECT_THAT(find_problem([](auto& statuses) { statuses[2].feed_endpoint.reset(); }),
              HasSubstr("sessions of 2 in an ACK flood; set `peer` on that server"));
  EXPECT_THAT(find_problem([](auto& statuses) {
                statuses[0].followed_servers.pop_back();
                statuses[4].feed_endpoint = "";
              }),
              HasSubstr("lists 3 of the 4 servers"));
  EXPECT_EQ(find_problem([](auto& statuses) {
              statuses[0].followed_servers.clear();
              statuses[0].can_screen = false;
            }),
            "");
}

TEST(FleetHealth, MissedRetirementIsARiskFromTheExpiryOn) {
  const Keyring master = make_keyring(3);
  std::vector<NodeStatus> statuses = make_statuses(master, {master, make_keyring(2)});
  const int64_t expiry_ms = make_key_report(master.keys.front()).expiry_unix_time_ms.value();
  for (const int64_t time_ms : {expiry_ms - 1, expiry_ms}) {
    for (NodeStatus& status : statuses) status.report.keyring.unix_time_ms = time_ms;
    EXPECT_EQ(assess_fleet(master, statuses).get_problems(Severity::kPromiseAtRisk).size(),
              time_ms < expiry_ms ? 0U : 2U);
  }
}

TEST(FleetHealth, DrainingServerPutsNoPlayerAtRisk) {
  const Keyring master = make_keyring();
  std::vector<NodeStatus> statuses = make_statuses(master, {master});
  statuses[1].is_ready = false;
  EXPECT_DOUBLE_EQ(assess_fleet(master, statuses).share_at_risk, 0.25);
  statuses[1].is_draining = true;
  const FleetHealth health = assess_fleet(master, statuses);
  EXPECT_EQ(health.share_at_risk, 0);
  EXPECT_EQ(health.get_warnings().size(), 2U);
}

TEST(FleetHealth, NodeTwoStepsBehindRefusesTheNewKey) {
  const Keyring master = make_keyring(2);
  const FleetHealth health =
      assess_fleet(master, make_statuses(master, {master, master, master, make_keyring()}));
  const std::vector<NodeProblem> problems = health.get_problems(Severity::kPlayersAtRisk);
  ASSERT_EQ(problems.size(), 1U);
  EXPECT_EQ(problems[0].name, "3");
  EXPECT_THAT(problems[0].reason, HasSubstr("refuses key"));
  EXPECT_DOUBLE_EQ(health.share_at_risk, 0.25);
}

TEST(FleetHealth, BlamesTheNodeThatIssuesWithARetiredKey) {
  const Keyring master = make_keyring(3, kSlotStartMs - 600'000);
  const FleetHealth health =
      assess_fleet(master, make_statuses(master, {master, master, master, make_keyring(1)}));
  const std::vector<NodeProblem> problems = health.get_problems(Severity::kPlayersAtRisk);
  ASSERT_EQ(problems.size(), 1U);
  EXPECT_EQ(problems[0].name, "3");
}

TEST(FleetHealth, OnlyFilterPutsEveryPlayerAtRisk) {
  const Keyring master = make_keyring();
  std::vector<NodeStatus> statuses = make_statuses(master, {master});
  statuses[0].services = {"192.0.2.1:80"};
  const FleetHealth health = assess_fleet(master, statuses);
  ASSERT_EQ(health.findings.size(), 1U);
  EXPECT_EQ(health.findings[0].problem.reason, "protects 192.0.2.1:80, but most nodes protect 192.0.2.1:443");
  EXPECT_DOUBLE_EQ(health.share_at_risk, 1);
}

TEST(FleetHealth, ServersMayBeAheadOfTheFilterButNotBehindIt) {
  const Keyring master = make_keyring();
  std::vector<NodeStatus> statuses = make_statuses(master, {master});
  for (size_t index = 1; index < statuses.size(); ++index) {
    statuses[index].services = {"192.0.2.1:440-443", "192.0.2.1:444"};
    statuses[index].cookie_revision = 2;
    EXPECT_EQ(assess_fleet(master, statuses).share_at_risk, 0) << index;
  }
  statuses[0].services = {"192.0.2.1:442-444"};
  statuses[0].cookie_revision = 2;
  EXPECT_EQ(assess_fleet(master, statuses).share_at_risk, 0);
  statuses[4].cookie_revision = 1;
  EXPECT_THAT(assess_fleet(master, statuses).get_problems(Severity::kPlayersAtRisk).at(0).reason,
              HasSubstr("but 4 reads only revision 1"));
  statuses[4].cookie_revision = 2;
  statuses[4].services = {"192.0.2.1:443"};
  EXPECT_EQ(assess_fleet(master, statuses).get_problems(Severity::kPlayersAtRisk).at(0).name, "4");
}

TEST(FleetHealth, FilterMustCarryTheFramesOfTheServersSessions) {
  const Keyring master = make_keyring();
  std::vector<NodeStatus> statuses = make_statuses(master, {master});
  const auto assess_mss = [&](int64_t filter_mss, int64_t server_mss) {
    statuses[0].max_mss = filter_mss;
    statuses[3].max_mss = server_mss;
    return assess_fleet(master, statuses);
  };
  EXPECT_TRUE(assess_mss(1360, 1360).findings.empty());
  EXPECT_TRUE(assess_mss(1460, 8960).findings.empty());
  EXPECT_EQ(assess_mss(1360, 1361).share_at_risk, 1);
  EXPECT_THAT(assess_mss(1459, 8960).get_problems(Severity::kPlayersAtRisk).at(0).reason,
              HasSubstr("at most 1459, but sessions with 3 use 1460"));
}

TEST(PublicationBlockers, NameTheNodesThatCannotCarryOutTheChange) {
  const Keyring master = make_keyring();
  std::vector<NodeStatus> statuses = make_statuses(master, {master});
  statuses[1].max_mss = 1460;
  statuses[3].report.keyring.unix_time_ms += 3000;
  const auto find_names = [&](uint16_t mss, uint32_t max_clock_skew_s) {
    const FleetParameters parameters{.server = {mss, 16384, 7}, .max_clock_skew_s = max_clock_skew_s};
    std::string names;
    for (const NodeProblem& problem :
         find_publication_blockers(replace_all_keys(master, make_key(2, parameters)), statuses)) {
      names += problem.name;
    }
    return names;
  };
  EXPECT_EQ(find_names(1460, 4), "");
  EXPECT_EQ(find_names(1461, 5), "1");
  EXPECT_EQ(find_names(1400, 2), "3");
  statuses[4].report.keyring.generation = 3;
  EXPECT_EQ(find_names(1460, 5), "4");
}

TEST(FleetHealth, MarginIsTheSkewLessTheFarthestClock) {
  const Keyring master = make_keyring();
  std::vector<NodeStatus> statuses = make_statuses(master, {master});
  statuses[1].report.keyring.unix_time_ms += 3000;
  statuses[2].report.keyring.unix_time_ms -= 1000;
  statuses[4].report = {.name = "4", .error = "request timed out"};
  EXPECT_THAT(assess_fleet(master, statuses).clock_margins_ms,
              testing::ElementsAre(2000, 1000, 1000, 2000, std::nullopt));
}

TEST(FleetHealth, SheddingWarnsAboveOnePercentAndIsARiskAboveTen) {
  const InventoryNode node = {.name = "server1", .admin = ""};
  EXPECT_FALSE(assess_shedding(node, {}));
  EXPECT_FALSE(assess_shedding(node, {.syns = 1000, .shed_syns = 10}));
  const std::optional<Finding> warning = assess_shedding(node, {.syns = 1000, .shed_syns = 100});
  const std::optional<Finding> risk = assess_shedding(node, {.syns = 1000, .shed_syns = 110});
  ASSERT_TRUE(warning && risk);
  EXPECT_EQ(warning->severity, Severity::kWarning);
  EXPECT_EQ(risk->severity, Severity::kPromiseAtRisk);
  EXPECT_THAT(risk->problem.reason, HasSubstr("sheds 11% of its SYNs"));
}

TEST(NodeStatus, DescribesAServerThatLacksTheNewerFields) {
  nlohmann::json json = {{"role", "server"},
                         {"ready", true},
                         {"services", {"192.0.2.1:443"}},
                         {"keyring", make_state(make_keyring()).get_report(read_clock(kSlotStartMs))},
                         {"kernel", {{"interface", "eth0"}}},
                         {"counters", {{"connections_accepted", 7}}}};
  NodeStatus status;
  parse_status_body(json.dump(), status);
  EXPECT_EQ(status.counts.connections_opened, 7U);
  EXPECT_EQ(status.cookie_revision, 1);

  json["counters"]["connections_opened"] = 9;
  json["max_mss"] = 1460;
  parse_status_body(json.dump(), status);
  EXPECT_EQ(status.counts.connections_opened, 9U);
}

TEST(NodeStatus, RefusesOtherDocuments) {
  for (const std::string& body : {std::string("<html>"), std::string("{}"), std::string(100'000, '[')}) {
    NodeStatus status;
    EXPECT_THROW(parse_status_body(body, status), std::runtime_error);
  }
}

}  // namespace
}  // namespace syntick::test
