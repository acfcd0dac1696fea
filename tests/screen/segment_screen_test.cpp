#include <gmock/gmock.h>

#include "directory/session_table.hpp"
#include "filter/filter.hpp"
#include "support/ip_options.hpp"
#include "support/random_syns.hpp"

namespace syntick::test {
namespace {

using testing::Each;

constexpr uint64_t kRate = 1000;
constexpr uint64_t kHoldNs = 10 * kSecondNs;

class SegmentScreenTest : public testing::TestWithParam<InstructionSet> {
 protected:
  SegmentScreenTest() {
    sessions_.keep_all_owners(
        [this](uint64_t fingerprint) { SessionSummary::add_fingerprint(tables_.summary, fingerprint); });
    screening_.tables = &tables_;
    screening_.flood.set_hold(kHoldNs);
    screening_.flood.set_rate(kRate);
    filter_.get_screen().set_state(screening_);
    advance_time(1000 * kSecondNs);
  }

  void advance_time(uint64_t duration_ns, bool has_feeds = true) {
    now_ns_ += duration_ns;
    if (has_feeds) screening_.set_complete_until(now_ns_ / kMillisecondNs, now_ns_ / kMillisecondNs);
    filter_.update_load(now_ns_, {});
  }

  Segment draw_syn() {
    Segment syn = generator_.draw_syn(generator_.draw_flag());
    syn.window = 1000;
    return syn;
  }

  Segment forge_segment(const Flow& flow) {
    constexpr uint8_t kFlags[] = {kAck, kAck | kPsh, kAck | kFin, kRst, kRst | kAck};
    return {.flow = flow,
            .sequence = generator_.draw_word(),
            .acknowledgement = generator_.draw_word(),
            .flags = kFlags[generator_.draw_below(std::size(kFlags))]};
  }

  std::vector<Segment> forge_segments(uint32_t count) {
    std::vector<Segment> segments;
    while (segments.size() < count) segments.push_back(forge_segment(draw_syn().flow));
    return segments;
  }

  Segment make_later_segment(Segment segment, uint32_t distance = 1000) {
    segment.sequence += distance;
    segment.acknowledgement += distance;
    return segment;
  }

  Segment make_keepalive(const SlotKey& key) {
    Segment segment = complete_handshake(key, draw_syn());
    --segment.sequence;
    return segment;
  }

  Flow open_session() { return open_session(draw_syn().flow); }

  Flow open_session(const Flow& flow) {
    const directory::Claim claim{flow, false, 0, 0};
    EXPECT_TRUE(sessions_.store_claims(directory::kFirstPeer, {&claim, 1}));
    return claim.flow;
  }

  // Every seventh packet has IP options.
  std::vector<Outcome> process_segments(std::span<const Segment> segments) {
    std::vector<std::vector<uint8_t>> bytes;
    std::vector<PacketView> packets;
    for (const Segment& segment : segments) {
      std::vector<uint8_t>& packet = bytes.emplace_back(kPacketReadSize);
      packet.resize(write_segment(segment, nullptr, packet.data()));
      if (++packet_count_ % 7 == 0) lengthen_ip_header(packet, 8);
      const auto size = static_cast<uint32_t>(packet.size());
      packet.resize(size + kPacketReadSize);
      packets.push_back({packet.data(), size});
    }
    const BatchResult& result = filter_.process_batch(packets, keys_);
    return {result.outcomes, result.outcomes + segments.size()};
  }

  Outcome process_segment(const Segment& segment) { return process_segments({&segment, 1})[0]; }

  void start_flood() {
    process_segments(forge_segments(100));
    ASSERT_TRUE(screening_.is_screening(now_ns_));
  }

  uint64_t count_passed(PassReason reason) { return filter_.get_screen().get_passed_count(reason); }

  // Not counting the budget.
  uint32_t count_admitted(const Segment& segment, uint32_t repeat_count = 1) {
    const uint64_t old_count = count_passed(PassReason::kBudget);
    const auto outcomes = process_segments(std::vector(repeat_count, segment));
    return std::ranges::count(outcomes, Outcome::kSegment) - (count_passed(PassReason::kBudget) - old_count);
  }

  SynGenerator generator_{5};
  LiveKeys keys_ = generator_.draw_keys(3);
  ScreeningTables tables_{2, {1, 2}};
  directory::SessionTable sessions_{tables_.sessions, tables_.hash_key};
  ScreeningState screening_;
  std::shared_ptr<FilterState> state_ = make_filter_state();
  Filter filter_{kServices, state_, GetParam()};
  uint64_t now_ns_ = 0;
  uint32_t packet_count_ = 0;
};

TEST_P(SegmentScreenTest, DecidesEveryPacketOfAMixedFloodAtEveryBatchSize) {
  std::vector<Flow> flows;
  while (flows.size() < 150'000) flows.push_back(open_session());  // which fills both buckets
  for (size_t index = 0; index < tables_.sessions.size() / directory::kBucketsPerPage; index += 2)
    SessionSummary::rebuild_page(tables_.summary, tables_.sessions, index);
  start_flood();
  uint64_t forged_count = 0;
  uint64_t leaked_count = 0;
  uint64_t completion_count = 0;
  for (uint32_t size = 1; size <= kMaxBatchSize; size += size < 70 || size > 500 ? 1 : 13) {
    keys_ = generator_.draw_keys(1 + size % kMaxLiveKeys);
    std::vector<Segment> segments;
    std::vector<Outcome> expected;
    const auto add_segment = [&](const Segment& segment, Outcome outcome) {
      segments.push_back(segment);
      expected.push_back(outcome);
    };
    while (segments.size() < size) {
      Flow flow = flows[generator_.draw_below(flows.size())];
      const uint32_t kind = generator_.draw_below(size % 3 == 0 ? 4 : 5);
      if (kind == 0) add_segment(forge_segment(flow), Outcome::kSegment);
      if (kind == 1) {
        add_segment(complete_handshake(keys_.keys[generator_.draw_below(keys_.count)], draw_syn()),
                    Outcome::kSegment);
        ++completion_count;
      }
      flow.source_port ^= 1;  // a player's address
      if (kind == 2) add_segment(forge_segment(flow), Outcome::kScreened);
      if (kind == 3) add_segment(forge_segment(draw_syn().flow), Outcome::kScreened);
      if (kind == 4) add_segment(draw_syn(), Outcome::kSynAnswered);
    }
    const std::vector<Outcome> outcomes = process_segments(segments);
    for (uint32_t index = 0; index < size; ++index) {
      forged_count += expected[index] == Outcome::kScreened;
      if (expected[index] == Outcome::kScreened && outcomes[index] == Outcome::kSegment) {
        ++leaked_count;
      } else {
        ASSERT_EQ(outcomes[index], expected[index]) << size << " " << index;
      }
    }
  }
  const uint64_t expected_count = forged_count / SegmentScreen::kBudgetInterval;
  EXPECT_NEAR(leaked_count, expected_count, 1);
  EXPECT_EQ(count_passed(PassReason::kBudget), leaked_count + 1);
  EXPECT_EQ(filter_.get_counters().packets[static_cast<size_t>(Outcome::kScreened)].get(),
            forged_count - leaked_count + 99);
  EXPECT_EQ(filter_.get_counters().completions[static_cast<size_t>(Validation::kValid)].get(),
            completion_count);
}

TEST_P(SegmentScreenTest, RepeatedTuplesAndSegmentsGainNothing) {
  start_flood();
  for (const Segment& segment : forge_segments(20)) {
    EXPECT_EQ(count_admitted(segment, 2), 0);
    advance_time(300 * kMillisecondNs);
    EXPECT_EQ(count_admitted(segment, 200), 0);
  }
}

TEST_P(SegmentScreenTest, TheBudgetHasAMaximumRate) {
  const std::vector<Segment> segments = forge_segments(kMaxBatchSize);
  for (uint32_t count = 0; count < SegmentScreen::kMaxBudgetRate; ++count) process_segments(segments);
  EXPECT_EQ(count_passed(PassReason::kBudget), SegmentScreen::kMaxBudgetRate);
}

TEST_P(SegmentScreenTest, PassesEverythingBelowTheRateAndAfterTheHold) {
  for (int round = 0; round < 100; ++round) {
    advance_time(10 * kMillisecondNs);
    ASSERT_THAT(process_segments(forge_segments(kRate / 100)), Each(Outcome::kSegment));
  }
  start_flood();
  advance_time(kHoldNs - kSecondNs);  // a pulse
  EXPECT_EQ(count_admitted(forge_segments(1)[0]), 0);
  advance_time(kSecondNs);
  EXPECT_THAT(process_segments(forge_segments(10)), Each(Outcome::kSegment));
  EXPECT_EQ(count_passed(PassReason::kNoFlood), kRate + 10);
}

TEST_P(SegmentScreenTest, KnownSessionsAreNoFlood) {
  EXPECT_EQ(count_admitted(forge_segment(open_session()), 500), 500);
  EXPECT_FALSE(screening_.is_screening(now_ns_));
}

TEST_P(SegmentScreenTest, PassesEverythingWithAnOldDirectoryOrWithoutKeysOrPeers) {
  start_flood();
  advance_time(ScreeningState::kMaxLagMs * kMillisecondNs, false);
  EXPECT_THAT(process_segments(forge_segments(300)), Each(Outcome::kSegment));
  advance_time(0);
  start_flood();
  keys_.count = 0;
  EXPECT_THAT(process_segments(forge_segments(300)), Each(Outcome::kSegment));
  EXPECT_EQ(count_passed(PassReason::kIncomplete), 600);
  keys_.count = 3;
  EXPECT_EQ(count_admitted(forge_segments(1)[0]), 0);
  screening_.tables = nullptr;
  EXPECT_THAT(process_segments(forge_segments(300)), Each(Outcome::kSegment));
}

TEST_P(SegmentScreenTest, StaleFeedsGetOneGracePeriodFromTheFirstDrop) {
  const Segment session = forge_segment(open_session());
  for (int episode = 0; episode < 2; ++episode) {
    advance_time(100 * kSecondNs, false);  // the flood overloads the servers before the insertion
    start_flood();
    const Segment completion = complete_handshake(keys_.keys[0], draw_syn());
    const Segment bypassed = forge_segments(1)[0];
    EXPECT_EQ(count_admitted(completion), 1);
    for (int second = 0; second < ScreeningState::kGraceMs / 1000; ++second) {
      EXPECT_EQ(count_admitted(bypassed, 100), 0);
      EXPECT_EQ(count_admitted(session), 1);
      EXPECT_EQ(count_admitted(make_later_segment(completion)), 1);
      advance_time(kSecondNs, false);
    }
    EXPECT_EQ(count_admitted(bypassed, 500), 500);
    advance_time(60 * kSecondNs, false);
    EXPECT_EQ(count_admitted(bypassed, 500), 500);
    advance_time(0);
  }
}

TEST(RecentHandshakesTest, AnActiveFlowOutlastsNewerOnes) {
  const auto handshakes = std::make_unique<RecentHandshakes>();
  const auto make_fingerprint = [](uint64_t index) { return index << 32; };  // in one bucket
  handshakes->record_completion(make_fingerprint(1), 0);
  for (uint64_t index = 2; index < 1000; ++index) {
    handshakes->record_completion(make_fingerprint(index), index * kSecondNs);
    ASSERT_TRUE(handshakes->admit_segment(make_fingerprint(1), 0, index * kSecondNs));
  }
  EXPECT_FALSE(handshakes->admit_segment(make_fingerprint(990), 0, 999 * kSecondNs));
}

TEST_P(SegmentScreenTest, SessionsOfAnIncompleteDirectoryStartNoScreening) {
  screening_.set_complete_until(ScreeningState::kNever, now_ns_ / kMillisecondNs);
  process_segments(forge_segments(500));
  advance_time(0);
  EXPECT_FALSE(screening_.is_screening(now_ns_));
}

TEST_P(SegmentScreenTest, SegmentsThatFollowOrOvertakeACompletionInItsBatchPass) {
  start_flood();
  std::vector<Segment> segments;
  for (int count = 0; count < 50; ++count) {
    const Segment completion = complete_handshake(keys_.keys[1], draw_syn());
    segments.insert(segments.end(),
                    {make_later_segment(completion), completion, make_later_segment(completion)});
  }
  EXPECT_THAT(process_segments(segments), Each(Outcome::kSegment));
  advance_time(100 * kSecondNs);
  start_flood();
  EXPECT_EQ(count_admitted(segments[0], 100), 100);
  advance_time(RecentHandshakes::kLifetimeS * kSecondNs);
  start_flood();
  EXPECT_EQ(count_admitted(segments[0], 100), 0);
}

TEST_P(SegmentScreenTest, ACompletionBeforeTheFloodAdmitsItsLaterSegments) {
  const Segment completion = complete_handshake(keys_.keys[0], draw_syn());
  process_segment(completion);
  start_flood();
  EXPECT_EQ(count_admitted(make_later_segment(completion), 100), 100);
}

TEST_P(SegmentScreenTest, AGuessedCookieDoesNotAdmitTheFloodOfItsTuple) {
  start_flood();
  for (const bool has_random_sequence : {true, false}) {
    const Segment guess = complete_handshake(keys_.keys[0], draw_syn());
    EXPECT_EQ(count_admitted(guess), 1);
    uint32_t passed_count = 0;
    for (int round = 0; round < 1000; ++round) {
      if (round == 20) open_session(guess.flow);
      advance_time(5 * kMillisecondNs);
      std::vector<Segment> segments(500, guess);
      for (Segment& segment : segments) {
        segment.acknowledgement = generator_.draw_word();
        if (has_random_sequence) segment = forge_segment(guess.flow);
      }
      passed_count += std::ranges::count(process_segments(segments), Outcome::kSegment);
    }
    EXPECT_LT(passed_count, 5000);
  }
}

TEST_P(SegmentScreenTest, ASessionWhoseTupleIsFloodedFromItsStartLosesNoSegment) {
  start_flood();
  Segment segment = complete_handshake(keys_.keys[0], draw_syn());
  process_segment(segment);
  open_session(segment.flow);
  for (int round = 0; round < 3000; ++round) {  // it is idle, and then its numbers wrap around
    advance_time(50 * kMillisecondNs);
    std::vector<Segment> segments(70);
    for (Segment& forged : segments) forged = forge_segment(segment.flow);
    process_segments(segments);
    if (round < 500) continue;
    segment = make_later_segment(segment, 2'000'000);
    ASSERT_EQ(count_admitted(segment), 1) << round;
  }
  EXPECT_EQ(count_admitted({.flow = segment.flow, .sequence = segment.sequence, .flags = kRst}), 1);
}

TEST_P(SegmentScreenTest, ASessionWhoseNumbersTheFilterHasLostPassesOnceItBacksOff) {
  start_flood();
  const Segment completion = complete_handshake(keys_.keys[0], draw_syn());
  process_segment(completion);
  const Segment segment = make_later_segment(completion, 1 << 30);
  EXPECT_EQ(count_admitted(segment, 100), FloodedFlows::kMaxFarCount);
  for (int count = 0; count < 2; ++count) {
    advance_time(kSecondNs);
    EXPECT_EQ(count_admitted(segment), 1);
  }
  EXPECT_EQ(count_admitted(segment, 500), 500);
}

TEST_P(SegmentScreenTest, AGuessedCookieOnAnOlderSessionChangesNothing) {
  start_flood();
  const Segment syn = draw_syn();
  open_session(syn.flow);
  const Segment guess = complete_handshake(keys_.keys[0], syn);
  process_segment(guess);
  EXPECT_EQ(count_admitted(make_later_segment(guess, 1 << 30), 500), 500);
}

TEST_P(SegmentScreenTest, AKeepaliveWithACookiePassesAtEveryPositionAndIsNoCompletion) {
  start_flood();
  for (uint32_t size = 1; size <= kMaxBatchSize; size += size < 70 ? 1 : 17) {
    keys_ = generator_.draw_keys(1 + size % kMaxLiveKeys);
    std::vector<Segment> segments = forge_segments(size);
    std::vector<uint32_t> keepalive_indexes;
    for (uint32_t index = size % 3; index < size; index += 1 + generator_.draw_below(size)) {
      segments[index] = make_keepalive(keys_.keys[generator_.draw_below(keys_.count)]);
      keepalive_indexes.push_back(index);
    }
    const uint64_t old_count = count_passed(PassReason::kHandshake);
    const std::vector<Outcome> outcomes = process_segments(segments);
    for (const uint32_t index : keepalive_indexes) ASSERT_EQ(outcomes[index], Outcome::kSegment) << size;
    ASSERT_EQ(count_passed(PassReason::kHandshake) - old_count, keepalive_indexes.size()) << size;
  }
  EXPECT_EQ(filter_.get_counters().completions[static_cast<size_t>(Validation::kValid)].get(), 0);
}

TEST_P(SegmentScreenTest, AKeepaliveAdmitsNoMoreThanASyn) {
  start_flood();
  const Segment keepalive = make_keepalive(keys_.keys[0]);
  Segment reset = keepalive;
  reset.flags |= kRst;
  EXPECT_EQ(count_admitted(reset, 10), 0);
  EXPECT_EQ(count_admitted(keepalive), 1);
  EXPECT_EQ(count_admitted(make_later_segment(keepalive, 1 << 20), 100), 0);
  EXPECT_EQ(count_admitted(make_later_segment(keepalive), 100), RecentHandshakes::kSynSegmentCount);
  EXPECT_EQ(count_admitted(keepalive), 1);
  EXPECT_EQ(count_admitted(make_later_segment(keepalive), 100), 0);
}

TEST_P(SegmentScreenTest, ABackloggedWorkerPassesOnlyTheKeepalivesThatFollowAFoundOne) {
  start_flood();
  const Segment keepalive = make_keepalive(keys_.keys[0]);
  filter_.get_screen().set_backlogged(true);
  EXPECT_EQ(count_admitted(keepalive), 0);
  filter_.get_screen().set_backlogged(false);
  EXPECT_EQ(count_admitted(keepalive), 1);
  filter_.get_screen().set_backlogged(true);
  EXPECT_EQ(count_admitted(keepalive), 1);
}

TEST_P(SegmentScreenTest, AResetWithACookieAdmitsNothing) {
  start_flood();
  Segment reset = complete_handshake(keys_.keys[0], draw_syn());
  reset.flags |= kRst;
  EXPECT_EQ(count_admitted(reset, 10), 0);
}

TEST_P(SegmentScreenTest, APassedSynAdmitsAFewSegmentsNearItsSequenceNumber) {
  FilterPolicy{.standby_rate = 1000}.apply_limits(*state_);
  Segment syn = draw_syn();
  syn.sequence = 0xffff'fff0;
  EXPECT_EQ(process_segment(syn), Outcome::kStandby);
  start_flood();
  Segment segment = forge_segment(syn.flow);
  segment.sequence = 0x8000'0000;
  EXPECT_EQ(count_admitted(segment, 100), 0);
  segment.sequence = syn.sequence + 1;
  EXPECT_EQ(count_admitted(segment), 1);
  segment.sequence += 60'000;
  EXPECT_EQ(count_admitted(segment, 100), RecentHandshakes::kSynSegmentCount - 1);
  EXPECT_EQ(process_segment(syn), Outcome::kStandby);  // a known SYN
  EXPECT_EQ(count_admitted(segment, 100), 0);
  const Segment completion = complete_handshake(keys_.keys[0], syn);
  EXPECT_EQ(count_admitted(completion), 1);
  EXPECT_EQ(count_admitted(make_later_segment(completion), 100), 100);
}

TEST_P(SegmentScreenTest, ASynWithASmallMssAdmitsItsCompletion) {
  start_flood();
  Segment syn = draw_syn();
  syn.options.has_mss = true;
  syn.options.mss = 300;
  EXPECT_EQ(process_segment(syn), Outcome::kSmallMss);
  EXPECT_EQ(count_admitted({.flow = syn.flow, .sequence = syn.sequence + 1, .flags = kAck}), 1);
}

TEST_P(SegmentScreenTest, AFilterOnStandbyAnswersWhileItScreens) {
  FilterPolicy{.standby_rate = 1000}.apply_limits(*state_);
  start_flood();
  advance_time(kHoldNs - kSecondNs);
  const Segment syn = draw_syn();
  EXPECT_EQ(process_segment(syn), Outcome::kSynAnswered);
  EXPECT_EQ(count_admitted({.flow = syn.flow, .sequence = syn.sequence + 1, .flags = kAck}), 0);
  advance_time(kSecondNs);
  EXPECT_EQ(process_segment(draw_syn()), Outcome::kStandby);
}

TEST_P(SegmentScreenTest, ScreenedSegmentsCountAsAFlood) {
  start_flood();
  const auto count_traffic = [&](TrafficKind kind) {
    TrafficCounts counts{};
    filter_.get_counters().traffic.add_to_totals(counts);
    return counts.get_count(0, kind) + counts.get_count(1, kind);
  };
  const uint64_t old_count = count_traffic(TrafficKind::kAck);
  count_admitted({.flow = draw_syn().flow, .flags = kAck}, 100);
  count_admitted({.flow = open_session(), .flags = kAck}, 100);
  EXPECT_EQ(count_traffic(TrafficKind::kAck) - old_count, 100);
}

INSTANTIATE_TEST_SUITE_P(All, SegmentScreenTest, testing::ValuesIn(get_supported_instruction_sets()),
                         [](const auto& test) { return std::string(get_name(test.param)); });

}  // namespace
}  // namespace syntick::test
