#pragma once

#include <array>
#include <span>
#include <vector>

#include "flood/family_partition.hpp"
#include "model/population.hpp"

namespace syntick::lab {

// Draws the tuples of one flood entry. Immutable, so workers share it.
class TupleSource {
 public:
  // `population` must outlive the source.
  TupleSource(const Population& population, uint32_t flood_index);

  // Fills up to kForgeBatchSize `flows`. Drawing them ahead of the packets lets the cache misses of a large
  // pool overlap.
  void draw_flows(Random random, std::span<Flow> flows) const;

 private:
  void draw_new_flow(Family family, Random& random, Flow& flow) const;
  void collect_distinct_flows(Random& random);

  const Population& population_;
  const FloodPlan& flood_;
  uint64_t tuple_seed_;
  std::array<PrefixSampler, 2> prefix_samplers_;  // by Family
  HugePageVector<Flow> fixed_flows_;              // if not empty, the only tuples
};

}  // namespace syntick::lab
