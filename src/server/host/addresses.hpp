// Asks Linux about the addresses of this network namespace.
#pragma once

#include "base/route.hpp"

namespace syntick::server {

struct LocalAddress {
  Address address;
  uint32_t interface_index;
};

// Neither function waits for the kernel's RTNL lock.
std::vector<LocalAddress> list_local_addresses();
// Also true for an address that only a local route covers.
bool is_local_address(const Address& address);

}  // namespace syntick::server
