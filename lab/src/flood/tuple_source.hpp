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

  // True if every packet has a new tuple from source_prefixes, which reads no large table.
  bool is_random() const { return flood_.source == FloodSource::kRandom && flood_.tuple_count == 0; }
  uint32_t get_random_address_bits(Family family) const {
    return is_random() ? prefix_samplers_[static_cast<size_t>(family)].get_common_host_bits() : 0;
  }
  Family draw_family(Random& random) const { return population_.draw_family(random); }
  // Needs is_random(). Inlined for one family, it computes only the words that the caller uses.
  SYNTICK_INLINE Flow draw_random_flow(Family family, Random& random) const {
    return draw_flow_from(prefix_samplers_[static_cast<size_t>(family)].draw_address(random), family, random);
  }

  // Fills up to kForgeBatchSize `flows`, unless is_random(). Drawing them ahead of the packets lets the cache
  // misses of a large pool overlap.
  void draw_flows(Random random, std::span<Flow> flows) const;

 private:
  SYNTICK_INLINE Flow draw_flow_from(const Address& source, Family family, Random& random) const {
    const Endpoint& service = population_.draw_service(family, random);
    return make_flow(source, draw_port(random), service);
  }
  SYNTICK_INLINE uint16_t draw_port(Random& random) const {
    const uint32_t offset = random.draw_below(kClientPortCount);
    if (flood_.kind == FloodKind::kSynAck) return offset % 2 == 0 ? 80 : 443;  // of a reflector
    return static_cast<uint16_t>(kFirstClientPort + offset);
  }
  Flow draw_new_flow(Family family, Random& random) const;
  void draw_client_flows(Random random, std::span<Flow> flows) const;
  void collect_distinct_flows(Random& random);

  const Population& population_;
  const FloodPlan& flood_;
  uint64_t tuple_seed_;
  std::array<PrefixSampler, 2> prefix_samplers_;  // by Family
  HugePageVector<Flow> fixed_flows_;              // if not empty, the only tuples
};

}  // namespace syntick::lab
