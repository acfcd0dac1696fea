// Asks Linux about the routes and addresses of this network namespace. Nothing here sends a packet.
#pragma once

#include <optional>
#include <vector>

#include "packet/address.hpp"

namespace syntick::server {

struct Route {
  uint8_t type;  // an RTN_ constant
  uint32_t interface_index;
};

uint8_t get_family(const Address& address);

// The route that the host's rules select for a packet that it sends. RTN_UNREACHABLE if there is none.
Route look_up_route(const Address& destination, const std::optional<Address>& source = {});

// Those of the interfaces.
std::vector<Address> list_local_addresses();
// Also true for an address that only a local route covers.
bool is_local_address(const Address& address);

}  // namespace syntick::server
