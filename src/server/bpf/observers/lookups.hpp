// Reads the context of an sk_lookup program.
#pragma once

#include "bpf/helpers.hpp"
#include "packet/address.hpp"

namespace syntick::server {

SYNTICK_INLINE Flow get_lookup_flow(const volatile bpf_sk_lookup* lookup) {
  constexpr uint32_t kIpv4Family = 2;
  Flow flow{{}, {}, __builtin_bswap16(lookup->remote_port), static_cast<uint16_t>(lookup->local_port)};
  // The verifier needs each load at a constant offset, so no load depends on the family.
  const uint32_t source = lookup->remote_ip4;
  const uint32_t destination = lookup->local_ip4;
  SYNTICK_UNROLL
  for (int index = 0; index < 4; ++index) {
    flow.source.words[index] = lookup->remote_ip6[index];
    flow.destination.words[index] = lookup->local_ip6[index];
  }
  if (lookup->family == kIpv4Family) {
    flow.source = {{0, 0, Address::kIpv4Marker, source}};
    flow.destination = {{0, 0, Address::kIpv4Marker, destination}};
  }
  return flow;
}

}  // namespace syntick::server
