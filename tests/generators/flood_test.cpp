#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/services.hpp"
#include "flood/pacer.hpp"
#include "flood/packet_forger.hpp"
#include "generators/test_plan.hpp"
#include "responder/classify.hpp"
#include "router/ecmp.hpp"

namespace syntick::lab {
namespace {

constexpr size_t kPacketCount = 64'000;

class FloodTest : public testing::Test {
 protected:
  FloodTest() {
    plan_.clients.ipv6_fraction = 0.25;
    plan_.clients.stack_mix = {4, 3, 1, 1, 1};
    plan_.clients.mss_mix = {{1460, 3}, {1360, 1}};
    flood_.source_prefixes = plan_.clients.source_prefixes;
    services_ = make_service_set(plan_.service_endpoints);
  }

  std::vector<ForgedPacket> forge_packets() {
    plan_.floods = {flood_};
    const Population population(plan_);
    const PacketForger forger(population, 0);
    Random random(1);
    std::vector<ForgedPacket> packets(kPacketCount);
    for (size_t offset = 0; offset < kPacketCount; offset += kForgeBatchSize) {
      forger.forge_packets(random.draw_bits(), std::span(packets).subspan(offset, kForgeBatchSize));
    }
    return packets;
  }

  // Requires that a node gives every packet `expected_outcome`, which includes valid checksums.
  std::vector<Segment> forge_segments(Outcome expected_outcome) {
    std::vector<Segment> segments;
    for (const ForgedPacket& packet : forge_packets()) {
      Segment segment;
      if (classify_packet(packet.get_view(), services_, segment) == expected_outcome)
        segments.push_back(segment);
    }
    EXPECT_EQ(segments.size(), kPacketCount);
    return segments;
  }

  template <class Projection>
  static size_t count_distinct(const std::vector<Segment>& segments, Projection get_key) {
    std::set<uint64_t> keys;
    for (const Segment& segment : segments) keys.insert(std::invoke(get_key, segment));
    return keys.size();
  }

  template <class Predicate>
  static double get_share(const std::vector<Segment>& segments, Predicate predicate) {
    return static_cast<double>(std::ranges::count_if(segments, predicate)) / kPacketCount;
  }

  static uint64_t get_tuple_hash(const Segment& segment) { return hash_tuple(segment.flow); }

  Plan plan_ = make_test_plan();
  FloodPlan flood_;
  ServiceSet services_{};
};

TEST_F(FloodTest, EveryForgedSynIsBytewiseOneThatAClientCouldSend) {
  for (const ForgedPacket& packet : forge_packets()) {
    Segment syn;
    ASSERT_EQ(parse_segment(packet.get_view(), syn), ParseStatus::kOk);
    const auto is_written_by = [&](const SynLayout& layout) {
      const auto hop_count = static_cast<uint8_t>(layout.initial_ttl - syn.ttl);
      const auto stack = static_cast<Stack>(&layout - kSynLayouts.data());
      std::array<uint8_t, kMaxHeadersSize> bytes{};
      const uint32_t size =
          write_syn({syn.flow, syn.sequence, syn.options.timestamp_value, syn.options.mss, stack, hop_count},
                    bytes.data());
      return hop_count >= kMinHopCount && hop_count <= kMaxHopCount &&
             std::ranges::equal(std::span(bytes).first(size), std::span(packet.bytes).first(packet.size));
    };
    ASSERT_TRUE(std::ranges::any_of(kSynLayouts, is_written_by));
  }
}

TEST_F(FloodTest, ReshapedSynsAreValidAndHaveTheirLayoutsShape) {
  flood_.layout = FloodLayout::kPayload;
  EXPECT_EQ(
      get_share(forge_segments(Outcome::kSynAnswered), [](auto& syn) { return syn.payload_size == 11; }), 1);
  flood_.layout = FloodLayout::kIpOptions;
  EXPECT_EQ(
      get_share(forge_segments(Outcome::kSynAnswered), [](auto& syn) { return syn.tcp_offset % 20 == 8; }),
      1);
  flood_.layout = FloodLayout::kUnusualOptions;
  const auto get_header_size = [](auto& syn) { return syn.payload_offset - syn.tcp_offset; };
  EXPECT_EQ(count_distinct(forge_segments(Outcome::kSynAnswered), get_header_size), 4U);
}

TEST_F(FloodTest, SynsFollowTheClientDistributions) {
  const std::vector<Segment> syns = forge_segments(Outcome::kSynAnswered);
  EXPECT_EQ(count_distinct(syns, get_tuple_hash), kPacketCount);
  EXPECT_GT(count_distinct(syns, &Segment::sequence), kPacketCount - 10);
  EXPECT_EQ(count_distinct(syns, &Segment::ttl), 2 * 21U);
  EXPECT_NEAR(get_share(syns, [](auto& syn) { return !syn.flow.is_ipv4(); }), 0.25, 0.01);
  EXPECT_NEAR(get_share(syns, [](auto& syn) { return syn.flow.destination_port == 80; }), 0.375, 0.01);
  EXPECT_NEAR(get_share(syns, [](auto& syn) { return syn.options.window_scale == 8; }), 0.4, 0.01);
  EXPECT_NEAR(get_share(syns, [](auto& syn) { return syn.options.mss == 1360; }), 0.25, 0.01);
  for (const Segment& syn : syns) {
    ASSERT_TRUE(flood_.source_prefixes[syn.flow.is_ipv4() ? 0 : 1].contains(syn.flow.source));
    ASSERT_GE(syn.flow.source_port, kFirstClientPort);
  }
}

TEST_F(FloodTest, NoOptionsLayoutHasBareHeaders) {
  flood_.layout = FloodLayout::kNoOptions;
  for (const Segment& syn : forge_segments(Outcome::kSynAnswered)) {
    ASSERT_EQ(syn.payload_offset, syn.tcp_offset + kTcpHeaderSize);
  }
}

TEST_F(FloodTest, AcksAndResetsHaveRandomNumbers) {
  for (const FloodKind kind : {FloodKind::kAck, FloodKind::kRst}) {
    flood_.kind = kind;
    const std::vector<Segment> segments = forge_segments(Outcome::kSegment);
    EXPECT_EQ(get_share(segments, &Segment::is_completion_candidate), kind == FloodKind::kAck ? 1 : 0);
    EXPECT_GT(count_distinct(segments, &Segment::acknowledgement), kPacketCount - 10);
    EXPECT_NEAR(count_distinct(segments, [](auto& segment) { return segment.options.timestamp_echo; }),
                kPacketCount / 2.0, 600);
  }
}

TEST_F(FloodTest, MalformedPacketsCoverFiveDefectsAndKeepTheFraming) {
  flood_.kind = FloodKind::kMalformed;
  std::map<Outcome, size_t> counts;
  for (const ForgedPacket& packet : forge_packets()) {
    ASSERT_TRUE(is_whole_packet(packet.get_view()));
    Segment segment;
    ++counts[classify_packet(packet.get_view(), services_, segment)];
  }
  for (const Outcome outcome : {Outcome::kBadChecksum, Outcome::kTruncated, Outcome::kBadOptions,
                                Outcome::kBadFlags, Outcome::kBadFragment}) {
    EXPECT_NEAR(counts[outcome], kPacketCount / 5.0, 500);
  }
  EXPECT_EQ(counts.size(), 5U);
}

TEST_F(FloodTest, TupleCountLimitsTuplesButNotSequenceNumbers) {
  flood_.tuple_count = 100;
  const std::vector<Segment> syns = forge_segments(Outcome::kSynAnswered);
  EXPECT_EQ(count_distinct(syns, get_tuple_hash), 100U);
  EXPECT_GT(count_distinct(syns, &Segment::sequence), kPacketCount - 10);
}

TEST_F(FloodTest, ClientAddressesComeFromThePool) {
  flood_.source = FloodSource::kClientAddresses;
  const std::vector<Segment> syns = forge_segments(Outcome::kSynAnswered);
  const Population population(plan_);
  std::set<uint32_t> pool_words;
  for (uint32_t index = 0; index < population.get_address_count(); ++index) {
    pool_words.insert(population.get_address(index).words[3]);
  }
  EXPECT_EQ(get_share(syns, [&](auto& syn) { return pool_words.contains(syn.flow.source.words[3]); }), 1);
}

TEST_F(FloodTest, SessionTuplesAreThoseOfTheClients) {
  flood_.source = FloodSource::kSessionTuples;
  plan_.sessions.count = 500;
  std::set<uint64_t> forged_hashes;
  std::set<uint64_t> session_hashes;
  for (const Segment& syn : forge_segments(Outcome::kSynAnswered)) forged_hashes.insert(get_tuple_hash(syn));
  for (const auto& session : Population(plan_).make_session_tuples())
    session_hashes.insert(hash_tuple(session.flow));
  EXPECT_EQ(forged_hashes, session_hashes);
}

TEST(Pacer, SendsOnlyWhileAPulseIsOn) {
  const FloodPlan flood{.interval = {1, 6}, .rate_pps = 2e6, .pulse_on_s = 1, .pulse_off_s = 2};
  Pacer pacer(flood, 0.5);
  std::array<double, 7> counts{};
  for (int tick = 1; tick <= 70'000; ++tick)
    counts.at((tick - 1) / 10'000) += static_cast<double>(pacer.take_due_packets(tick / 1e4));
  EXPECT_EQ(counts, (std::array<double, 7>{0, 1e6, 0, 0, 1e6, 0, 0}));
  EXPECT_TRUE(pacer.is_finished(7));
}

TEST(Pacer, FinishesWhenTheIntervalEndsOnAPulseEdge) {
  for (int period_count = 1; period_count <= 50; ++period_count) {
    const double end_s = period_count * (0.1 + 0.2);
    const FloodPlan flood{.interval = {0, end_s}, .rate_pps = 1e6, .pulse_on_s = 0.1, .pulse_off_s = 0.2};
    Pacer pacer(flood, 1);
    uint64_t sent_count = 0;
    for (int tick = 1; tick <= 16'000; ++tick) sent_count += pacer.take_due_packets(tick / 1e3);
    EXPECT_NEAR(sent_count, period_count * 100'000, 1);
    EXPECT_TRUE(pacer.is_finished(16));
  }
}

TEST(Pacer, KeepsALowRateWhenItRunsOnlyEveryTenMilliseconds) {
  const FloodPlan flood{.interval = {0, 1}, .rate_pps = 40'000};
  Pacer pacer(flood, 1);
  uint64_t sent_count = 0;
  for (int tick = 1; tick <= 100; ++tick) sent_count += pacer.take_due_packets(tick / 100.0);
  EXPECT_EQ(sent_count, 40'000U);
}

TEST(Pacer, SkipsPacketsAfterAStallAndCatchesUpWithoutABurst) {
  const FloodPlan flood{.interval = {0, 2}, .rate_pps = 1e6};
  Pacer pacer(flood, 1);
  uint64_t sent_count = pacer.take_due_packets(1);
  EXPECT_LE(sent_count, 3001U);
  for (int tick = 10'001; tick <= 20'000; ++tick) {
    const uint64_t count = pacer.take_due_packets(tick / 1e4);
    ASSERT_LE(count, 151U);
    sent_count += count;
  }
  EXPECT_EQ(sent_count, 1'100'000U);
  EXPECT_EQ(pacer.count_scheduled_packets(2), 2'000'000U);
}

}  // namespace
}  // namespace syntick::lab
