// Asks Linux about the addresses of this network namespace.
#pragma once

#include "base/route.hpp"

namespace syntick::server {

// Those of the interfaces.
std::vector<Address> list_local_addresses();
// Also true for an address that only a local route covers.
bool is_local_address(const Address& address);

}  // namespace syntick::server
