#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "clients/port_allocator.hpp"
#include "clients/schedule.hpp"
#include "generators/test_plan.hpp"
#include "model/game_protocol.hpp"
#include "router/ecmp.hpp"

namespace syntick::lab {
namespace {

std::vector<ScheduledConnection> list_connections(const Plan& plan) {
  const Population population(plan);
  ConnectionSchedule schedule(population);
  std::vector<ScheduledConnection> connections;
  while (schedule.get_next_time_s() != kEndOfSchedule) connections.push_back(schedule.pop_connection());
  return connections;
}

TEST(WeightedSampler, FollowsTheWeights) {
  const std::vector<double> weights{5, 0, 1, 3, 0.5, 0.5};
  const WeightedSampler sampler(weights);
  Random random(1);
  std::vector<double> counts(weights.size());
  for (int draw = 0; draw < 1'000'000; ++draw) ++counts[sampler.draw_index(random)];
  for (size_t index = 0; index < weights.size(); ++index) {
    EXPECT_NEAR(counts[index], weights[index] * 100'000, weights[index] * 2000);
  }
}

TEST(ConnectionSchedule, FollowsRateStepsInGeometricBatches) {
  Plan plan = make_test_plan();
  plan.duration_s = 30;
  plan.clients.arrival_rate = {{5, 20'000}, {10, 0}, {20, 5000}};
  plan.clients.burst_size = 4;
  const std::vector<ScheduledConnection> connections = list_connections(plan);
  ASSERT_TRUE(std::ranges::is_sorted(connections, {}, &ScheduledConnection::time_s));
  std::array<double, 6> counts{};
  std::map<double, int> batch_sizes;
  for (const ScheduledConnection& connection : connections) {
    ++counts.at(static_cast<size_t>(connection.time_s / 5));
    ++batch_sizes[connection.time_s];
  }
  const std::array<double, 6> expected_counts{0, 100'000, 0, 0, 25'000, 25'000};
  for (size_t index = 0; index < counts.size(); ++index) {
    EXPECT_NEAR(counts[index], expected_counts[index], 0.05 * expected_counts[index]);
  }
  const auto single_count = std::ranges::count(batch_sizes, 1, &std::pair<const double, int>::second);
  EXPECT_NEAR(static_cast<double>(single_count) / static_cast<double>(batch_sizes.size()), 0.25, 0.01);
}

TEST(ConnectionSchedule, DrawsAddressesByFamilyAndZipfRank) {
  Plan plan = make_test_plan();
  plan.clients.arrival_rate = {{0, 3000}};
  plan.clients.source_zipf = 1;
  plan.clients.ipv6_fraction = 0.2;
  const std::vector<ScheduledConnection> connections = list_connections(plan);
  std::vector<double> shares(1000);
  for (const auto& connection : connections)
    shares.at(connection.address_index) += 1.0 / static_cast<double>(connections.size());
  EXPECT_NEAR(std::reduce(shares.begin() + 800, shares.end()), 0.2, 0.005);
  EXPECT_NEAR(shares[0] / shares[9], 10, 0.6);
  EXPECT_NEAR(shares[800] / shares[801], 2, 0.1);
}

TEST(ConnectionSchedule, SpacesProbesEvenly) {
  Plan plan = make_test_plan();
  plan.probes.push_back({.interval = {2, 4}, .count = 4});
  const std::vector<ScheduledConnection> connections = list_connections(plan);
  ASSERT_EQ(connections.size(), 4U);
  for (int index = 0; index < 4; ++index) EXPECT_DOUBLE_EQ(connections[index].time_s, 2 + 0.5 * index);
}

TEST(RequestSchedule, GivesAShardItsZipfShare) {
  Plan plan = make_test_plan();
  plan.sessions = {.count = 3, .request_rate = 1100, .request_zipf = 1};  // 600, 300 and 200 a second
  const std::vector<uint32_t> session_indexes{0, 2};
  RequestSchedule schedule(plan, session_indexes, Random(1));
  std::array<double, 3> counts{};
  while (schedule.get_next_time_s() != kEndOfSchedule) ++counts.at(schedule.pop_session_index());
  EXPECT_NEAR(counts[0], 60'000, 1000);
  EXPECT_EQ(counts[1], 0);
  EXPECT_NEAR(counts[2], 20'000, 600);
}

TEST(Population, InterpolatesRtt) {
  Plan plan = make_test_plan();
  plan.clients.rtt_ms = {{0.1, 10}, {0.5, 30}, {0.9, 130}};
  const Population population(plan);
  EXPECT_DOUBLE_EQ(population.get_rtt_ms(0), 10);
  EXPECT_DOUBLE_EQ(population.get_rtt_ms(0.3), 20);
  EXPECT_DOUBLE_EQ(population.get_rtt_ms(0.8), 105);
  EXPECT_DOUBLE_EQ(population.get_rtt_ms(1), 130);
}

TEST(Population, UsesAllOfASmallPrefixExceptServiceAddresses) {
  Plan plan = make_test_plan();
  plan.clients.source_prefixes = {parse_prefix("192.0.2.0/24")};
  EXPECT_EQ(Population(plan).get_address_count(), 254U);
}

TEST(Population, HashTestPassesThePoolAndFewOtherAddresses) {
  const Population population(make_test_plan());
  ASSERT_EQ(population.get_address_count(), 1000U);
  for (uint32_t index = 0; index < 1000; ++index) {
    ASSERT_TRUE(population.may_contain_address(population.get_address(index).words[3]));
  }
  int passed_count = 0;
  for (uint32_t word = 0; word < 100'000; ++word)
    passed_count += population.may_contain_address(word) ? 1 : 0;
  EXPECT_LT(passed_count, 2000);
}

TEST(Population, SessionTuplesAreDistinctWhenBusyAddressesRunOutOfPorts) {
  Plan plan = make_test_plan();
  plan.service_endpoints.resize(1);
  plan.clients.source_count = 3;
  plan.clients.source_zipf = 6;
  plan.sessions.count = 3 * kClientPortCount;
  std::set<uint64_t> hashes;
  for (const SessionTuple& session : Population(plan).make_session_tuples()) {
    ASSERT_GE(session.flow.source_port, kFirstClientPort);
    hashes.insert(hash_tuple(session.flow));
  }
  EXPECT_EQ(hashes.size(), plan.sessions.count);
}

TEST(PortAllocator, GivesTheLeastRecentlyUsedPort) {
  PortAllocator ports(2);
  ASSERT_EQ(ports.allocate_port(1), 1024);
  ports.release_port(1, 1024);
  for (uint32_t port = 1025; port <= 65535; ++port) ASSERT_EQ(ports.allocate_port(1), port);
  ports.release_port(1, 9000);
  ports.release_port(1, 2000);
  for (const int port : {1024, 9000, 2000}) EXPECT_EQ(ports.allocate_port(1), port);
  EXPECT_FALSE(ports.has_free_port(1));
  EXPECT_TRUE(ports.has_free_port(0));
}

TEST(GameProtocol, DigestIgnoresSplitsAndDependsOnEveryByte) {
  std::vector<uint8_t> request(45);
  write_game_request(3, 77, request);
  const uint64_t digest = digest_request_bytes(0, request);
  for (size_t position = 0; position < request.size(); ++position) {
    GameRequestParser parser;
    std::span<const uint8_t> head = std::span(request).first(position);
    std::span<const uint8_t> tail = std::span(request).subspan(position);
    EXPECT_FALSE(parser.parse_request(head));
    const GameResponse response = parser.parse_request(tail).value_or(GameResponse{});
    EXPECT_EQ(response.digest, digest);
    EXPECT_EQ(response.size, 77U);

    std::vector<uint8_t> altered = request;
    altered[position] ^= 0x80;
    EXPECT_NE(digest_request_bytes(0, altered), digest);
  }
}

}  // namespace
}  // namespace syntick::lab
