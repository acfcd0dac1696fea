#include "directory/arbiters.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace syntick::directory {
namespace {

// `ids` is one server's list, whose order gives the Owners.
std::vector<ServerId> list_arbiter_ids(const std::vector<ServerId>& ids) {
  std::vector<Member> members;
  for (const ServerId id : ids) members.push_back({static_cast<Owner>(kSelf + members.size()), id});
  uint16_t slots[kArbiterSlotCount];
  assign_arbiters(members, slots);
  std::vector<ServerId> arbiter_ids;
  for (const Owner owner : slots) arbiter_ids.push_back(ids.at(owner - kSelf));
  return arbiter_ids;
}

TEST(Arbiters, ServersAgreeWhateverTheirOrder) {
  EXPECT_EQ(list_arbiter_ids({7, 900, 31}), list_arbiter_ids({31, 7, 900}));
}

TEST(Arbiters, ANewServerTakesItsShareAndMovesNoOtherSlot) {
  const std::vector<ServerId> before = list_arbiter_ids({7, 900, 31});
  const std::vector<ServerId> after = list_arbiter_ids({7, 900, 31, 5});
  EXPECT_NEAR(std::ranges::count(after, 5), kArbiterSlotCount / 4.0, kArbiterSlotCount / 16.0);
  for (size_t index = 0; index < after.size(); ++index)
    EXPECT_TRUE(after[index] == before[index] || after[index] == 5) << index;
}

TEST(Arbiters, AnUpdateGivesTheSameSlotsAsANewAssignment) {
  const std::vector<Member> steps[] = {{{1, 7}, {2, 900}, {3, 31}},
                                       {{1, 7}, {2, 900}, {3, 31}, {4, 5}},
                                       {{1, 7}, {3, 31}, {4, 5}},
                                       {{1, 8}, {2, 6}, {3, 32}, {4, 5}}};
  std::vector<uint16_t> slots(kArbiterSlotCount), expected_slots(kArbiterSlotCount);
  std::vector<Member> old_members;
  for (const std::vector<Member>& members : steps) {
    assign_arbiters(members, slots, old_members);
    assign_arbiters(members, expected_slots);
    EXPECT_EQ(slots, expected_slots);
    old_members = members;
  }
}

}  // namespace
}  // namespace syntick::directory
