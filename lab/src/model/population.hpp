// The distributions of a plan's clients. Every process derives the same population from the same plan.
#pragma once

#include <array>
#include <vector>

#include "model/plan.hpp"
#include "model/prefix_sampler.hpp"

namespace syntick::lab {

inline constexpr uint32_t kFirstClientPort = 1024;
inline constexpr uint32_t kClientPortCount = 65536 - kFirstClientPort;

// The independent random streams of a plan's seed.
enum class RandomStream : uint8_t {
  kAddressPool,
  kAddressHash,
  kSessions,
  kConnections,
  kRequests,
  kClientHost,
  kFlood,
  kFloodTuples
};

inline Random make_random(const Plan& plan, RandomStream stream, uint64_t index = 0) {
  return Random(derive_seed(derive_seed(plan.seed, static_cast<uint64_t>(stream)), index));
}

inline Flow make_flow(const Address& source, uint32_t source_port, const Endpoint& service) {
  return {source, service.address, static_cast<uint16_t>(source_port), service.port};
}

struct SessionTuple {
  Flow flow;
  uint32_t address_index;
};

class Population {
 public:
  // Throws InputError if a family with a share of the traffic has no source prefix or no service endpoint.
  explicit Population(const Plan& plan);

  const Plan& get_plan() const { return plan_; }
  bool has_family(Family family) const { return !get_pool(family).services.empty(); }
  uint32_t get_address_count() const { return static_cast<uint32_t>(addresses_.size()); }
  const Address& get_address(uint32_t index) const { return addresses_[index]; }
  double get_rtt_ms(double quantile) const;

  // True for every address of the pool, and for few others unless the pool fills its prefixes. The pool is
  // drawn from the addresses whose seeded hash is small, so that this test reads no memory.
  bool may_contain_address(uint32_t last_address_word) const {
    return mix_bits(last_address_word ^ hash_seed_) >> 32 < hash_limit_;
  }

  Family draw_family(Random& random) const {
    return random.draw_bernoulli(plan_.clients.ipv6_fraction) ? Family::kIpv6 : Family::kIpv4;
  }
  uint32_t draw_address_index(Family family, Random& random) const {
    return get_pool(family).first_index + get_pool(family).sampler.draw_index(random);
  }
  void prefetch_address_index(Family family, Random& random) const {
    get_pool(family).sampler.prefetch_index(random);
  }
  const Endpoint& draw_service(Family family, Random& random) const {
    const std::vector<Endpoint>& services = get_pool(family).services;
    return services[services.size() == 1 ? 0 : random.draw_below(static_cast<uint32_t>(services.size()))];
  }
  SynFields draw_syn_fields(const Flow& flow, Random& random) const;

  // The tuples of all sessions, by session index. Each address uses its ports in ascending order.
  // Throws InputError if the pool has too few ports.
  HugePageVector<SessionTuple> make_session_tuples() const;

 private:
  // The pool is split by family, each part with its own Zipf ranks, so that ipv6_fraction holds exactly.
  struct FamilyPool {
    uint32_t first_index = 0;
    uint32_t address_count = 0;
    WeightedSampler sampler;
    std::vector<Endpoint> services;
  };

  const FamilyPool& get_pool(Family family) const { return pools_[static_cast<size_t>(family)]; }
  void add_family(Family family, const PrefixSampler& prefixes, uint32_t target_count);

  Plan plan_;
  uint64_t hash_seed_;
  uint64_t hash_limit_ = 0;
  HugePageVector<Address> addresses_;
  std::array<FamilyPool, 2> pools_;
  WeightedSampler stack_sampler_;
  WeightedSampler mss_sampler_;
};

}  // namespace syntick::lab
