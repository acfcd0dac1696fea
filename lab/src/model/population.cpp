#include "model/population.hpp"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "base/errors.hpp"
#include "responder/classify.hpp"

namespace syntick::lab {
namespace {

// The addresses that pass may_contain_address() are twice the pool plus a margin, and at least a share that
// keeps drawing the pool fast.
constexpr double kSpareAddressCount = 256;
constexpr double kMinEligibleShare = 1.0 / 64;
constexpr uint32_t kMaxConsecutiveRejections = 1 << 20;

}  // namespace

Population::Population(const Plan& plan)
    : plan_(plan),
      hash_seed_(make_random(plan, RandomStream::kAddressHash).draw_bits()),
      stack_sampler_(plan.clients.stack_mix) {
  std::vector<double> mss_weights;
  for (const MssWeight& entry : plan.clients.mss_mix) mss_weights.push_back(entry.weight);
  mss_sampler_ = WeightedSampler(mss_weights);

  std::vector<std::tuple<Family, PrefixSampler, uint32_t>> parts;
  for (const Family family : {Family::kIpv4, Family::kIpv6}) {
    const double share =
        family == Family::kIpv6 ? plan.clients.ipv6_fraction : 1 - plan.clients.ipv6_fraction;
    if (share == 0) continue;
    // Prefixes that hold fewer addresses than source_count contribute all that they have.
    const PrefixSampler prefixes(plan.clients.source_prefixes, family);
    const double count =
        std::clamp(std::round(plan.clients.source_count * share), 1.0, prefixes.get_address_count());
    parts.emplace_back(family, prefixes, static_cast<uint32_t>(count));
    const double eligible_share =
        std::clamp((2 * count + kSpareAddressCount) / prefixes.get_address_count(), kMinEligibleShare, 1.0);
    hash_limit_ = std::max(hash_limit_, static_cast<uint64_t>(eligible_share * 0x1p32));
  }
  for (const auto& [family, prefixes, count] : parts) add_family(family, prefixes, count);
}

void Population::add_family(Family family, const PrefixSampler& prefixes, uint32_t target_count) {
  FamilyPool& pool = pools_[static_cast<size_t>(family)];
  using AddressKey = std::array<uint64_t, 2>;
  absl::flat_hash_set<AddressKey> used_addresses;
  for (const Endpoint& service : plan_.service_endpoints) {
    if (get_family(service.address) == family) pool.services.push_back(service);
    used_addresses.insert(std::bit_cast<AddressKey>(service.address));
  }
  if (pool.services.empty()) {
    throw InputError(fmt::format("service_endpoints has no {} endpoint; add one or change ipv6_fraction",
                                 get_family_name(family)));
  }

  Random random = make_random(plan_, RandomStream::kAddressPool, static_cast<uint64_t>(family));
  used_addresses.reserve(target_count);
  pool.first_index = get_address_count();
  for (uint32_t rejections = 0;
       pool.address_count < target_count && rejections < kMaxConsecutiveRejections;) {
    const Address address = prefixes.draw_address(random);
    if (!may_contain_address(address.words[3]) || !is_unicast_source(address) ||
        !used_addresses.insert(std::bit_cast<AddressKey>(address)).second) {
      ++rejections;
      continue;
    }
    rejections = 0;
    addresses_.push_back(address);
    ++pool.address_count;
  }
  pool.sampler = WeightedSampler(make_zipf_weights(pool.address_count, plan_.clients.source_zipf));
}

double Population::get_rtt_ms(double quantile) const {
  const std::vector<RttQuantile>& points = plan_.clients.rtt_ms;
  const auto upper = std::ranges::upper_bound(points, quantile, {}, &RttQuantile::quantile);
  if (upper == points.begin()) return points.front().rtt_ms;
  if (upper == points.end()) return points.back().rtt_ms;
  const auto lower = upper - 1;
  return std::lerp(lower->rtt_ms, upper->rtt_ms,
                   (quantile - lower->quantile) / (upper->quantile - lower->quantile));
}

SynFields Population::draw_syn_fields(const Flow& flow, Random& random) const {
  return {.flow = flow,
          .sequence = static_cast<uint32_t>(random.draw_bits()),
          .timestamp = static_cast<uint32_t>(random.draw_bits()),
          .mss = plan_.clients.mss_mix[mss_sampler_.draw_index(random)].mss,
          .stack = static_cast<Stack>(stack_sampler_.draw_index(random)),
          .hop_count = draw_hop_count(random)};
}

HugePageVector<SessionTuple> Population::make_session_tuples() const {
  // After this many draws of exhausted addresses, the busiest address with a free port is taken.
  constexpr uint32_t kMaxDrawCount = 64;
  std::vector<uint16_t> used_port_counts(addresses_.size());
  std::array<uint32_t, 2> exhausted_counts{};
  HugePageVector<SessionTuple> tuples;
  tuples.reserve(plan_.sessions.count);
  Random random = make_random(plan_, RandomStream::kSessions);
  while (tuples.size() < plan_.sessions.count) {
    const Family family = draw_family(random);
    uint32_t index = draw_address_index(family, random);
    for (uint32_t draw_count = 1; used_port_counts[index] == kClientPortCount; ++draw_count) {
      if (draw_count < kMaxDrawCount) {
        index = draw_address_index(family, random);
        continue;
      }
      uint32_t& rank = exhausted_counts[static_cast<size_t>(family)];
      if (used_port_counts[get_pool(family).first_index + rank] == kClientPortCount) ++rank;
      if (rank == get_pool(family).address_count) {
        throw InputError(fmt::format("{} {} addresses have too few ports for {} sessions; raise source_count",
                                     rank, get_family_name(family), plan_.sessions.count));
      }
      index = get_pool(family).first_index + rank;
    }
    const uint32_t port = kFirstClientPort + used_port_counts[index]++;
    tuples.push_back({make_flow(addresses_[index], port, draw_service(family, random)), index});
  }
  return tuples;
}

}  // namespace syntick::lab
