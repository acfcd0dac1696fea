#include "model/prefix_sampler.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/errors.hpp"

namespace syntick::lab {

PrefixSampler::PrefixSampler(std::span<const Prefix> prefixes, Family family) {
  std::vector<double> sizes;
  for (const Prefix& prefix : prefixes) {
    if (get_family(prefix.address) != family) continue;
    Address network{};
    Address host_mask{};
    for (int index = 0; index < 4; ++index) {
      const int network_bit_count = std::clamp(static_cast<int>(prefix.length) - 32 * index, 0, 32);
      host_mask.words[index] = __builtin_bswap32(static_cast<uint32_t>(0xffffffffULL >> network_bit_count));
      network.words[index] = prefix.address.words[index] & ~host_mask.words[index];
    }
    ranges_.push_back({std::bit_cast<Halves>(network), std::bit_cast<Halves>(host_mask)});
    common_host_bits_ &= host_mask.words[3];
    sizes.push_back(std::ldexp(1, 128 - static_cast<int>(prefix.length)));
    address_count_ += sizes.back();
  }
  if (ranges_.empty()) {
    throw InputError(fmt::format("source_prefixes has no {} prefix; add one or change ipv6_fraction",
                                 get_family_name(family)));
  }
  range_sampler_ = WeightedSampler(sizes);
}

}  // namespace syntick::lab
