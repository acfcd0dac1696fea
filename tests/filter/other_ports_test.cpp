#include "filter/limits/other_ports.hpp"

#include "filter/limits_fixture.hpp"

namespace syntick::test {
namespace {

constexpr uint64_t kRate = 20'000;
constexpr uint32_t kDurationMs = 1500;
constexpr uint32_t kFloodRatePerMs = 300;

// One row of the table of floods.
struct PortFlood {
  const char* name;
  uint8_t flags;
  uint16_t port_count;  // from port 81 on
  uint32_t copy_count;
  bool may_delay_handshakes = false;  // of SSH on port 22, and of the servers' outgoing connections
};

class OtherPortsTest : public LimitsFixture {
 protected:
  OtherPortsTest() { reset_limit(); }

  void reset_limit(const PortSet& unlimited_ports = {}) {
    const auto state = map_prefaulted_object<OtherPortState>();
    state->hash = kLimitsHash;
    updates_.store_value({.other_ports = state, .other_port_settings = {kRate, unlimited_ports}});
  }

  Segment draw_packet(uint16_t port, uint8_t flags) {
    Segment segment{.flow = generator_.draw_syn(generator_.draw_flag()).flow, .flags = flags};
    segment.flow.destination_port = port;
    return segment;
  }

  // Runs 1 ms of `flood`, with `packet` in it. Returns whether that passed.
  bool send_in_flood(const PortFlood& flood, const Segment& packet) {
    std::vector<Segment> segments;
    while (segments.size() < kFloodRatePerMs) {
      const auto port = static_cast<uint16_t>(81 + generator_.draw_below(flood.port_count));
      if (port != kIpv4Service.port && port != kIpv6Service.port)
        segments.insert(segments.end(), flood.copy_count, draw_packet(port, flood.flags));
    }
    segments.push_back(packet);
    now_ns_ += kMillisecondNs;
    return process_segments(segments).back() == Outcome::kOtherTraffic;
  }
};

TEST_F(OtherPortsTest, FloodsAreLimitedAndSpareOtherFlows) {
  constexpr uint16_t kAllPorts = 65'000;
  for (const PortFlood& flood :
       std::initializer_list<PortFlood>{{"SYNs to one port", kSyn, 1, 1},
                                        {"repeated ACKs to one port", kAck, 1, 100},
                                        {"SYN-ACKs sent twice to three ports", kSyn | kAck, 3, 2},
                                        {"sprayed ACKs", kAck, kAllPorts, 1},
                                        {"sprayed RSTs", kRst, kAllPorts, 1},
                                        {"sprayed SYNs", kSyn, kAllPorts, 1, true},
                                        {"sprayed SYN-ACKs", kSyn | kAck, kAllPorts, 1, true}}) {
    SCOPED_TRACE(flood.name);
    reset_limit();
    const uint64_t initial_count = count_packets(Outcome::kOtherTraffic);
    Segment session = draw_packet(22, kAck);
    ASSERT_EQ(process_segment(session), Outcome::kOtherTraffic);
    for (uint32_t time_ms = 0; time_ms < kDurationMs; time_ms += 10) {
      for (int count = 0; count < 4; ++count) ASSERT_TRUE(send_in_flood(flood, session)) << time_ms;
      for (Segment packet : {draw_packet(22, kSyn), draw_packet(65'500, kSyn | kAck)}) {
        ASSERT_TRUE(send_in_flood(flood, packet) || flood.may_delay_handshakes) << time_ms;
        ASSERT_TRUE(send_in_flood(flood, packet)) << time_ms;
        packet.flags = kAck;
        ASSERT_TRUE(send_in_flood(flood, packet)) << time_ms;
      }
    }
    EXPECT_NEAR(count_packets(Outcome::kOtherTraffic) - initial_count, kRate * kDurationMs / 1000.0,
                kRate / 8.0);
  }
}

TEST_F(OtherPortsTest, RepeatedSpraysSpareSessionsOrUnlimitedPorts) {
  const Segment session = draw_packet(22, kAck);
  process_segment(session);
  for (uint32_t time_ms = 0; time_ms < 500; ++time_ms)
    ASSERT_TRUE(send_in_flood({"", kSyn | kAck, 65'000, 2}, session));
  reset_limit(PortSet().set(22));
  for (uint32_t time_ms = 0; time_ms < 500; ++time_ms)
    ASSERT_TRUE(send_in_flood({"", kAck, 65'000, 2}, draw_packet(22, kAck)));
}

TEST_F(OtherPortsTest, OneFlowMayUseTheWholeRate) {
  const std::vector<Segment> segments(kRate / 1000 - 1, draw_packet(50'000, kAck));
  for (uint32_t time_ms = 0; time_ms < kDurationMs; ++time_ms, now_ns_ += kMillisecondNs)
    process_segments(segments);
  EXPECT_EQ(count_packets(Outcome::kOtherPortLimited), 0);
}

TEST_F(OtherPortsTest, LimitsAnyTcpForTheAddressAndNothingElse) {
  const auto process_copies = [&](const std::vector<uint8_t>& bytes) {
    std::ranges::copy(bytes, bytes_[0].begin());
    const std::vector packets(kMaxBatchSize,
                              PacketView{bytes_[0].data(), static_cast<uint32_t>(bytes.size())});
    filter_.update_load(static_cast<int64_t>(now_ns_), {});
    for (int round = 0; round < 10; ++round) filter_.process_batch(packets, keys_);
    return filter_.process_batch(packets, keys_).outcomes[kMaxBatchSize - 1];
  };
  const auto write_packet = [&](bool is_ipv4, uint8_t flags) {
    Segment segment{.flow = generator_.draw_syn(is_ipv4).flow, .flags = flags};
    segment.flow.destination_port = 81;
    std::vector<uint8_t> bytes(kMaxHeadersSize);
    bytes.resize(write_segment(segment, nullptr, bytes.data()));
    return bytes;
  };
  EXPECT_EQ(process_copies(write_packet(true, 0)), Outcome::kOtherPortLimited);
  std::vector<uint8_t> bytes = write_packet(false, kSyn);
  bytes.insert(bytes.begin() + kIpv6HeaderSize, {kProtocolTcp, 0, 1, 4, 0, 0, 0, 0});
  bytes[5] += 8;
  bytes[6] = IPPROTO_DSTOPTS;
  EXPECT_EQ(process_copies(bytes), Outcome::kOtherPortLimited);

  bytes[kIpv6HeaderSize] = IPPROTO_UDP;
  EXPECT_EQ(process_copies(bytes), Outcome::kOtherTraffic);
  bytes = write_packet(true, kSyn);
  bytes[19] ^= 0x80;  // another destination
  EXPECT_EQ(process_copies(bytes), Outcome::kOtherTraffic);
  EXPECT_EQ(process_segment(generator_.draw_syn(true)), Outcome::kSynAnswered);

  TrafficCounts totals{};
  filter_.get_counters().traffic.add_to_totals(totals);
  const uint8_t index = kServices.find_service(kIpv6Service.address, 81).index;
  EXPECT_EQ(totals.get_count(index, TrafficKind::kOtherPort), 11 * kMaxBatchSize);
  EXPECT_EQ(totals.get_count(index, TrafficKind::kSyn), 0);
}

}  // namespace
}  // namespace syntick::test
