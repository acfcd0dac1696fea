#pragma once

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

  Address draw_address(Random& random) const {
    const Range& range = ranges_[ranges_.size() == 1 ? 0 : range_sampler_.draw_index(random)];
    Address address = range.network;
    const uint64_t bits = random.draw_bits();
    address.words[3] |= static_cast<uint32_t>(bits) & range.host_mask.words[3];
    if (range.host_mask.words[2] == 0) return address;
    // A lab prefix fixes the first word.
    address.words[2] |= static_cast<uint32_t>(bits >> 32) & range.host_mask.words[2];
    address.words[1] |= static_cast<uint32_t>(random.draw_bits()) & range.host_mask.words[1];
    return address;
  }

 private:
  struct Range {
    Address network;
    Address host_mask;
  };

  std::vector<Range> ranges_;
  WeightedSampler range_sampler_;
  double address_count_ = 0;
};

}  // namespace syntick::lab
