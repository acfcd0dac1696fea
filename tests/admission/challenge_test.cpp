// A Challenge against modelled senders, timed by the submissions of HeldCompletions.
#include "admission/challenge.hpp"

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <random>

#include "admission/held_completions.hpp"
#include "base/mapped_memory.hpp"

namespace syntick::test {
namespace {

constexpr uint32_t kCookie = 0x4000'0000;
constexpr OldConnection kOldConnection{500, 1000, 200'000};

struct Path {
  bool has_sack = true;
  int64_t rtt_ms = 30;
  double loss = 0;             // of a challenge or its answer
  double duplication = 0;      // likewise
  uint32_t sack_shift = 0;     // by a middlebox that translates sequence numbers, but no SACK blocks
  uint32_t window = 1U << 16;  // a NAT drops older bytes
  int64_t outage_end_ms = 0;
};

class ChallengeTest : public testing::Test {
 protected:
  void start_challenge(uint32_t cookie = kCookie) {
    completion.acknowledgement = cookie + 1;
    ++completion.flow.source_port;
    challenge = {};
    answers.clear();
    has_replaced = false;
    start_ms = now_ms;
    challenge.start(completion, 1, now_ms);
    submit_completion(false);
  }

  void submit_completion(bool is_client_data) {
    const ChallengeAction action = challenge.handle_completion(is_client_data, old, now_ms, random());
    Deferral deferral{completion, {}, {}, Reason::kTupleInUse, {}, now_ms, 0};
    deferral.set_challenge_count(action == ChallengeAction::kSend ? challenge.get_plain_count() : 0);
    held.hold_challenged_completion(deferral, now_ms);
    apply_action(action);
  }

  void apply_action(ChallengeAction action) {
    has_replaced |= action == ChallengeAction::kReplace;
    if (action == ChallengeAction::kReset) reset_times_ms.push_back(now_ms - start_ms);
    if (action != ChallengeAction::kSend) return;
    for (uint32_t index = 0; index <= challenge.get_plain_count(); ++index) {
      Segment segment;
      challenge.make_segment(index == 0, segment);
      sent_sequences.push_back(segment.sequence);
      if (now_ms - start_ms >= path.outage_end_ms && !std::bernoulli_distribution(path.loss)(random) &&
          completion.acknowledgement - segment.sequence <= path.window) {
        for (int count = std::bernoulli_distribution(path.duplication)(random); count >= 0; --count)
          answers.emplace(now_ms + path.rtt_ms, path.has_sack ? segment.sequence + path.sack_shift : 0);
      }
    }
  }

  void send_answer(uint32_t sack_start) {
    if (challenge.is_answered_by(completion))
      apply_action(challenge.handle_answer(sack_start, old, now_ms, random()));
  }

  // Returns the time from the start to the replacement, or INT64_MAX after `duration_ms`.
  int64_t run_challenge(int64_t duration_ms, const std::function<void()>& on_tick = [] {}) {
    for (const int64_t end_ms = now_ms + duration_ms; now_ms < end_ms && !has_replaced;) {
      ++now_ms;
      while (!answers.empty() && answers.begin()->first <= now_ms)
        send_answer(answers.extract(answers.begin()).mapped());
      on_tick();
      while (const auto due = held.pop_due_segment({}, now_ms)) {
        if (due->segment.flow == completion.flow) submit_completion(false);
      }
    }
    if (has_replaced) held.cancel_hold(completion.flow);
    return has_replaced ? now_ms - start_ms : INT64_MAX;
  }

  // Of 200 clients.
  int64_t find_slowest_replacement_ms() {
    int64_t max_ms = 0;
    for (int count = 0; count < 200; ++count) {
      start_challenge();
      max_ms = std::max(max_ms, run_challenge(Challenge::kTimeoutMs));
    }
    return max_ms;
  }

  std::mt19937_64 random{1};
  ReplayBucket replay_bucket{};
  std::shared_ptr<HeldSegments[]> storage = map_zeroed_array<HeldSegments>(2);
  HeldCompletions held{{&replay_bucket, 1, {1, 2}}, storage[0], storage[1], {3, 4}};
  Segment completion{.sequence = 7, .flags = kAck};
  OldConnection old = kOldConnection;
  Challenge challenge;
  Path path;
  std::multimap<int64_t, uint32_t> answers;  // their SACK blocks, by the time of arrival
  std::vector<uint32_t> sent_sequences;
  std::vector<int64_t> reset_times_ms;
  int64_t now_ms = 100'000;
  int64_t start_ms = 0;
  bool has_replaced = false;
};

TEST_F(ChallengeTest, ClientWithDsackNeedsTwoRoundTrips) {
  for (const int64_t rtt_ms : {1, 30, 300, 950, 3000}) {
    path.rtt_ms = rtt_ms;
    EXPECT_EQ(find_slowest_replacement_ms(), 2 * rtt_ms);
  }
}

TEST_F(ChallengeTest, ClientWithoutDsackGetsIn) {
  path.has_sack = false;
  for (const auto& [rtt_ms, max_ms] :
       {std::pair{1, 1400}, {30, 1400}, {100, 2900}, {300, 9000}, {950, 40'000}}) {
    path.rtt_ms = rtt_ms;
    EXPECT_LE(find_slowest_replacement_ms(), max_ms) << rtt_ms;
  }
}

TEST_F(ChallengeTest, ClientGetsInDespiteTwentyPercentLoss) {
  path.loss = 0.2;
  EXPECT_LE(find_slowest_replacement_ms(), 3000);
  path.has_sack = false;
  EXPECT_LE(find_slowest_replacement_ms(), 30'000);
}

TEST_F(ChallengeTest, ClientWithoutDsackGetsInDespiteDuplicates) {
  for (const double loss : {0.0, 0.1}) {
    path = {.has_sack = false, .loss = loss, .duplication = 0.15};
    EXPECT_LE(find_slowest_replacement_ms(), 15'000) << loss;
  }
}

TEST_F(ChallengeTest, ClientGetsInIfAMiddleboxSpoilsItsEchoes) {
  path.sack_shift = 0x1234'5678;
  EXPECT_LE(find_slowest_replacement_ms(), 1400);
  path = {.window = 100};
  EXPECT_LE(find_slowest_replacement_ms(), 3000);
}

TEST_F(ChallengeTest, ClientGetsInAfterAnOutageOfThreeMinutes) {
  for (const bool has_sack : {true, false}) {
    path = {.has_sack = has_sack, .outage_end_ms = 180'000};
    start_challenge();
    EXPECT_LE(run_challenge(200'000), has_sack ? 184'100 : 195'000);
  }
}

TEST_F(ChallengeTest, SilenceReplacesNothingAndDrawsOneReset) {
  path.loss = 1;
  start_challenge();
  EXPECT_EQ(run_challenge(240'000), INT64_MAX);
  EXPECT_FALSE(held.get_next_due_ms());
  ASSERT_EQ(reset_times_ms.size(), 1U);
  EXPECT_GE(reset_times_ms[0], 60'000);
  EXPECT_LE(reset_times_ms[0], 64'000);
}

TEST_F(ChallengeTest, ClientThatOnlyRetransmitsIsResetAtItsSixthTransmission) {
  path.loss = 1;
  start_challenge();
  submit_completion(true);
  for (const int64_t timeout_ms : {200, 400, 800, 1600, 3200}) {
    EXPECT_EQ(run_challenge(timeout_ms), INT64_MAX);
    submit_completion(true);
  }
  EXPECT_EQ(reset_times_ms, std::vector<int64_t>{6200});
}

TEST_F(ChallengeTest, BlindSenderReplacesNothing) {
  const auto guess_nonce = [&] {
    return kCookie - 2 - static_cast<uint32_t>(random() % Challenge::kMaxNonceOffset);
  };
  path.loss = 1;
  for (const int64_t interval_ms : {1, 20, 60, 100, 300}) {
    for (uint32_t burst_size = 1; burst_size <= Challenge::kMaxPlainCount + 1; ++burst_size) {
      start_challenge();
      const auto send_burst = [&] {
        for (uint32_t count = 0; now_ms % interval_ms == 0 && count < burst_size; ++count)
          send_answer(guess_nonce());
      };
      ASSERT_EQ(run_challenge(100'000, send_burst), INT64_MAX) << interval_ms << " " << burst_size;
    }
  }
}

TEST_F(ChallengeTest, NonceAllowsOneGuess) {
  path.loss = 1;
  start_challenge();
  for (int round = 0; round < 100; ++round) {
    for (uint32_t offset = 0; offset <= Challenge::kMaxNonceOffset + 3; ++offset)
      send_answer(kCookie + 1 - offset);
    ASSERT_EQ(run_challenge(100), INT64_MAX);
  }
}

TEST_F(ChallengeTest, RepeatedEchoCountsOnce) {
  path.loss = 1;
  start_challenge();
  const uint32_t nonce = sent_sequences.back();
  for (int count = 0; count < 10; ++count) send_answer(nonce);
  EXPECT_FALSE(has_replaced);
  send_answer(sent_sequences.back());
  EXPECT_TRUE(has_replaced);
}

TEST_F(ChallengeTest, DifferentCookiesDoNotAddUpAndGetNoEarlierGuess) {
  path.loss = 1;
  start_challenge();
  for (int count = 0; count < 10; ++count) {
    send_answer(sent_sequences.back());
    completion.acknowledgement += 1 << 20;
    challenge.start(completion, 1, now_ms);
    ASSERT_EQ(challenge.handle_completion(false, old, now_ms, random()), ChallengeAction::kWait);
    now_ms += 300;
    submit_completion(false);
  }
  EXPECT_FALSE(has_replaced);
}

TEST_F(ChallengeTest, ProofSparesALaterConnection) {
  start_challenge();
  run_challenge(path.rtt_ms);
  ++old.receive_next;
  EXPECT_EQ(run_challenge(path.rtt_ms), INT64_MAX) << "the last echo was on its way";
  EXPECT_LT(run_challenge(1000), 1000);
  ++old.receive_next;
  EXPECT_EQ(challenge.handle_completion(false, old, now_ms, random()), ChallengeAction::kSend);
}

TEST_F(ChallengeTest, OldConnectionGetsNoByteAndNoResetThatItWouldAccept) {
  path = {.loss = 1};
  for (const uint32_t cookie : {999U, 100'000U, 199'999U}) {
    start_challenge(cookie);
    run_challenge(100'000);
  }
  EXPECT_TRUE(reset_times_ms.empty());
  start_challenge(210'000);
  run_challenge(10'000);
  for (const uint32_t sequence : sent_sequences) ASSERT_TRUE(is_before(sequence, old.first_live_sequence));
  path = {.window = 1 << 20};
  start_challenge(100'000);
  EXPECT_EQ(run_challenge(1000), 2 * path.rtt_ms);
}

TEST(SackTest, FirstBlockIsFoundWithinTheOptions) {
  const auto find_start = [](std::vector<uint8_t> options) {
    return find_sack_start(options.data(), options.size());
  };
  EXPECT_EQ(find_start({1, 1, 5, 10, 0, 0, 1, 2, 0, 0, 1, 3}), 0x102U);
  EXPECT_EQ(find_start({1, 1, 8, 10, 5, 5, 5, 5, 5, 5, 5, 5, 1, 1, 5, 10, 0, 0, 0, 9, 0, 0, 0, 10}), 9U);
  EXPECT_EQ(find_start({1, 1, 1, 5, 10, 0, 0, 1, 2, 0, 0, 1}), 0U);
  EXPECT_EQ(find_start({0, 1, 5, 10, 0, 0, 1, 2, 0, 0, 1, 3}), 0U);
  EXPECT_EQ(find_start({9, 0, 9, 0, 9, 0, 9, 0, 9, 0, 9, 0}), 0U);
}

}  // namespace
}  // namespace syntick::test
