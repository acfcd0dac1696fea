// Keeps the router's ARP and NDP entries valid while a full receive ring drops most replies
// (journal/overloaded-filter-liveness.md).
#pragma once

#include <cstdint>
#include <vector>

#include "base/interface.hpp"

namespace syntick {

class NeighbourProbing {
 public:
  // Sets `mcast_resolicit` of `links` for IPv4 and IPv6, unless they are those of the last call. Throws
  // std::system_error.
  void extend_for_links(const std::vector<Interface>& links);

 private:
  std::vector<uint32_t> link_indexes_;
};

}  // namespace syntick
