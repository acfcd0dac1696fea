#include <fmt/core.h>
#include <gmock/gmock.h>

#include "flood/flood_worker.hpp"
#include "generators/test_plan.hpp"
#include "support/input_error.hpp"

namespace syntick::lab {
namespace {

using testing::HasSubstr;

std::string get_plan_error(std::string_view members, std::string_view service = "192.0.2.1:443") {
  const std::string text =
      fmt::format(R"({{"duration_s": 1, "fleet": {{"service_endpoints": ["{}"]}}, {}}})", service, members);
  return get_input_error([&] { Population(parse_plan(text)).make_session_tuples(); });
}

std::string get_prefix_error(std::string_view prefix) {
  return get_plan_error(fmt::format(R"("clients": {{"source_prefixes": ["240.0.0.0/16", "{}"]}})", prefix));
}

TEST(AddressGuard, AcceptsTheLabRanges) {
  for (const char* prefix :
       {"198.18.0.0/15", "198.19.255.255/32", "240.0.0.0/4", "192.0.2.0/24", "2001:db8::/32"}) {
    EXPECT_EQ(get_prefix_error(prefix), "(no InputError)") << prefix;
  }
}

TEST(AddressGuard, RefusesAdjacentAndEnclosingPrefixes) {
  for (const char* prefix : {"198.16.0.0/14", "198.20.0.0/16", "224.0.0.0/3", "192.0.2.0/23", "0.0.0.0/0",
                             "2001:db8::/31", "2001:db9::/32", "::/0"}) {
    EXPECT_THAT(get_prefix_error(prefix), HasSubstr("outside the lab ranges")) << prefix;
  }
}

TEST(AddressGuard, CoversServicesAndFloodPrefixes) {
  EXPECT_THAT(get_plan_error(R"("seed": 1)", "203.0.113.1:443"), HasSubstr("outside the lab ranges"));
  EXPECT_THAT(get_plan_error(R"("flood": [{"interval_s": [0, 1], "source_prefixes": ["203.0.113.0/24"]}])"),
              HasSubstr("outside the lab ranges"));
}

TEST(AddressGuard, CoversReplayedPackets) {
  Plan plan = make_test_plan();
  plan.floods.push_back({.kind = FloodKind::kReplay, .source_prefixes = plan.clients.source_prefixes});
  const Population population(plan);
  FloodEntry entry(population, 0);
  const auto make_ack = [&](std::string_view source) {
    std::vector<uint8_t> packet(kMaxHeadersSize);
    const Flow flow = make_flow(parse_address(source), 1024, plan.service_endpoints[0]);
    packet.resize(write_segment({.flow = flow, .flags = kAck}, nullptr, packet.data()));
    return packet;
  };
  EXPECT_THROW(entry.set_replay_packet(make_ack("203.0.113.1")), InputError);
  EXPECT_THROW(entry.set_replay_packet({}), InputError);
  EXPECT_EQ(entry.get_replay_packet().size, 0U);
  entry.set_replay_packet(make_ack("240.0.0.1"));
  EXPECT_EQ(entry.get_replay_packet().size, 40U);
}

TEST(TargetGuard, AllowsOnlyLoopbackAndInventoryHosts) {
  GeneratorOptions options;
  options.inventory_hosts = {"198.18.0.7"};
  EXPECT_EQ(options.parse_target("127.0.0.1:5000").port, 5000);
  EXPECT_EQ(options.parse_target("[::1]:5001").port, 5001);
  EXPECT_EQ(options.parse_target("198.18.0.7:5002").port, 5002);
  EXPECT_THAT(get_input_error([&] { options.parse_target("198.18.0.8:5002"); }),
              HasSubstr("--inventory-host"));
}

TEST(Plan, ErrorsNameTheKey) {
  EXPECT_THAT(get_plan_error(R"("clients": {"loss": 2})"), HasSubstr("loss is 2"));
  EXPECT_THAT(get_plan_error(R"("clients": {"stack_mix": {"beos": 1}})"), HasSubstr("unknown stack beos"));
  EXPECT_THAT(get_plan_error(R"("clients": {"ipv6_fraction": 0.5})"), HasSubstr("no IPv6 endpoint"));
  EXPECT_THAT(get_plan_error(R"("flood": [{"interval_s": [0, 1e9]}])"), HasSubstr("end of interval_s"));
  EXPECT_THAT(get_plan_error(R"("probe": [{"interval_s": [0, 1], "mode": "x"}])"), HasSubstr("wrong_tuple"));
  EXPECT_THAT(get_plan_error(R"("clients": {"source_count": 1}, "sessions": {"count": 64513})"),
              HasSubstr("raise source_count"));
}

}  // namespace
}  // namespace syntick::lab
