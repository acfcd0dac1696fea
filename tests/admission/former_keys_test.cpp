#include "admission/former_keys.hpp"

#include <gtest/gtest.h>

#include <memory>

#include "support/keyrings.hpp"
#include "support/random_syns.hpp"

namespace syntick::test {
namespace {

// Each call uses a new FormerKeys, as a restarted process does.
class FormerKeysTest : public testing::Test {
 protected:
  static LiveKeys get_live_keys(int64_t slot_index) {
    const int64_t time_ms = kSlotStartMs + slot_index * FleetParameters().get_slot_length_ms();
    return make_state(make_keyring(), time_ms).get_live_keys(read_clock(time_ms));
  }

  Segment draw_completion(int64_t slot_index) {
    return complete_handshake(get_live_keys(slot_index).keys[0], generator.draw_syn(true));
  }

  void pass_slots(int64_t count) {
    for (int64_t index = 0; index <= count; ++index)
      FormerKeys(*storage).update_keys(get_live_keys(index), 0);
  }

  bool has_expired_key(const Segment& completion) {
    return FormerKeys(*storage).find_expired_key(completion) != nullptr;
  }

  SynGenerator generator{1};
  std::unique_ptr<KeyHistories> storage = std::make_unique<KeyHistories>();
};

TEST_F(FormerKeysTest, ExpiredKeyIsKeptFor200Seconds) {
  pass_slots(3);
  FormerKeys(*storage).update_keys(get_live_keys(3), 200'000);
  EXPECT_TRUE(has_expired_key(draw_completion(0)));
  FormerKeys(*storage).update_keys(get_live_keys(3), 200'001);
  EXPECT_FALSE(has_expired_key(draw_completion(0)));
}

TEST_F(FormerKeysTest, KeyThatReturnsAfterTheEndOfALeaseIsNotRevoked) {
  pass_slots(0);
  FormerKeys(*storage).update_keys({}, 0);
  pass_slots(3);
  EXPECT_TRUE(has_expired_key(draw_completion(0)));
}

TEST_F(FormerKeysTest, FullHistoryDropsItsOldestKey) {
  pass_slots(KeyHistory::kCapacity + 3);
  EXPECT_FALSE(has_expired_key(draw_completion(0)));
  EXPECT_TRUE(has_expired_key(draw_completion(1)));
  EXPECT_TRUE(has_expired_key(draw_completion(KeyHistory::kCapacity)));
}

}  // namespace
}  // namespace syntick::test
