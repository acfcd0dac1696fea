#include <gtest/gtest.h>

#include <algorithm>
#include <memory>
#include <span>

#include "lease/lease_access.hpp"
#include "support/keyrings.hpp"

namespace syntick::test {
namespace {

constexpr int64_t kLeaseMs = 60'000;
constexpr int64_t kRetentionMs = 60'000;
constexpr int kStaged = 1;
constexpr int kActivated = 2;
constexpr int kRetired = 3;

// A node whose boot clock is the true time.
struct LeasingNode {
  // With a new KeyringState, so that nothing depends on the memory of a process.
  void renew_lease(const Keyring& keyring, int64_t clock_error_ms) const {
    KeyringState state;
    state.accept_keyring(keyring, read_clock(now_ms, clock_error_ms));
    write_lease(state, read_clock(now_ms, clock_error_ms), *leases);
  }

  LiveKeys get_keys(int64_t delay_ms = 0) const { return read_leased_keys(*leases, now_ms + delay_ms); }
  SipKey get_issuing_key() const { return get_keys().keys[0].hash_key; }

  bool has_key(const SipKey& key, int64_t delay_ms = 0) const {
    const LiveKeys keys = get_keys(delay_ms);
    return std::ranges::count(std::span(keys.keys, keys.count), key, &SlotKey::hash_key) != 0;
  }

  std::unique_ptr<KeyLeases> leases = std::make_unique<KeyLeases>();
  int64_t now_ms = kSlotStartMs;
};

LiveKeys get_expected_keys(const Keyring& keyring, int64_t time_ms) {
  return make_state(keyring, time_ms).get_live_keys(read_clock(time_ms));
}

TEST(LeaseTest, HoldsExactlyTheLiveKeysWithoutAClockStep) {
  LeasingNode node;
  EXPECT_EQ(node.get_keys().count, 0U);
  for (int step_count = 0; step_count <= kActivated; ++step_count) {
    const Keyring keyring = make_keyring(step_count);
    for (int count = 0; count < 30; ++count, node.now_ms += 7001) {
      node.renew_lease(keyring, 0);
      for (const int64_t delay_ms : {0, 30'000, 59'999})
        ASSERT_EQ(node.get_keys(delay_ms), get_expected_keys(keyring, node.now_ms + delay_ms));
      ASSERT_EQ(node.get_keys(kLeaseMs).count, 0U);
    }
  }
}

TEST(LeaseTest, KeysThatIssuedBeforeAClockStepAreRetainedForAWindowOrHalfInARotation) {
  for (const int step_count : {0, kStaged}) {
    for (const int64_t clock_error_ms : {-70'000'000, -280'000, 280'000, 70'000'000}) {
      const Keyring keyring = make_keyring(step_count);
      LeasingNode node;
      node.now_ms -= 1000;
      node.renew_lease(keyring, clock_error_ms);
      const SipKey earlier_key = node.get_issuing_key();
      node.now_ms += 2000;  // into the next slot
      const SipKey later_key = node.get_issuing_key();
      ASSERT_NE(earlier_key, later_key);

      for (int64_t remaining_ms = step_count == 0 ? 2 * kRetentionMs : kRetentionMs; remaining_ms > 0;
           remaining_ms -= 20'000) {
        node.renew_lease(keyring, 0);
        EXPECT_EQ(node.get_keys().keys[0], get_expected_keys(keyring, node.now_ms).keys[0]);
        EXPECT_TRUE(node.has_key(get_expected_keys(keyring, node.now_ms - 55'000).keys[0].hash_key));
        EXPECT_TRUE(node.has_key(earlier_key, std::min(remaining_ms - 1001, kLeaseMs - 1)));
        EXPECT_FALSE(node.has_key(earlier_key, remaining_ms - 1000));
        EXPECT_TRUE(node.has_key(later_key, std::min(remaining_ms, kLeaseMs) - 1));
        if (remaining_ms < kLeaseMs) {
          EXPECT_EQ(node.get_keys(remaining_ms), get_expected_keys(keyring, node.now_ms + remaining_ms));
        }
        node.now_ms += 20'000;
      }
    }
  }
}

TEST(LeaseTest, RepeatedClockStepsRetainTheNewestKeysWithinTheForgeryBound) {
  LeasingNode node;
  std::vector<SipKey> issuing_keys;
  for (int64_t count = 0; count < 10; ++count, node.now_ms += 100) {
    node.renew_lease(make_keyring(), count * 1'000'000);
    issuing_keys.push_back(node.get_issuing_key());
    ASSERT_LE(node.get_keys().count, kMaxLiveKeys);
  }
  for (const SipKey& key : std::span(issuing_keys).last(4)) EXPECT_TRUE(node.has_key(key));
}

TEST(LeaseTest, RetainedKeyEndsAtTheExpiryOfItsBaseKey) {
  LeasingNode node;
  node.renew_lease(make_keyring(kStaged), -300'000);
  const SipKey key = node.get_issuing_key();
  const Keyring keyring = make_keyring(kRetired, node.now_ms - 110'000);
  const int64_t remaining_ms = keyring.keys[0].expiry_unix_time_ms.value_or(0) - node.now_ms;
  ASSERT_LT(remaining_ms, kRetentionMs);
  node.renew_lease(keyring, 0);
  EXPECT_TRUE(node.has_key(key, remaining_ms - 1));
  EXPECT_FALSE(node.has_key(key, remaining_ms));
}

TEST(LeaseTest, BriefClockStepInARotationKeepsEveryGenuineCookieValid) {
  for (const int step_count : {kStaged, kActivated, kRetired}) {
    for (int64_t offset_ms = 0; offset_ms < 70'000; offset_ms += 3000) {
      LeasingNode node;
      node.now_ms += offset_ms;
      // When the issuers changed keys, if they have.
      const int64_t activation_ms = node.now_ms - (step_count == kRetired ? 90'000 : 0);
      const Keyring keyring = make_keyring(step_count, activation_ms + 5000);
      node.renew_lease(keyring, -300'000);
      const SipKey stepped_key = node.get_issuing_key();
      node.now_ms += 500;
      node.renew_lease(keyring, 0);
      ASSERT_TRUE(node.has_key(stepped_key));
      for (int64_t time_ms = node.now_ms - 120'000; time_ms <= node.now_ms; time_ms += 1000) {
        const bool is_new_key = step_count != kStaged && time_ms >= activation_ms;
        ASSERT_TRUE(node.has_key(
            get_expected_keys(make_keyring(is_new_key ? kActivated : 0), time_ms).keys[0].hash_key))
            << "step " << step_count << ", offset " << offset_ms << ", age " << node.now_ms - time_ms;
      }
    }
  }
}

TEST(LeaseTest, LastsAMinuteOrTheValidityAndIssuesUntilItsLastSecond) {
  for (const uint32_t validity_s : {10, 60, 120, 3600}) {
    const int64_t duration_ms = validity_s == 10 ? 10'000 : kLeaseMs;
    const LeasingNode node;
    node.renew_lease(make_keyring(0, 0, {.validity_s = validity_s}), 0);
    EXPECT_NE(node.get_keys(duration_ms - 1).count, 0U);
    EXPECT_EQ(node.get_keys(duration_ms).count, 0U);
    EXPECT_EQ(node.leases->leases[1].issue_end_ms, node.now_ms + duration_ms - 1000);
  }
}

TEST(LeaseTest, EndsWithinTheValidityOfThePreviousKey) {
  Keyring keyring = make_keyring(kActivated);
  keyring.keys.front().parameters.validity_s = 10;
  const LeasingNode node;
  node.renew_lease(keyring, 0);
  EXPECT_EQ(node.get_keys(10'000).count, 0U);
}

TEST(LeaseTest, EmergencyRotationRetainsNothing) {
  LeasingNode node;
  node.renew_lease(make_keyring(), 300'000);
  const Keyring keyring{.fleet_id = "test-fleet", .generation = 2, .keys = {make_key(3)}};
  node.renew_lease(keyring, 0);
  EXPECT_EQ(node.get_keys(), get_expected_keys(keyring, node.now_ms));
}

}  // namespace
}  // namespace syntick::test
