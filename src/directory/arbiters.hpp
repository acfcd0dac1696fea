// Chooses the arbiter of each cookie.
#pragma once

#include <span>

#include "directory/abi.hpp"

namespace syntick::directory {

struct Member {
  Owner owner;
  ServerId server_id;

  bool operator==(const Member&) const = default;
};

// By rendezvous hashing: the result depends only on the set of ids, and a member that joins or leaves changes
// only its own slots. `members` is not empty.
void assign_arbiters(std::span<const Member> members, std::span<uint16_t> slots);

}  // namespace syntick::directory
