// The addresses of a plan's bots: uniform over an entry's source_prefixes, outside the clients' pool.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <optional>

#include "model/population.hpp"

namespace syntick::lab {

class BotAddresses {
 public:
  // Throws InputError if the pool and the services leave no address of the entry's prefixes.
  BotAddresses(const Population& population, uint32_t flood_index);

  // Takes the family from ipv6_fraction, unless only one has addresses.
  Address draw_address(Random& random) const;

 private:
  std::optional<Address> draw_unused_address(const PrefixSampler& sampler, Random& random) const;

  const Population& population_;
  absl::flat_hash_set<std::array<uint64_t, 2>> used_addresses_;
  std::array<std::optional<PrefixSampler>, 2> samplers_;  // by Family
};

}  // namespace syntick::lab
