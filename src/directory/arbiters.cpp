#include "directory/arbiters.hpp"

#include <algorithm>
#include <iterator>
#include <vector>

namespace syntick::directory {

void assign_arbiters(std::span<const Member> members, std::span<uint16_t> slots,
                     std::span<const Member> old_members) {
  std::vector<Member> kept, candidates;
  std::ranges::set_intersection(members, old_members, std::back_inserter(kept));
  std::ranges::set_difference(members, old_members, std::back_inserter(candidates));
  candidates.emplace_back();  // for each slot's old arbiter
  for (uint64_t index = 0; index < slots.size(); ++index) {
    const auto compute_weight = [&](const Member& member) {
      SipHasher<uint64_t> hasher(SipKey{});
      hasher.add_word(index << 32 | member.server_id);
      return hasher.finish_hash(8);
    };
    const auto old = std::ranges::lower_bound(kept, Owner{slots[index]}, {}, &Member::owner);
    const bool is_kept = old != kept.end() && old->owner == slots[index];
    if (is_kept) candidates.back() = *old;
    slots[index] = std::ranges::max(is_kept ? candidates : members, {}, compute_weight).owner;
  }
}

}  // namespace syntick::directory
