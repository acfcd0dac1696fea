#include "server/simulated_admission.hpp"

#include <gtest/gtest.h>

#include <utility>

#include "admission/initial_timestamp.hpp"
#include "server/abi/settings.hpp"
#include "support/random_syns.hpp"

namespace syntick::test {
namespace {

using lab::Action;
using lab::Decision;
using lab::Tuple;

constexpr uint32_t kMaxConnections = 800;
constexpr uint32_t kSearchRate = 640;
constexpr int32_t kWindow = 2048;

class AdmissionTest : public testing::Test {
 protected:
  Segment draw_completion() {
    return complete_handshake(keys.keys[generator.draw_below(keys.count)],
                              generator.draw_syn(generator.draw_flag()));
  }

  Segment draw_forged_ack() {
    Segment segment = draw_completion();
    segment.acknowledgement = generator.draw_word();
    segment.payload_size = 1;
    return segment;
  }

  // A later segment of a handshake.
  static Segment shift_segment(Segment completion, int32_t offset) {
    completion.sequence += offset;
    completion.payload_size = 1;
    return completion;
  }

  Reason decide(const Segment& segment, const Tuple& tuple = {}, uint32_t connection_count = 0,
                bool is_submission = false, uint32_t sack_start = 0) {
    const Decision decision =
        admission.decide(segment, tuple, connection_count, keys, now_ms, {}, is_submission, sack_start);
    if (decision.action == Action::kResubmit)
      return decide(Segment(decision.challenge->get_completion()), tuple, connection_count, true);
    if (decision.action == Action::kChallenge && is_client_reachable) {
      Segment challenge;
      decision.challenge->make_segment(true, challenge);
      return decide(decision.challenge->get_completion(), tuple, connection_count, false, challenge.sequence);
    }
    return decision.reason;
  }

  // Submits the held segments as they fall due. Returns the last reason.
  std::optional<Reason> advance_time(int64_t duration_ms, const Tuple& tuple = {}) {
    std::optional<Reason> reason;
    for (const int64_t end_ms = now_ms + duration_ms; now_ms < end_ms;) {
      ++now_ms;
      while (const auto due = deferral_handler.get_held_completions().pop_due_segment(keys, now_ms)) {
        reason = decide(due->make_bare_ack(), tuple, 0, true);
        if (reason == Reason::kReplacedAbandoned) admission.record_connection(due->segment);
      }
    }
    return reason;
  }

  SynGenerator generator{1};
  LiveKeys keys = generator.draw_keys(3, {1460, kWindow, 7});
  Responder responder{kServices};
  std::vector<ReplayBucket> storage = std::vector<ReplayBucket>(256);
  ReplaySet replay_set{storage.data(), 256, {1, 2}};
  lab::SimulatedAdmission admission{
      {kMaxConnections, {{3, 4}, kSearchRate * 3 * (kWindow + 3)}}, responder, replay_set};
  DeferralHandler& deferral_handler = admission.get_deferral_handler();
  int64_t now_ms = 100'000;
  bool is_client_reachable = true;  // a completion's sender answers challenges
  const Tuple silent_connection{TupleState::kOpen, {1, 2, 3}};
};

TEST_F(AdmissionTest, RetransmissionIsAcceptedUntilTheConnectionIsRecorded) {
  const Segment completion = draw_completion();
  EXPECT_EQ(decide(completion), Reason::kAccepted);
  EXPECT_EQ(decide(completion), Reason::kAccepted);
  admission.record_connection(completion);
  EXPECT_EQ(decide(completion, {TupleState::kMatching}), Reason::kExistingConnection);
  EXPECT_EQ(decide(completion), Reason::kReplay);
  EXPECT_EQ(decide(completion, {TupleState::kReplaceable}), Reason::kReplay);
  EXPECT_EQ(decide(completion, silent_connection), Reason::kReplay);
}

TEST_F(AdmissionTest, ReplayWithAlteredProfileBitsIsNotAccepted) {
  Segment completion = draw_completion();
  completion.options = {};  // a timestamp echo would contradict some profiles
  admission.record_connection(completion);
  uint32_t replay_count = 0;
  for (uint32_t bits = 0; bits < 32; ++bits) {
    Segment altered = completion;
    altered.acknowledgement ^= bits << kSequenceTagBits;
    const Reason reason = decide(altered);
    EXPECT_NE(reason, Reason::kAccepted);
    replay_count += reason == Reason::kReplay;
  }
  EXPECT_EQ(replay_count, kProfileCount);
}

TEST_F(AdmissionTest, RepeatedTupleAndSequenceNumberInAnotherSlotIsNoReplay) {
  const Segment syn = generator.draw_syn(true);
  admission.record_connection(complete_handshake(keys.keys[1], syn));
  EXPECT_EQ(decide(complete_handshake(keys.keys[0], syn)), Reason::kAccepted);
}

TEST_F(AdmissionTest, ReplaySetEvictsItsOldestEntryAndSurvivesInItsStorage) {
  std::vector<Segment> completions(ReplayBucket::kCapacity + 2);
  for (Segment& completion : completions)
    ReplaySet(storage.data(), 1, {1, 2}).insert(completion = draw_completion());
  for (size_t index = 0; index < completions.size(); ++index) {
    EXPECT_EQ(ReplaySet(storage.data(), 1, {1, 2}).contains(completions[index]), index >= 2) << index;
  }
}

TEST_F(AdmissionTest, KernelReplaySetCoversACookiesLifeAtTwiceTheTargetRate) {
  constexpr uint32_t kConnectionCount = 10'000 * 200;
  storage.resize(server::kReplayBucketCount);
  ReplaySet kernel_set(storage.data(), storage.size(), {1, 2});
  Segment completion = draw_completion();
  for (completion.sequence = 0; completion.sequence < kConnectionCount; ++completion.sequence) {
    kernel_set.insert(completion);
  }
  // Entries are evicted oldest first, so the first 10 s are those at risk.
  for (completion.sequence = 0; completion.sequence < kConnectionCount / 20; ++completion.sequence) {
    ASSERT_TRUE(kernel_set.contains(completion)) << completion.sequence;
  }
}

TEST_F(AdmissionTest, TimestampsAfterAZeroEchoAreNotBeforeTheSynAck) {
  for (const uint16_t server_mss : {uint16_t{1300}, uint16_t{1460}, uint16_t{kMaxFleetMss}}) {
    keys = generator.draw_keys(3, {server_mss, kWindow, 7});
    // The worst case is one of several thousand.
    for (int count = 0; count < 100'000; ++count) {
      Segment syn = generator.draw_syn(count % 4 != 0);
      const uint16_t min_mss = get_min_mss(syn.flow.is_ipv4());
      syn.options.has_mss = syn.options.has_timestamps = true;
      syn.options.mss = min_mss + generator.draw_below(kMaxFleetMss + 1 - min_mss);
      Segment completion = complete_handshake(keys.keys[count % keys.count], syn);
      const uint32_t syn_ack_timestamp = std::exchange(completion.options.timestamp_echo, 0);
      const Decision decision = admission.decide(completion, {}, 0, keys, now_ms);
      ASSERT_EQ(decision.reason, Reason::kAccepted);
      ASSERT_LE(decision.initial_timestamp - syn_ack_timestamp, (1U << 31) - (1U << kTimestampMssShift));
    }
  }
}

TEST_F(AdmissionTest, RttEstimateFollowsTheClientsClockAndIsBoundedForAnyClock) {
  for (uint32_t rtt_ms = 0; rtt_ms < 1980; ++rtt_ms) {
    Segment syn = generator.draw_syn(generator.draw_flag());
    syn.options.has_timestamps = true;
    syn.options.timestamp_value = generator.draw_word();
    const auto estimate = [&](uint32_t elapsed_ticks) {
      Segment completion = complete_handshake(keys.keys[0], syn);
      completion.options.timestamp_value = syn.options.timestamp_value + elapsed_ticks;
      const Decision decision = admission.decide(completion, {}, 0, keys, now_ms);
      EXPECT_EQ(decision.reason, Reason::kAccepted);
      return estimate_rtt_ms(completion, decision.handshake);
    };
    ASSERT_GE(estimate(rtt_ms), std::clamp(rtt_ms, 100U, 1000U));
    ASSERT_LE(estimate(rtt_ms), std::clamp(rtt_ms + 63, 100U, 1000U));
    for (const uint32_t ticks : {rtt_ms / 10, rtt_ms * 1000, -rtt_ms, generator.draw_word()})
      ASSERT_EQ(estimate(ticks), std::clamp(estimate(ticks), 100U, 1000U));
  }
}

TEST_F(AdmissionTest, LaterSegmentIsDroppedForEveryOffsetAndProfile) {
  for (const Profile& profile : kProfiles) {
    Segment syn = generator.draw_syn(true);
    syn.options.mss = profile.mss_floor;
    syn.options.window_scale = profile.window_scale;
    syn.options.has_mss = true;
    syn.options.has_window_scale = profile.window_scale != kNoWindowScale;
    syn.options.sack_permitted = profile.sack_permitted;
    const Segment completion = complete_handshake(keys.keys[0], syn);
    for (int32_t offset = -1; offset <= 300; ++offset) {
      const Segment segment = shift_segment(completion, offset);
      now_ms += 1000;
      ASSERT_EQ(decide(segment), offset == 0 ? Reason::kAccepted : Reason::kEarlySegment) << offset;
    }
  }
}

TEST_F(AdmissionTest, LostConnectionThatHasReceivedNoDataIsResetOnceItHasBackedOff) {
  for (int count = 0; count < 20; ++count) {
    const Segment segment = shift_segment(draw_completion(), 1 + 100 * count);
    for (const int64_t timeout_ms : {1000, 2000, 4000}) {
      EXPECT_EQ(decide(segment), Reason::kEarlySegment);
      now_ms += timeout_ms;
    }
    EXPECT_EQ(decide(segment), Reason::kDeadSession);
  }
}

TEST_F(AdmissionTest, SegmentIsResetOnlyOutsideTheAnnouncedWindow) {
  // The ACK after a FIN that follows a full window has offset kWindow + 1.
  for (const int32_t offset : {-2, -1, kWindow, kWindow + 1, kWindow + 2}) {
    const Segment segment = shift_segment(draw_completion(), offset);
    const bool is_inside = offset >= -1 && offset <= kWindow + 1;
    EXPECT_EQ(decide(segment), is_inside ? Reason::kEarlySegment : Reason::kDeadSession) << offset;
  }
}

TEST_F(AdmissionTest, SearchesStayWithinTheBudgetWhateverTheirResult) {
  const Segment early_segment = shift_segment(draw_completion(), 1);
  const Segment dead_segment = draw_forged_ack();
  for (int step = 0; step < 10'000; ++step, ++now_ms) {
    for (const Segment& segment : {early_segment, dead_segment, draw_forged_ack()}) decide(segment);
  }
  EXPECT_NEAR(deferral_handler.get_search_count(), 10 * kSearchRate, 60);
}

TEST_F(AdmissionTest, MoreKeysAndALargerWindowMeanFewerSearches) {
  keys = generator.draw_keys(6, {1460, 10 * kWindow, 7});
  const Segment segment = draw_forged_ack();
  for (int step = 0; step < 10'000; ++step, ++now_ms) decide(segment);
  EXPECT_NEAR(deferral_handler.get_search_count(), 10.0 * kSearchRate / 20, 10);
}

TEST_F(AdmissionTest, MostDeadSessionsAreRecognizedAfterFourSecondsOfAckFlood) {
  std::vector<HistoryEntry> history(kHistorySize);
  const auto is_repeat = [&](const Segment& segment) {
    return record_transmission(history.data(), {1, 2}, segment, now_ms).is_repeat;
  };
  std::vector<Segment> dead_segments(200);
  for (Segment& segment : dead_segments) is_repeat(segment = draw_forged_ack());
  Segment forged = draw_forged_ack();
  for (int count = 0; count < 1'000'000; ++count, ++forged.acknowledgement) is_repeat(forged);

  EXPECT_GE(std::ranges::count_if(dead_segments, is_repeat), 160);
}

TEST_F(AdmissionTest, AckFloodDoesNotStarveRetransmittingDeadSessions) {
  std::vector<Segment> pending(100);
  for (Segment& segment : pending) segment = draw_forged_ack();
  // 250,000 forged ACKs/s, with a retransmission of each dead session every 200 ms.
  for (int step = 0; step <= 1600; ++step, ++now_ms) {
    for (int count = 0; count < 250; ++count) decide(draw_forged_ack());
    if (step % 200 != 0) continue;
    std::erase_if(pending, [&](const Segment& segment) { return decide(segment) == Reason::kDeadSession; });
  }
  EXPECT_TRUE(pending.empty());
  EXPECT_LT(deferral_handler.get_search_count(), 300U);
}

TEST_F(AdmissionTest, HeadroomIsKeptForIssuedCookies) {
  EXPECT_TRUE(admission.should_answer_syns(699));
  EXPECT_FALSE(admission.should_answer_syns(700));
  EXPECT_EQ(decide(draw_completion(), {}, kMaxConnections), Reason::kServerFull);
  EXPECT_EQ(decide(draw_completion(), {TupleState::kReplaceable}, kMaxConnections), Reason::kServerFull);
  EXPECT_EQ(decide(draw_completion(), {}, kMaxConnections - 1), Reason::kAccepted);
}

TEST_F(AdmissionTest, RefusalCoversTheSegmentsSentWithItButNoRetransmission) {
  Segment completion = draw_completion();
  EXPECT_EQ(decide(completion, {}, kMaxConnections), Reason::kServerFull);
  completion.payload_size = 100;
  now_ms += 10;
  EXPECT_EQ(decide(completion, {}, kMaxConnections - 1), Reason::kServerFull);
  now_ms += 190;
  EXPECT_EQ(decide(completion, {}, kMaxConnections - 1), Reason::kAccepted);
}

TEST_F(AdmissionTest, TimeWaitYieldsOnlyToAValidCookieOutsideItsWindow) {
  EXPECT_EQ(decide(draw_completion(), {TupleState::kReplaceable}), Reason::kReplacedTimeWait);
  EXPECT_EQ(decide(draw_completion(), {TupleState::kMatching}), Reason::kExistingConnection);
  EXPECT_EQ(decide(draw_forged_ack(), {TupleState::kReplaceable}), Reason::kOutsideWindow);
}

TEST_F(AdmissionTest, AbandonedConnectionIsReplacedWithoutATimerEvenOnAFullServer) {
  EXPECT_EQ(decide(draw_completion(), silent_connection, kMaxConnections), Reason::kReplacedAbandoned);
}

TEST_F(AdmissionTest, DelayedSegmentOfAnAbandonedConnectionOnlyPostponesItsReplacement) {
  is_client_reachable = false;
  EXPECT_EQ(decide(draw_completion(), silent_connection), Reason::kProbeStarted);
  is_client_reachable = true;
  EXPECT_EQ(advance_time(300, {TupleState::kOpen, {2, 2, 3}}), Reason::kReplacedAbandoned);
}

TEST_F(AdmissionTest, SilenceOfBothPeersReplacesNothing) {
  is_client_reachable = false;
  Segment completion = draw_completion();
  while (!completion.options.has_timestamps) completion = draw_completion();
  decide(completion, silent_connection);
  EXPECT_EQ(advance_time(2000, silent_connection), Reason::kProbePending);
  EXPECT_EQ(decide(completion, silent_connection), Reason::kProbePending) << "a duplicate is no proof";
  EXPECT_EQ(advance_time(240'000, silent_connection), Reason::kProbePending);
  EXPECT_EQ(admission.get_counters().decisions[static_cast<size_t>(Reason::kReplacedAbandoned)].get(), 0U);
  EXPECT_FALSE(deferral_handler.get_next_due_ms());
}

TEST_F(AdmissionTest, AbandonedConnectionIsReplacedAfterAnOutageOfThreeMinutes) {
  is_client_reachable = false;
  decide(draw_completion(), silent_connection);
  EXPECT_EQ(advance_time(180'000, silent_connection), Reason::kProbePending);
  is_client_reachable = true;
  EXPECT_EQ(advance_time(4000, silent_connection), Reason::kReplacedAbandoned);
}

TEST_F(AdmissionTest, FastOpenConnectionIsNeverReplaced) {
  EXPECT_EQ(decide(draw_completion(), {TupleState::kFastOpen}), Reason::kFastOpenConflict);
}

TEST_F(AdmissionTest, CompletionIsHeldUntilItsKeyArrives) {
  const Segment completion = draw_completion();
  const LiveKeys issuer_keys = std::exchange(keys, generator.draw_keys(3, {1460, kWindow, 7}));
  EXPECT_EQ(decide(completion), Reason::kAwaitingKey);
  for (int count = 0; count < 4; ++count) {
    EXPECT_EQ(decide(shift_segment(completion, 0)), Reason::kAwaitingKey);
    EXPECT_EQ(decide(shift_segment(completion, 1000)), Reason::kAwaitingKey);
    EXPECT_EQ(advance_time(1000), std::nullopt);
  }
  EXPECT_EQ(decide(draw_forged_ack()), Reason::kAwaitingKey) << "its bare ACK may have been lost";
  keys = issuer_keys;
  EXPECT_EQ(advance_time(HeldCompletions::kRetryIntervalMs), Reason::kAccepted);
}

TEST_F(AdmissionTest, OneSessionThatLooksLikeAHandshakeDelaysOneOtherReset) {
  const Segment data = draw_forged_ack();
  Segment bare_ack = data;
  bare_ack.payload_size = 0;
  EXPECT_EQ(decide(bare_ack), Reason::kAwaitingKey);
  EXPECT_EQ(decide(data), Reason::kAwaitingKey);
  EXPECT_EQ(decide(draw_forged_ack()), Reason::kAwaitingKey);
  for (int count = 0; count < 10; ++count) EXPECT_EQ(decide(draw_forged_ack()), Reason::kDeadSession);
}

TEST_F(AdmissionTest, BareAckOfAForgottenSessionIsResetAfterTheGraceOrAtOnceWithoutAFilter) {
  Segment keepalive = draw_forged_ack();
  keepalive.payload_size = 0;
  EXPECT_EQ(decide(keepalive), Reason::kAwaitingKey);
  EXPECT_EQ(advance_time(kKeyGraceMs - 1), std::nullopt);
  EXPECT_EQ(advance_time(1000), Reason::kDeadSession);
  deferral_handler.record_own_handshake(now_ms);
  ++keepalive.flow.source_port;
  EXPECT_EQ(decide(keepalive), Reason::kDeadSession);
}

TEST_F(AdmissionTest, ThirdTransmissionResetsADeadSessionWithoutASearch) {
  const auto decide_without_budget = [&](const Segment& segment) {
    for (Segment forged = draw_forged_ack();
         decide(forged) == Reason::kDeadSession || decide(forged) == Reason::kDeadSession;
         forged = draw_forged_ack()) {
    }
    return decide(segment);
  };
  const Segment segment = draw_forged_ack();
  for (int count = 0; count < 2; ++count, now_ms += 300) {
    EXPECT_EQ(decide_without_budget(segment), Reason::kSearchBudgetExhausted);
  }
  EXPECT_EQ(decide_without_budget(segment), Reason::kDeadSession);
}

TEST_F(AdmissionTest, FloodOfOneSegmentIsAStreamHeadTwiceASecond) {
  std::vector<HistoryEntry> history(kHistorySize);
  const Segment segment = draw_forged_ack();
  uint32_t head_count = 0;
  for (int step = 0; step < 10'000; ++step, ++now_ms)
    head_count += record_transmission(history.data(), {1, 2}, segment, now_ms).is_stream_head;
  EXPECT_NEAR(head_count, 20, 1);
}

TEST_F(AdmissionTest, StaleSegmentsReplaceNothingAtAnyRate) {
  is_client_reachable = false;
  for (const int64_t interval_ms : {1, 100, 950, 5000}) {
    const Segment completion = draw_completion();
    for (int step = 0; step < 20'000; ++step) {
      ASSERT_NE(advance_time(1, silent_connection), Reason::kReplacedAbandoned);
      if (step % interval_ms != 0) continue;
      ASSERT_NE(decide(completion, silent_connection), Reason::kReplacedAbandoned);
      ASSERT_NE(decide(shift_segment(completion, 0), silent_connection), Reason::kReplacedAbandoned);
    }
  }
}

TEST_F(AdmissionTest, NothingIsResetWithoutKeysOrAnAnswerableSource) {
  for (const uint8_t flags : std::initializer_list<uint8_t>{kRst, kRst | kAck, kSyn | kAck, kFin, 0}) {
    Segment segment = draw_completion();
    segment.flags = flags;
    EXPECT_EQ(decide(segment), Reason::kNotCompletion);
  }
  Segment segment = draw_forged_ack();
  segment.flow.source = segment.flow.destination;
  EXPECT_EQ(decide(segment), Reason::kNotCompletion);
  segment = draw_completion();
  keys.count = 0;
  EXPECT_EQ(decide(segment), Reason::kNoKeyring);
  EXPECT_EQ(decide(segment, silent_connection), Reason::kExistingConnection);
}

}  // namespace
}  // namespace syntick::test
