#pragma once

#include <array>
#include <span>
#include <vector>

#include "model/population.hpp"

namespace syntick::lab {

// Draws the tuples of one flood entry. Immutable, so workers share it.
class TupleSource {
 public:
  // `population` must outlive the source.
  TupleSource(const Population& population, uint32_t flood_index);

  // Drawing a batch ahead of its packets lets the cache misses of a large pool overlap.
  void draw_flows(Random& random, std::span<Flow> flows) const;

 private:
  Flow draw_new_flow(Random& random) const;
  void collect_distinct_flows(Random& random);

  const Population& population_;
  const FloodPlan& flood_;
  uint64_t tuple_seed_;
  std::array<PrefixSampler, 2> prefix_samplers_;  // by Family
  std::vector<Flow> fixed_flows_;                 // if not empty, the only tuples
};

}  // namespace syntick::lab
