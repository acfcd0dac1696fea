#include "directory/arbiters.hpp"

namespace syntick::directory {

void assign_arbiters(std::span<const Member> members, std::span<uint16_t> slots) {
  for (uint64_t index = 0; index < slots.size(); ++index) {
    uint64_t max_weight = 0;
    Owner arbiter = kNoOwner;
    for (const Member& member : members) {
      SipHasher<uint64_t> hasher(SipKey{});
      hasher.add_word(index << 32 | member.server_id);
      const uint64_t weight = hasher.finish_hash(8);
      if (weight < max_weight) continue;
      max_weight = weight;
      arbiter = member.owner;
    }
    slots[index] = arbiter;
  }
}

}  // namespace syntick::directory
