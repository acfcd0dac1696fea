#pragma once

#include "model/address_shard.hpp"

namespace syntick::lab {

// The part of the address pool that one worker owns.
struct Shard {
  uint32_t index = 0;
  uint32_t count = 1;

  bool owns_address(const Address& address) const {
    return get_address_shard(address.words[3], count) == index;
  }
};

}  // namespace syntick::lab
