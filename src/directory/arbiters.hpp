// Chooses the arbiter of each cookie.
#pragma once

#include <compare>
#include <span>

#include "directory/abi.hpp"

namespace syntick::directory {

struct Member {
  Owner owner;
  ServerId server_id;

  auto operator<=>(const Member&) const = default;
};

// By rendezvous hashing: the result depends only on the set of ids, and a member that joins or leaves changes
// only its own slots. `members` is not empty. Both lists are ordered by owner. If `slots` were assigned from
// `old_members`, a change costs a few hashes for each slot, whatever the fleet's size.
void assign_arbiters(std::span<const Member> members, std::span<uint16_t> slots,
                     std::span<const Member> old_members = {});

}  // namespace syntick::directory
