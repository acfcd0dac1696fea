// Reads the TCP services of this network namespace's IPVS director.
#pragma once

#include <set>
#include <vector>

#include "packet/address.hpp"

namespace syntick::server {

struct VirtualServices {
  std::vector<Endpoint> endpoints;  // port 0 stands for all ports
  std::set<uint32_t> marks;         // of the services that a firewall mark selects
};

VirtualServices read_virtual_services();

}  // namespace syntick::server
