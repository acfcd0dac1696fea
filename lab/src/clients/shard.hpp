#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "model/address_shard.hpp"
#include "model/population.hpp"

namespace syntick::lab {

// The part of the address pool that one worker owns.
class Shard {
 public:
  Shard(const Population& population, uint32_t shard_index, uint32_t shard_count)
      : index_(shard_index),
        count_(shard_count),
        bit_count_(
            std::bit_ceil(std::clamp(population.get_address_count() / shard_count, 4096U, 1U << 20) * 16)),
        bitmap_(bit_count_ / 64) {
    for (uint32_t index = 0; index < population.get_address_count(); ++index) {
      if (!owns_address(population.get_address(index))) continue;
      const uint32_t bit = select_bit(population.get_address(index).words[3]);
      bitmap_[bit / 64] |= uint64_t{1} << bit % 64;
    }
  }

  uint32_t get_index() const { return index_; }
  // For an address of the pool.
  bool owns_address(const Address& address) const { return get_address_shard(address, count_) == index_; }

  // False for at least 15 in 16 addresses outside the shard, and for none inside. The bitmap fits the L2
  // cache, unlike the connection table.
  bool may_own_address(uint32_t last_address_word) const {
    const uint32_t bit = select_bit(last_address_word);
    return (bitmap_[bit / 64] >> bit % 64 & 1) != 0;
  }

 private:
  uint32_t select_bit(uint32_t word) const {
    return static_cast<uint32_t>(mix_bits(word)) & (bit_count_ - 1);
  }

  uint32_t index_;
  uint32_t count_;
  uint32_t bit_count_;
  std::vector<uint64_t> bitmap_;
};

}  // namespace syntick::lab
