#include "admission/admission.hpp"

#include <gtest/gtest.h>

#include <utility>

#include "server/bpf/abi.hpp"
#include "support/random_syns.hpp"

namespace syntick::test {
namespace {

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
    return segment;
  }

  Reason decide(const Segment& segment, const TupleState& tuple = {}, uint32_t connection_count = 0) {
    return admission.decide(segment, tuple, connection_count, keys, now_ms).reason;
  }

  // Returns the number of probes that fell due.
  uint32_t advance_time(int64_t duration_ms) {
    uint32_t probe_count = 0;
    for (const int64_t end_ms = now_ms + duration_ms; now_ms < end_ms;) {
      ++now_ms;
      while (admission.pop_due_probe(now_ms)) ++probe_count;
    }
    return probe_count;
  }

  SynGenerator generator{1};
  LiveKeys keys = generator.draw_keys(3, {1460, kWindow, 7});
  Responder responder{kServices};
  std::vector<uint64_t> storage = std::vector<uint64_t>(1 << 14);
  ReplaySet replay_set{storage, {1, 2}};
  Admission admission{{kMaxConnections, kSearchRate * 3 * (kWindow + 3), {3, 4}}, responder, replay_set};
  int64_t now_ms = 100'000;
  const TupleState silent_connection{TupleState::kOpen, false, now_ms - 1};
};

TEST_F(AdmissionTest, RetransmissionIsAcceptedUntilTheConnectionIsRecorded) {
  const Segment completion = draw_completion();
  EXPECT_EQ(decide(completion), Reason::kAccepted);
  EXPECT_EQ(decide(completion), Reason::kAccepted);
  admission.record_connection(completion);
  EXPECT_EQ(decide(completion, {TupleState::kOpen, true, now_ms}), Reason::kExistingConnection);
  EXPECT_EQ(decide(completion), Reason::kReplay);
  EXPECT_EQ(decide(completion, {TupleState::kTimeWait}), Reason::kReplay);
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
  const std::span bucket(storage.data(), ReplaySet::kBucketSize);
  std::vector<Segment> completions(ReplaySet::kBucketCapacity + 2);
  for (Segment& completion : completions) ReplaySet(bucket, {1, 2}).insert(completion = draw_completion());
  for (size_t index = 0; index < completions.size(); ++index) {
    EXPECT_EQ(ReplaySet(bucket, {1, 2}).contains(completions[index]), index >= 2) << index;
  }
}

TEST_F(AdmissionTest, KernelReplaySetCoversACookiesLifeAtTwiceTheTargetRate) {
  constexpr uint32_t kConnectionCount = 10'000 * 200;
  storage.resize(kernel::kReplayCapacity);
  ReplaySet kernel_set(storage, {1, 2});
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
    for (int count = 0; count < 2000; ++count) {
      Segment syn = generator.draw_syn(true);
      syn.options.has_mss = syn.options.has_timestamps = true;
      syn.options.mss = kMinMssIpv4 + generator.draw_below(kMaxFleetMss - kMinMssIpv4);
      Segment completion = complete_handshake(keys.keys[count % keys.count], syn);
      const uint32_t syn_ack_timestamp = std::exchange(completion.options.timestamp_echo, 0);
      const Decision decision = admission.decide(completion, {}, 0, keys, now_ms);
      ASSERT_EQ(decision.reason, Reason::kAccepted);
      ASSERT_LT(decision.initial_timestamp - syn_ack_timestamp, 1U << 31);
    }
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
      Segment segment = completion;
      segment.sequence += offset;
      now_ms += 1000;
      ASSERT_EQ(decide(segment), offset == 0 ? Reason::kAccepted : Reason::kEarlySegment) << offset;
    }
  }
}

TEST_F(AdmissionTest, SegmentIsResetOnlyOutsideTheAnnouncedWindow) {
  // The ACK after a FIN that follows a full window has offset kWindow + 1.
  for (const int32_t offset : {-2, -1, kWindow, kWindow + 1, kWindow + 2}) {
    Segment segment = draw_completion();
    segment.sequence += offset;
    const bool is_inside = offset >= -1 && offset <= kWindow + 1;
    EXPECT_EQ(decide(segment), is_inside ? Reason::kEarlySegment : Reason::kDeadSession) << offset;
  }
}

TEST_F(AdmissionTest, SearchesStayWithinTheBudgetWhateverTheirResult) {
  Segment early_segment = draw_completion();
  early_segment.sequence += 1;
  const Segment dead_segment = draw_forged_ack();
  for (int step = 0; step < 10'000; ++step, ++now_ms) {
    for (const Segment& segment : {early_segment, dead_segment, draw_forged_ack()}) decide(segment);
  }
  EXPECT_NEAR(admission.get_counters().searches.get(), 10 * kSearchRate, 60);
}

TEST_F(AdmissionTest, MoreKeysAndALargerWindowMeanFewerSearches) {
  keys = generator.draw_keys(6, {1460, 10 * kWindow, 7});
  const Segment segment = draw_forged_ack();
  for (int step = 0; step < 10'000; ++step, ++now_ms) decide(segment);
  EXPECT_NEAR(admission.get_counters().searches.get(), 10.0 * kSearchRate / 20, 10);
}

TEST_F(AdmissionTest, MostDeadSessionsAreRecognizedAfterFourSecondsOfAckFlood) {
  SearchBudget budget(250'000, {1, 2});
  std::vector<Segment> dead_segments(200);
  for (Segment& segment : dead_segments) budget.charge_search(segment = draw_forged_ack(), 1, now_ms);
  Segment forged = draw_forged_ack();
  for (int count = 0; count < 1'000'000; ++count, ++forged.acknowledgement)
    budget.charge_search(forged, 1, now_ms);

  int searched_count = 0;
  for (const Segment& segment : dead_segments) searched_count += budget.charge_search(segment, 1, now_ms);
  EXPECT_GE(searched_count, 160);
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
  EXPECT_LT(admission.get_counters().searches.get(), 300U);
}

TEST_F(AdmissionTest, HeadroomIsKeptForIssuedCookies) {
  EXPECT_TRUE(admission.should_answer_syns(699));
  EXPECT_FALSE(admission.should_answer_syns(700));
  EXPECT_EQ(decide(draw_completion(), {}, kMaxConnections), Reason::kServerFull);
  EXPECT_EQ(decide(draw_completion(), {TupleState::kTimeWait}, kMaxConnections), Reason::kServerFull);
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
  EXPECT_EQ(decide(draw_completion(), {TupleState::kTimeWait, false}), Reason::kReplacedTimeWait);
  EXPECT_EQ(decide(draw_completion(), {TupleState::kTimeWait, true}), Reason::kExistingConnection);
  EXPECT_EQ(decide(draw_forged_ack(), {TupleState::kTimeWait, false}), Reason::kExistingConnection);
}

TEST_F(AdmissionTest, AbandonedConnectionIsReplacedAfterOneSecondOfProbes) {
  const Segment completion = draw_completion();
  EXPECT_EQ(decide(completion, silent_connection), Reason::kProbeStarted);
  EXPECT_EQ(advance_time(999), 3U);
  EXPECT_EQ(decide(completion, silent_connection), Reason::kProbePending);
  advance_time(1);
  EXPECT_EQ(decide(completion, silent_connection, kMaxConnections), Reason::kReplacedAbandoned);
  EXPECT_FALSE(admission.has_pending_probes());
}

TEST_F(AdmissionTest, ElapsedTimeWithoutProbesReplacesNothing) {
  const Segment completion = draw_completion();
  decide(completion, silent_connection);
  now_ms += 5000;  // as if the process was paused
  EXPECT_EQ(decide(completion, silent_connection), Reason::kProbePending);
}

TEST_F(AdmissionTest, DifferentCookiesDoNotAddUpToAReplacement) {
  Segment syn = generator.draw_syn(true);
  for (int count = 0; count < 10; ++count, ++syn.sequence) {
    EXPECT_EQ(decide(complete_handshake(keys.keys[0], syn), silent_connection), Reason::kProbeStarted);
    advance_time(500);
  }
  advance_time(10'000);
  EXPECT_FALSE(admission.has_pending_probes());
}

TEST_F(AdmissionTest, ConnectionThatAnswersProbesIsNeverReplaced) {
  for (const int64_t rtt_ms : {1, 100, 950}) {
    const Segment completion = draw_completion();
    TupleState tuple = silent_connection;
    std::vector<int64_t> answer_times_ms;
    for (int step = 0; step < 20'000; ++step) {
      const uint32_t probe_count = advance_time(1);
      if (std::erase(answer_times_ms, now_ms) != 0) tuple.last_receive_ms = now_ms;
      const Reason reason = decide(completion, tuple);
      ASSERT_NE(reason, Reason::kReplacedAbandoned);
      if (probe_count != 0 || reason == Reason::kProbeStarted) answer_times_ms.push_back(now_ms + rtt_ms);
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
