#pragma once

#include <array>
#include <span>

#include "model/prefix_sampler.hpp"

namespace syntick::lab {

inline constexpr size_t kForgeBatchSize = 64;

// The indexes of a batch, by family. One loop per family replaces a mispredicted branch per packet, and the
// packets keep their random order.
class FamilyPartition {
 public:
  // `get_family(index)` is called once for each index below `count`, which is at most kForgeBatchSize.
  template <class GetFamily>
  FamilyPartition(size_t count, GetFamily get_family) {
    size_t ipv6_count = 0;
    for (size_t index = 0; index < count; ++index) {
      indexes_[0][index - ipv6_count] = indexes_[1][ipv6_count] = static_cast<uint16_t>(index);
      ipv6_count += static_cast<size_t>(get_family(index));
    }
    counts_ = {count - ipv6_count, ipv6_count};
  }

  std::span<const uint16_t> get_indexes(Family family) const {
    return std::span(indexes_[static_cast<size_t>(family)]).first(counts_[static_cast<size_t>(family)]);
  }

 private:
  std::array<std::array<uint16_t, kForgeBatchSize>, 2> indexes_;
  std::array<size_t, 2> counts_{};
};

}  // namespace syntick::lab
