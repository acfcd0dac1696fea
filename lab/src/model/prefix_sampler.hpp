#pragma once

#include <array>
#include <bit>
#include <span>
#include <vector>

#include "base/endpoint.hpp"
#include "model/weighted_sampler.hpp"

namespace syntick::lab {

enum class Family : uint8_t { kIpv4, kIpv6 };

inline Family get_family(const Address& address) { return address.is_ipv4() ? Family::kIpv4 : Family::kIpv6; }
inline const char* get_family_name(Family family) { return family == Family::kIpv4 ? "IPv4" : "IPv6"; }

// Draws addresses uniformly from those of `prefixes` that belong to one family.
class PrefixSampler {
 public:
  PrefixSampler() = default;
  // Throws InputError if no prefix belongs to `family`.
  PrefixSampler(std::span<const Prefix> prefixes, Family family);

  double get_address_count() const { return address_count_; }

  // The bits of an address's last word that no prefix fixes.
  uint32_t get_common_host_bits() const { return common_host_bits_; }

  Address draw_address(Random& random) const {
    const Range& range = ranges_[ranges_.size() == 1 ? 0 : range_sampler_.draw_index(random)];
    return std::bit_cast<Address>(Halves{range.network[0] | (random.draw_bits() & range.host_mask[0]),
                                         range.network[1] | (random.draw_bits() & range.host_mask[1])});
  }

 private:
  using Halves = std::array<uint64_t, 2>;

  struct Range {
    Halves network;
    Halves host_mask;
  };

  std::vector<Range> ranges_;
  WeightedSampler range_sampler_;
  double address_count_ = 0;
  uint32_t common_host_bits_ = UINT32_MAX;
};

}  // namespace syntick::lab
