#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "keyring/reader.hpp"
#include "packet/parse.hpp"
#include "responder/responder.hpp"
#include "support/keyrings.hpp"
#include "support/random_syns.hpp"

namespace syntick::test {
namespace {

constexpr int64_t kExpiryMs = kSlotStartMs + 120'000;  // of make_keyring(3)

// The completion of a SYN-ACK from the packet path that filters and servers share.
Segment issue_cookie(KeyringState& issuer, int64_t unix_time_ms, bool is_ipv4 = true) {
  static SynGenerator generator(1);
  static const Responder responder(kServices);
  static BatchResult result;
  uint8_t bytes[kPacketReadSize] = {};
  const PacketView syn{bytes, write_segment(generator.draw_syn(is_ipv4), nullptr, bytes)};
  responder.process_batch({&syn, 1}, issuer.get_live_keys(read_clock(unix_time_ms)), 1, result);
  Segment syn_ack;
  EXPECT_EQ(result.outcomes[0], Outcome::kSynAnswered);
  parse_segment(result.get_reply(0), syn_ack);
  return make_completion(syn_ack);
}

bool is_valid(const LiveKeys& keys, const Segment& completion) {
  Handshake handshake;
  return validate_completion(keys, completion, handshake);
}

bool is_valid(KeyringState& validator, int64_t unix_time_ms, const Segment& completion) {
  return is_valid(validator.get_live_keys(read_clock(unix_time_ms)), completion);
}

Segment issue_old_cookie(int64_t unix_time_ms) {
  KeyringState issuer = make_state(make_keyring());
  return issue_cookie(issuer, unix_time_ms);
}

std::vector<int64_t> get_slots(const LiveKeys& keys) {
  std::vector<int64_t> slots;
  for (const SlotKey& key : std::span(keys.keys, keys.count))
    slots.push_back(key.slot - kSlotStartMs / 70'000);
  return slots;
}

TEST(LiveKeys, CookieValidatesAtEveryPhaseAgeAndSkew) {
  std::vector<int64_t> phases_ms = {-1, 1};
  for (int64_t phase_ms = 0; phase_ms < 70'000; phase_ms += 1000) phases_ms.push_back(phase_ms);
  KeyringState issuer = make_state(make_keyring());
  KeyringState validator = make_state(make_keyring());
  for (const int64_t phase_ms : phases_ms) {
    const int64_t issue_ms = kSlotStartMs + phase_ms;
    const Segment completions[] = {issue_cookie(issuer, issue_ms, true),
                                   issue_cookie(issuer, issue_ms, false)};
    for (const int64_t skew_ms : {-10'000, -5000, -1, 0, 1, 5000, 10'000}) {
      for (int64_t age_ms = 0; age_ms <= 120'000; age_ms += 1000) {
        for (const Segment& completion : completions) {
          ASSERT_TRUE(is_valid(validator, issue_ms + skew_ms + age_ms, completion))
              << "phase " << phase_ms << ", skew " << skew_ms << ", age " << age_ms;
        }
      }
    }
    EXPECT_FALSE(is_valid(validator, issue_ms + 200'000, completions[0])) << "phase " << phase_ms;
  }
}

TEST(LiveKeys, NodesOneRotationStepApartAcceptEachOthersCookies) {
  for (int issuer_step = 0; issuer_step <= 4; ++issuer_step) {
    for (int validator_step = std::max(issuer_step - 1, 0); validator_step <= std::min(issuer_step + 1, 4);
         ++validator_step) {
      KeyringState issuer = make_state(make_keyring(issuer_step));
      KeyringState validator = make_state(make_keyring(validator_step));
      EXPECT_TRUE(is_valid(validator, kSlotStartMs + 119'999, issue_cookie(issuer, kSlotStartMs - 1)))
          << "issuer step " << issuer_step << ", validator step " << validator_step;
    }
  }
}

TEST(LiveKeys, EverySettingCoversItsWindowWithThreeSlots) {
  for (uint32_t validity_s = 1; validity_s <= kMaxValiditySeconds; ++validity_s) {
    for (uint32_t skew_s = 1; skew_s <= kMaxClockSkewSeconds; ++skew_s) {
      const FleetParameters parameters{.validity_s = validity_s, .max_clock_skew_s = skew_s};
      const int64_t margin_ms = 2 * parameters.get_max_clock_skew_ms();
      const int64_t boundary_ms = 1000 * parameters.get_slot_length_ms() - margin_ms;
      for (const int64_t now_ms : {boundary_ms - 1, boundary_ms}) {
        const int64_t first_slot = get_first_live_slot(parameters, now_ms);
        ASSERT_EQ(get_slot(parameters, now_ms - parameters.get_validity_ms() - margin_ms), first_slot);
        ASSERT_EQ(get_slot(parameters, now_ms + margin_ms), first_slot + kMaxLiveSlots - 1);
      }
    }
  }
}

TEST(LiveKeys, AreOrderedLikeliestFirst) {
  KeyringState state = make_state(make_keyring());
  EXPECT_EQ(get_slots(state.get_live_keys(read_clock(kSlotStartMs + 59'999))),
            (std::vector<int64_t>{0, -1, -2}));
  EXPECT_EQ(get_slots(state.get_live_keys(read_clock(kSlotStartMs + 60'000))),
            (std::vector<int64_t>{0, 1, -1}));
  state.accept_keyring(make_keyring(2), read_clock(kSlotStartMs));
  const LiveKeys& keys = state.get_live_keys(read_clock(kSlotStartMs));
  EXPECT_EQ(get_slots(keys), (std::vector<int64_t>{0, 0, -1, -1, -2, -2}));
  EXPECT_EQ(keys.keys[0].base_key_index, 1);
}

TEST(LiveKeys, EachKeyKeepsItsOwnParameters) {
  const FleetParameters changed{.server = {1400, 8192, 9}, .validity_s = 7, .max_clock_skew_s = 2};
  const Keyring activated =
      apply_next_step(apply_next_step(make_keyring(), {.new_key = make_key(2, changed)}), {});
  KeyringState state = make_state(activated);
  const LiveKeys& keys = state.get_live_keys(read_clock(kSlotStartMs + 120'000));
  EXPECT_EQ(keys.keys[0].server, changed.server);
  Handshake handshake;
  ASSERT_TRUE(validate_completion(keys, issue_old_cookie(kSlotStartMs), handshake));
  EXPECT_EQ(handshake.server, FleetParameters().server);
}

TEST(KeyringState, HasNoKeysBeforeTheFirstRead) {
  KeyringState state;
  state.record_read_error("source is down");
  EXPECT_EQ(state.get_live_keys(read_clock(kSlotStartMs)).count, 0U);
  EXPECT_FALSE(state.get_report(read_clock(kSlotStartMs)).is_loaded());
}

TEST(KeyringState, ExpiryIsExactAndSurvivesAClockStepBack) {
  KeyringState state = make_state(make_keyring(3));
  const Segment completion = issue_old_cookie(kExpiryMs - 1);
  EXPECT_TRUE(is_valid(state, kExpiryMs - 1, completion));
  EXPECT_FALSE(is_valid(state, kExpiryMs, completion));
  EXPECT_FALSE(is_valid(state, kExpiryMs - 1, completion));

  Keyring extended = make_keyring(3, kSlotStartMs + 3'600'000);
  ++extended.generation;
  EXPECT_TRUE(state.accept_keyring(extended, read_clock(kExpiryMs - 1)));
  EXPECT_FALSE(is_valid(state, kExpiryMs - 1, completion));
}

TEST(KeyringState, ExpiryDuringAPauseSurvivesAClockStepBack) {
  const Segment completion = issue_old_cookie(kExpiryMs - 5000);
  KeyringState state = make_state(make_keyring(3), kExpiryMs - 2000);
  EXPECT_TRUE(is_valid(state.get_live_keys(read_clock(kExpiryMs - 1000, -4000)), completion));
  EXPECT_TRUE(is_valid(state.get_live_keys(read_clock(kExpiryMs + 3000, -4000)), completion));
  EXPECT_FALSE(is_valid(state.get_live_keys(read_clock(kExpiryMs + 5000, -8000)), completion));
}

TEST(KeyringState, ClockThatRunsPastTheExpiryAfterAStepEndsTheKey) {
  KeyringState state = make_state(make_keyring(3));
  const Segment completion = issue_old_cookie(kSlotStartMs);
  EXPECT_TRUE(is_valid(state.get_live_keys(read_clock(kSlotStartMs, 118'000)), completion));
  EXPECT_FALSE(is_valid(state.get_live_keys(read_clock(kSlotStartMs + 4000, 118'000)), completion));
  EXPECT_FALSE(is_valid(state, kSlotStartMs + 4000, completion));
}

TEST(KeyringState, ReadIsOverdueOnlyAfterAPause) {
  KeyringState state = make_state(make_keyring(), kSlotStartMs);
  EXPECT_FALSE(state.is_read_overdue(read_clock(kSlotStartMs + 7000)));
  EXPECT_TRUE(state.is_read_overdue(read_clock(kSlotStartMs + 60'000)));
  state.record_read_error("source is down");
  EXPECT_FALSE(state.is_read_overdue(read_clock(kSlotStartMs + 60'000)));
}

TEST(KeyringState, ActivatesWhenTheNamedSlotEndsOrElseThePresentOne) {
  const Keyring activated = apply_next_step(make_keyring(1), {.latest_clock_ms = kSlotStartMs - 1000});
  for (const auto& [delivery_ms, activation_ms] :
       {std::pair(-1000, 70'000), {1000, 70'000}, {71'000, 140'000}}) {
    KeyringState state = make_state(make_keyring(1), kSlotStartMs - 1000);
    ASSERT_TRUE(state.accept_keyring(activated, read_clock(kSlotStartMs + delivery_ms)));
    EXPECT_EQ(state.get_live_keys(read_clock(kSlotStartMs + activation_ms - 1)).keys[0].base_key_index, 0);
    EXPECT_EQ(state.get_live_keys(read_clock(kSlotStartMs + activation_ms)).keys[0].base_key_index, 1);
  }
}

TEST(KeyringState, RecordPermitsUndoingOnePlannedStepButExtendsNoKey) {
  const ClockReading now = read_clock(kSlotStartMs);
  const auto restart_node = [&](const Keyring& keyring) {
    KeyringState state;
    state.restore_record(make_state(keyring).get_report(now), "record");
    return state;
  };
  for (int step_count = 1; step_count <= 4; ++step_count) {
    const Keyring earlier = make_keyring(step_count - 1);
    KeyringState state = restart_node(make_keyring(step_count));
    ASSERT_TRUE(state.accept_keyring(earlier, now));
    EXPECT_EQ(is_valid(state, kSlotStartMs, issue_old_cookie(kSlotStartMs)), step_count < 3);
    EXPECT_FALSE(restart_node(make_keyring(step_count + 1)).accept_keyring(earlier, now));
    EXPECT_FALSE(restart_node(replace_all_keys(earlier, make_key(3))).accept_keyring(earlier, now));
  }
}

TEST(KeyringState, ReportsClockStepsAndRecovers) {
  constexpr int64_t kYearMs = int64_t{365} * 86'400'000;
  KeyringState state = make_state(make_keyring());
  const Segment completion = issue_old_cookie(kSlotStartMs);
  for (const int64_t step_ms : {int64_t{1000}, int64_t{-1000}, 30 * kYearMs, -30 * kYearMs}) {
    EXPECT_EQ(is_valid(state.get_live_keys(read_clock(kSlotStartMs, step_ms)), completion),
              std::abs(step_ms) == 1000);
    EXPECT_TRUE(is_valid(state, kSlotStartMs, completion));
  }
  EXPECT_EQ(state.get_report(read_clock(kSlotStartMs + 5000)).clock_step_count, 8U);
}

TEST(KeyringState, KeepsItsKeyringWhenTheSourceIsRefused) {
  Keyring other_fleet = replace_all_keys(make_keyring(4), make_key(3));
  other_fleet.fleet_id = "other-fleet";
  Keyring conflicting = make_keyring(4);
  conflicting.keys = {make_key(3)};
  const Keyring reactivating = replace_all_keys(make_keyring(4), make_key(1));

  KeyringState state = make_state(make_keyring());
  ASSERT_TRUE(state.accept_keyring(make_keyring(4), read_clock(kSlotStartMs)));
  for (const Keyring& refused : {other_fleet, make_keyring(3), conflicting, reactivating}) {
    EXPECT_FALSE(state.accept_keyring(refused, read_clock(kSlotStartMs + 3000)));
    EXPECT_EQ(state.get_keyring(), make_keyring(4));
  }
  const KeyringReport report = state.get_report(read_clock(kSlotStartMs + 4000));
  EXPECT_EQ(report.read_error_count, 4U);
  EXPECT_EQ(report.last_read_age_ms, 4000);
}

TEST(KeyReader, FollowsTheClockWithoutANewSchedule) {
  KeyringState state = make_state(make_keyring(1));
  SharedSchedule shared;
  KeyReader reader(shared);
  EXPECT_EQ(reader.get_live_keys(kSlotStartMs).count, 0U);
  shared.store_schedule(state.get_schedule());
  for (int64_t now_ms = kSlotStartMs - 140'000; now_ms <= kSlotStartMs + 140'000; now_ms += 500) {
    for (const int64_t time_ms : {now_ms - 1, now_ms}) {
      ASSERT_EQ(
          get_slots(reader.get_live_keys(time_ms)),
          get_slots(select_live_keys(make_state(make_keyring(1), time_ms).get_schedule(), time_ms).keys));
    }
  }
  EXPECT_EQ(reader.get_live_keys(kSlotStartMs + 3'600'000).count, 0U);
  EXPECT_EQ(reader.get_live_keys(kSlotStartMs).count, kMaxLiveKeys);
}

TEST(KeyReader, OneWorkerLatchesAnExpiryForAll) {
  SharedSchedule shared;
  shared.store_schedule(make_state(make_keyring(3), kExpiryMs - 1).get_schedule());
  KeyReader first(shared);
  KeyReader second(shared);
  const Segment completion = issue_old_cookie(kExpiryMs - 1);
  EXPECT_TRUE(is_valid(first.get_live_keys(kExpiryMs - 1), completion));
  EXPECT_TRUE(is_valid(second.get_live_keys(kExpiryMs - 1), completion));
  EXPECT_FALSE(is_valid(first.get_live_keys(kExpiryMs), completion));
  EXPECT_FALSE(is_valid(first.get_live_keys(kExpiryMs - 1), completion));
  EXPECT_FALSE(is_valid(second.get_live_keys(kExpiryMs - 1), completion));
  EXPECT_EQ(second.get_live_keys(kExpiryMs - 1).count, kMaxLiveSlots);
}

TEST(SharedSchedule, ReaderNeverSeesAMixOfTwoSchedules) {
  SharedSchedule shared;
  const std::jthread writer([&](const std::stop_token& stop_token) {
    KeySchedule schedule{};
    for (uint64_t version = 1; !stop_token.stop_requested(); ++version) {
      schedule.windows[0].hash_keys[0].low = schedule.windows[1].hash_keys[6].high = version;
      shared.store_schedule(schedule);
      if (version % 16 == 0) std::this_thread::yield();
    }
  });
  KeySchedule schedule;
  for (uint64_t version = 0; version < 20'000;) {
    version = shared.load_schedule(schedule);
    ASSERT_EQ(schedule.windows[0].hash_keys[0].low, version);
    ASSERT_EQ(schedule.windows[1].hash_keys[6].high, version);
  }
}

const LiveKeys& find_leased_keys(const std::vector<KeySelection>& lease, int64_t unix_time_ms) {
  return std::ranges::upper_bound(lease, unix_time_ms, {}, &KeySelection::end_unix_time_ms)->keys;
}

TEST(FutureKeysTest, AcceptTheLastCookieOfANodeThatActivatesAtTheEndOfItsSlot) {
  for (int64_t time_ms = kSlotStartMs; time_ms < kSlotStartMs + 70'000; time_ms += 1000) {
    KeyringState server = make_state(make_keyring(1), time_ms);
    ASSERT_TRUE(server.accept_keyring(make_keyring(2), read_clock(time_ms)));
    const std::vector<KeySelection> lease = server.list_future_keys(time_ms, 960'000);
    // The issuer reads the step 1 s later, and its clock is 5 s ahead or behind.
    for (const int64_t offset_ms : {-5000, 5000}) {
      const int64_t issue_ms = (get_slot({}, time_ms + 1000 + offset_ms) + 1) * 70'000 - 1;
      ASSERT_TRUE(
          is_valid(find_leased_keys(lease, issue_ms - offset_ms + 120'000), issue_old_cookie(issue_ms)));
    }
  }
}

TEST(FutureKeysTest, EqualThoseOfARunningNode) {
  constexpr int64_t kStartMs = kSlotStartMs + 1234;
  constexpr int64_t kDurationMs = 960'000;
  for (const FleetParameters& parameters : {FleetParameters{}, {.validity_s = 3, .max_clock_skew_s = 1}}) {
    for (const int step_count : {0, 1, 2, 3}) {
      KeyringState state = make_state(make_keyring(step_count, kSlotStartMs, parameters), kStartMs);
      const std::vector<KeySelection> lease = state.list_future_keys(kStartMs, kDurationMs);
      ASSERT_EQ(lease.back().end_unix_time_ms, kStartMs + kDurationMs);
      for (int64_t time_ms = kStartMs; time_ms < kStartMs + kDurationMs; time_ms += 233) {
        ASSERT_EQ(find_leased_keys(lease, time_ms), state.get_live_keys(read_clock(time_ms))) << time_ms;
      }
    }
  }
}

}  // namespace
}  // namespace syntick::test
