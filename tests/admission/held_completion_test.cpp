// The cases that only `syntick server` defers: a full accept queue, a firewall's drop and destination NAT.
#include <gtest/gtest.h>

#include "admission/deferral_handler.hpp"
#include "base/mapped_memory.hpp"
#include "support/random_syns.hpp"

namespace syntick::test {
namespace {

constexpr int64_t kRetryIntervalMs = HeldCompletions::kRetryIntervalMs;
constexpr int64_t kMaxHoldMs = 60'000;  // as docs/admission.md states

class HeldCompletionTest : public testing::Test {
 protected:
  HeldCompletionTest() { restart_process(); }

  void restart_process() {
    handler = std::make_unique<DeferralHandler>(DeferralHandlerConfig{{generator.draw_word(), 1}}, responder,
                                                replay_set, storage[0], storage[1]);
  }

  Segment draw_completion() {
    return complete_handshake(keys.keys[0], generator.draw_syn(generator.draw_flag()));
  }

  static Segment add_data(Segment completion, uint32_t offset = 0) {
    completion.sequence += offset;
    completion.payload_size = 1;
    return completion;
  }

  // The segment as the server receives it.
  static Segment translate_segment(Segment segment) {
    segment.flow.destination.words[3] ^= 1;
    segment.flow.destination_port ^= 1;
    return segment;
  }

  Deferral make_deferral(const Segment& segment, Reason reason) const {
    return {translate_segment(segment),
            {},
            {segment.flow.destination, segment.flow.destination_port},
            reason,
            {},
            now_ms,
            0};
  }

  Reason defer_segment(const Segment& segment, Reason reason = Reason::kServerFull) {
    return handler->handle_segment(make_deferral(segment, reason), keys, now_ms);
  }

  bool is_held(const Segment& segment) {
    return handler->get_held_completions().is_held_as_valid(translate_segment(segment));
  }

  // Each submission comes back with `reason`, or is lost without one.
  void advance_time(int64_t duration_ms, std::optional<Reason> reason = Reason::kServerFull) {
    for (const int64_t end_ms = now_ms + duration_ms; now_ms < end_ms;) {
      ++now_ms;
      while (std::optional<Deferral> due = handler->get_held_completions().pop_due_segment(keys, now_ms)) {
        ++submission_count;
        if (!reason) continue;
        due->reason = *reason;
        due->time_ms = now_ms;
        if (handler->handle_segment(*due, keys, now_ms) == Reason::kRefused) {
          ++refusal_count;
          replay_set.insert(due->segment);
        }
      }
    }
  }

  SynGenerator generator{1};
  LiveKeys keys = generator.draw_keys(3, {1460, 2048, 7});
  Responder responder{kServices};
  std::vector<ReplayBucket> replay_buckets = std::vector<ReplayBucket>(256);
  ReplaySet replay_set{replay_buckets.data(), 256, {1, 2}};
  std::shared_ptr<HeldSegments[]> storage = map_zeroed_array<HeldSegments>(2);
  std::unique_ptr<DeferralHandler> handler;
  int64_t now_ms = 100'000;
  int64_t submission_count = 0;
  int64_t refusal_count = 0;
};

TEST_F(HeldCompletionTest, IsRetriedWhileTheAcceptQueueIsFullAndRefusedAtTheDeadlineAcrossRestarts) {
  defer_segment(draw_completion());
  advance_time(100 * kRetryIntervalMs);
  EXPECT_EQ(submission_count, 100);
  restart_process();
  advance_time(kMaxHoldMs - 100 * kRetryIntervalMs - 1);
  EXPECT_EQ(submission_count, kMaxHoldMs / kRetryIntervalMs);
  EXPECT_EQ(refusal_count, 0);
  advance_time(kRetryIntervalMs);
  EXPECT_EQ(refusal_count, 1);
  advance_time(kRetryIntervalMs);
  EXPECT_FALSE(handler->get_next_due_ms());
}

TEST_F(HeldCompletionTest, ChallengeAndOverdueCompletionsTakeTurns) {
  constexpr int kCount = 100;
  for (const Reason reason : {Reason::kServerFull, Reason::kTupleInUse}) {
    for (int index = 0; index < kCount; ++index) defer_segment(draw_completion(), reason);
    now_ms += 1000;  // the process has fallen behind
  }
  std::map<Reason, int> counts;
  for (int index = 0; index < kCount; ++index)
    ++counts[handler->get_held_completions().pop_due_segment(keys, now_ms).value_or(Deferral{}).reason];
  EXPECT_EQ(counts[Reason::kTupleInUse], kCount / 2);
  EXPECT_EQ(counts[Reason::kServerFull], kCount / 2);
}

TEST_F(HeldCompletionTest, IsRetriedOnlyAtTheDeadlineOnceItsClientHasSentData) {
  const Segment completion = draw_completion();
  for (const Segment& segment : {completion, add_data(completion), completion}) defer_segment(segment);
  advance_time(kMaxHoldMs - 1);
  EXPECT_EQ(submission_count + refusal_count, 0);
  advance_time(kRetryIntervalMs);
  EXPECT_EQ(refusal_count, 1);
  EXPECT_EQ(submission_count, 1) << "the accept queue may have room by now";
}

TEST_F(HeldCompletionTest, WithDataIsRefusedWithoutAnAttemptWhileItsServiceIsOverloaded) {
  const Segment segment = add_data(draw_completion());
  defer_segment(segment);
  advance_time(kMaxHoldMs - 100);
  Segment other_segment = segment;
  ++other_segment.flow.source_port;
  defer_segment(other_segment);
  EXPECT_EQ(handler->get_held_completions()
                .pop_due_segment(keys, now_ms + kRetryIntervalMs)
                .value_or(Deferral{})
                .reason,
            Reason::kRefused);
}

TEST_F(HeldCompletionTest, WithDataGetsItsAttemptDespiteSubmissionsAndAnotherAddressesOverload) {
  Segment segment = draw_completion();
  defer_segment(add_data(segment));
  advance_time(kMaxHoldMs / 2 + 100);
  ++segment.flow.source_port;
  defer_segment(segment);
  advance_time(kMaxHoldMs / 2 - 101);
  ++segment.flow.destination.words[3];
  defer_segment(segment);
  EXPECT_EQ(handler->get_held_completions().pop_due_segment(keys, now_ms + 1).value_or(Deferral{}).reason,
            Reason::kServerFull);
}

TEST_F(HeldCompletionTest, IsRefusedAgainIfItsRefusalWasLost) {
  const Segment completion = draw_completion();
  defer_segment(completion);
  now_ms += kMaxHoldMs;
  EXPECT_EQ(defer_segment(completion), Reason::kRefused);
  advance_time(1);
  EXPECT_EQ(refusal_count, 1);
}

TEST_F(HeldCompletionTest, IsForgottenOnceItsConnectionHasOpened) {
  for (const Segment& segment : {draw_completion(), add_data(draw_completion())}) {
    defer_segment(segment);
    replay_set.insert(translate_segment(segment));
  }
  advance_time(kRetryIntervalMs);
  EXPECT_EQ(submission_count + refusal_count, 0);
  EXPECT_FALSE(handler->get_next_due_ms());
}

TEST_F(HeldCompletionTest, SurvivesAnOutageThatLosesEverySubmissionBeyondTheDeadline) {
  defer_segment(draw_completion());
  defer_segment(draw_completion(), Reason::kTupleInUse);
  advance_time(2 * kMaxHoldMs, std::nullopt);
  submission_count = 0;
  advance_time(1000, std::nullopt);
  EXPECT_EQ(submission_count, 2);
  advance_time(kMaxHoldMs, std::nullopt);
  EXPECT_FALSE(handler->get_next_due_ms());
}

TEST_F(HeldCompletionTest, IsForgottenOnceItsClientHasBeenAnsweredWithoutAConnection) {
  const Segment completion = draw_completion();
  defer_segment(completion);
  replay_set.insert(translate_segment(completion), kReleased);
  advance_time(10 * kRetryIntervalMs, std::nullopt);
  EXPECT_EQ(submission_count, 1);
}

TEST_F(HeldCompletionTest, FullTableStillHoldsForAUsedTuple) {
  Segment completion = draw_completion();
  for (uint32_t count = 0; count < HeldSegments::kCapacity; ++count, ++completion.flow.source.words[3])
    ASSERT_EQ(defer_segment(completion), Reason::kServerFull);
  defer_segment(completion, Reason::kTupleInUse);
  EXPECT_TRUE(is_held(completion));
  advance_time(4000);
  EXPECT_GE(submission_count, HeldSegments::kCapacity);
  EXPECT_EQ(defer_segment(completion = draw_completion()), Reason::kServerFull);
  EXPECT_FALSE(is_held(completion));
}

TEST_F(HeldCompletionTest, FullTableStillHoldsForAFirewallAndALateKey) {
  Segment completion = draw_completion();
  for (uint32_t count = 0; count < HeldSegments::kCapacity; ++count, ++completion.flow.source.words[3])
    ASSERT_EQ(defer_segment(completion), Reason::kServerFull);
  for (uint32_t count = 0; count <= HeldSegments::kCapacity / 4; ++count, ++completion.flow.source.words[3]) {
    defer_segment(completion, Reason::kFirewallDropped);
    ASSERT_EQ(is_held(completion), count < HeldSegments::kCapacity / 4);
  }
  Deferral deferral = make_deferral(completion, Reason::kUnknownSegment);
  deferral.retransmission.began_bare = true;
  EXPECT_EQ(handler->handle_segment(deferral, keys, now_ms), Reason::kAwaitingKey);
}

TEST_F(HeldCompletionTest, GetsAnotherAttemptAfterAnOutageBeyondTheDeadline) {
  defer_segment(draw_completion());
  now_ms += 2 * kMaxHoldMs;
  restart_process();
  advance_time(1);
  EXPECT_EQ(submission_count, 1);
  EXPECT_EQ(refusal_count, 1);
}

TEST_F(HeldCompletionTest, FirewallSeesAsManyAttemptsAsALinuxClientSendsSynsAndItsDropStaysSilent) {
  defer_segment(draw_completion(), Reason::kFirewallDropped);
  defer_segment(add_data(draw_completion()), Reason::kFirewallDropped);
  advance_time(6000, Reason::kFirewallDropped);
  EXPECT_EQ(submission_count, 5);
  advance_time(2 * kMaxHoldMs, Reason::kFirewallDropped);
  EXPECT_EQ(submission_count, 10);
  EXPECT_EQ(refusal_count, 0);
  EXPECT_FALSE(handler->get_next_due_ms());
}

TEST_F(HeldCompletionTest, FullTableRefusesNobodyAndReleasesTheClientsThatRetransmit) {
  Segment completion = draw_completion();
  const auto make_next_completion = [&] {
    ++completion.flow.source.words[3];
    return completion;
  };
  for (uint32_t count = 0; count < HeldSegments::kCapacity; ++count)
    ASSERT_EQ(defer_segment(make_next_completion(), Reason::kFirewallDropped), Reason::kFirewallDropped);
  ASSERT_EQ(defer_segment(add_data(make_next_completion())), Reason::kServerFull);
  for (uint32_t count = 1; count < HeldSegments::kCapacity / 2; ++count)
    ASSERT_EQ(defer_segment(make_next_completion()), Reason::kServerFull);
  EXPECT_EQ(defer_segment(make_next_completion()), Reason::kServerFull) << "its request may follow";
  EXPECT_FALSE(is_held(completion));
  EXPECT_EQ(defer_segment(add_data(make_next_completion())), Reason::kServerFull);
  advance_time(2000);
  EXPECT_EQ(defer_segment(make_next_completion()), Reason::kServerFull);
  EXPECT_TRUE(is_held(completion)) << "the entry with data was released";
  EXPECT_EQ(refusal_count, 0);
}

TEST_F(HeldCompletionTest, LaterSegmentIsRecognizedByItsPublicTuple) {
  const Segment completion = draw_completion();
  EXPECT_EQ(handler->search_segment(make_deferral(add_data(completion, 1000), Reason::kUnknownSegment), keys),
            Reason::kEarlySegment);
  defer_segment(add_data(completion));
  EXPECT_EQ(defer_segment(add_data(completion, 1000), Reason::kUnknownSegment), Reason::kEarlySegment);
}

TEST_F(HeldCompletionTest, LaterSegmentOfAnEndedConnectionIsADeadSession) {
  const Segment completion = draw_completion();
  replay_set.insert(translate_segment(completion));
  for (const int32_t offset : {-1, 1, 100, 2049}) {
    Deferral deferral = make_deferral(add_data(completion, offset), Reason::kUnknownSegment);
    deferral.retransmission.is_repeat = true;
    EXPECT_EQ(handler->search_segment(deferral, keys), Reason::kDeadSession) << offset;
  }
}

TEST_F(HeldCompletionTest, LateKeyIsRecognizedByThePublicTuple) {
  Deferral deferral = make_deferral(draw_completion(), Reason::kUnknownSegment);
  deferral.retransmission.began_bare = true;
  EXPECT_EQ(handler->handle_segment(deferral, keys, now_ms), Reason::kAwaitingKey);
  advance_time(kRetryIntervalMs, std::nullopt);
  EXPECT_EQ(submission_count, 1);
}

}  // namespace
}  // namespace syntick::test
