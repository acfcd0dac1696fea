#include "flood/tuple_source.hpp"

#include <absl/container/flat_hash_set.h>

#include "router/ecmp.hpp"

namespace syntick::lab {
namespace {

// A larger tuple_count is not stored: tuple i is drawn again from seed i, so a few tuples may coincide.
constexpr uint64_t kMaxStoredTupleCount = 1 << 22;

}  // namespace

TupleSource::TupleSource(const Population& population, uint32_t flood_index)
    : population_(population), flood_(population.get_plan().floods[flood_index]) {
  Random random = make_random(population.get_plan(), RandomStream::kFloodTuples, flood_index);
  tuple_seed_ = random.draw_bits();
  for (const Family family : {Family::kIpv4, Family::kIpv6}) {
    if (population.has_family(family) && flood_.source == FloodSource::kRandom) {
      prefix_samplers_[static_cast<size_t>(family)] = PrefixSampler(flood_.source_prefixes, family);
    }
  }
  if (flood_.source == FloodSource::kSessionTuples) {
    for (const SessionTuple& session : population.make_session_tuples()) fixed_flows_.push_back(session.flow);
    if (flood_.tuple_count != 0) fixed_flows_.resize(std::min(flood_.tuple_count, fixed_flows_.size()));
    if (flood_.kind == FloodKind::kSynAck) {
      for (Flow& flow : fixed_flows_) flow.source_port = draw_port(random);
    }
  } else if (flood_.tuple_count <= kMaxStoredTupleCount) {
    collect_distinct_flows(random);
  }
}

SYNTICK_INLINE Flow TupleSource::draw_new_flow(Family family, Random& random) const {
  if (flood_.source == FloodSource::kRandom) return draw_random_flow(family, random);
  return draw_flow_from(population_.get_address(population_.draw_address_index(family, random)), family,
                        random);
}

void TupleSource::draw_flows(Random random, std::span<Flow> flows) const {
  if (!fixed_flows_.empty()) {
    const Random first_random = random;
    const auto draw_flow = [&] {
      return &fixed_flows_[random.draw_below(static_cast<uint32_t>(fixed_flows_.size()))];
    };
    for (size_t count = 0; count < flows.size(); ++count) {
      const Flow* flow = draw_flow();
      __builtin_prefetch(flow);
      __builtin_prefetch(&flow->destination_port);
    }
    random = first_random;
    for (Flow& flow : flows) flow = *draw_flow();
  } else if (flood_.tuple_count != 0) {
    for (Flow& flow : flows) {
      Random tuple_random(derive_seed(tuple_seed_, random.draw_bits() % flood_.tuple_count));
      flow = draw_new_flow(draw_family(tuple_random), tuple_random);
    }
  } else {
    draw_client_flows(random, flows);
  }
}

// Three passes overlap the cache misses: in the sampler, and then in the pool.
void TupleSource::draw_client_flows(Random random, std::span<Flow> flows) const {
  const FamilyPartition partition(flows.size(), [&](size_t) { return draw_family(random); });
  const auto visit_flows = [&](auto visit) {
    for (const Family family : {Family::kIpv4, Family::kIpv6}) {
      for (const size_t index : partition.get_indexes(family)) visit(index, family);
    }
  };
  Random ahead = random;
  visit_flows([&](size_t, Family family) { population_.prefetch_address_index(family, ahead); });
  std::array<const Address*, kForgeBatchSize> addresses{};
  visit_flows([&](size_t index, Family family) {
    addresses[index] = &population_.get_address(population_.draw_address_index(family, random));
    __builtin_prefetch(addresses[index]);
  });
  visit_flows(
      [&](size_t index, Family family) { flows[index] = draw_flow_from(*addresses[index], family, random); });
}

void TupleSource::collect_distinct_flows(Random& random) {
  // Bounded, because the source may have fewer tuples than tuple_count.
  uint64_t remaining_draw_count = 32 * flood_.tuple_count;
  absl::flat_hash_set<uint64_t> hashes;
  while (fixed_flows_.size() < flood_.tuple_count && remaining_draw_count-- != 0) {
    const Flow flow = draw_new_flow(draw_family(random), random);
    if (hashes.insert(hash_tuple(flow)).second) fixed_flows_.push_back(flow);
  }
}

}  // namespace syntick::lab
