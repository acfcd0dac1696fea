#include "clients/bot_addresses.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "base/errors.hpp"
#include "responder/classify.hpp"

namespace syntick::lab {
namespace {

using AddressWords = std::array<uint64_t, 2>;

// A prefix counts as used up if this many draws find no free address.
constexpr uint32_t kMaxAddressDrawCount = 1 << 12;

}  // namespace

BotAddresses::BotAddresses(const Population& population, uint32_t flood_index) : population_(population) {
  const Plan& plan = population.get_plan();
  const std::vector<Prefix>& prefixes = plan.floods[flood_index].source_prefixes;
  const auto mark_used = [&](const Address& address) {
    if (std::ranges::any_of(prefixes, [&](const Prefix& prefix) { return prefix.contains(address); }))
      used_addresses_.insert(std::bit_cast<AddressWords>(address));
  };
  for (uint32_t index = 0; index < population.get_address_count(); ++index)
    mark_used(population.get_address(index));
  for (const Endpoint& service : plan.service_endpoints) mark_used(service.address);

  Random random = make_random(plan, RandomStream::kFloodTuples, flood_index);
  for (const Family family : {Family::kIpv4, Family::kIpv6}) {
    const auto is_of_family = [&](const Prefix& prefix) { return get_family(prefix.address) == family; };
    if (!population.has_family(family) || std::ranges::none_of(prefixes, is_of_family)) continue;
    if (const PrefixSampler sampler(prefixes, family); draw_unused_address(sampler, random))
      samplers_[static_cast<size_t>(family)] = sampler;
  }
  if (!samplers_[0] && !samplers_[1]) {
    throw InputError(fmt::format(
        "flood[{}].source_prefixes has no address outside the clients' pool, in a family that they use",
        flood_index));
  }
}

Address BotAddresses::draw_address(Random& random) const {
  const auto index = static_cast<size_t>(population_.draw_family(random));
  const std::optional<PrefixSampler>& sampler = samplers_[samplers_[index] ? index : 1 - index];
  std::optional<Address> address;
  while (sampler && !address) address = draw_unused_address(*sampler, random);
  return address.value_or(Address{});
}

std::optional<Address> BotAddresses::draw_unused_address(const PrefixSampler& sampler, Random& random) const {
  for (uint32_t count = 0; count < kMaxAddressDrawCount; ++count) {
    const Address address = sampler.draw_address(random);
    if (is_unicast_source(address) && !used_addresses_.contains(std::bit_cast<AddressWords>(address)))
      return address;
  }
  return std::nullopt;
}

}  // namespace syntick::lab
