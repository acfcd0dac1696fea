// Finds what, besides its destination, may decide how Linux sends a service's SYN-ACK.
#pragma once

#include <span>

#include "base/endpoint.hpp"
#include "packet/service_set.hpp"
#include "server/host/addresses.hpp"

namespace syntick::server {

struct RoutingRules {
  std::vector<Prefix> destinations;
  // One for each class of SYN-ACK that the rules tell apart, without a destination.
  std::vector<RouteQuery> queries;
  bool are_queries_complete = false;  // false if there are too many, or if a rule has an unknown selector
  bool has_output_interface_rule = false;  // matches only sockets with SO_BINDTODEVICE
};

// `services` is not empty, and of one address family.
RoutingRules read_routing_rules(std::span<const Service> services);

// Absent if the kernel has no IPsec.
std::optional<NetlinkSocket> subscribe_to_ipsec_policies();

enum class IpsecPolicyKind : uint8_t { kAny, kInbound };

// The clients whose packets to or from one of `services` an IPsec policy of `kind` may transform or block.
std::vector<Prefix> list_ipsec_clients(std::span<const Service> services,
                                       IpsecPolicyKind kind = IpsecPolicyKind::kAny);

}  // namespace syntick::server
