// The routes of replies, which the server's process gives its BPF programs. Freestanding.
#pragma once

#include "packet/address.hpp"

namespace syntick::server {

// The key of the longest-prefix map from a client's address to the interface by which replies leave.
struct RouteKey {
  uint32_t prefix_length;  // includes all of `is_ipv4`
  uint32_t is_ipv4;
  Address address;
};
inline constexpr uint32_t kMaxRouteCount = 1 << 16;

}  // namespace syntick::server
