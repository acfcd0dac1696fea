// Keeps the MAC addresses of the reply routes' gateways in step with Linux's neighbour tables.
#pragma once

#include "base/netlink.hpp"
#include "server/abi/routes.hpp"

namespace syntick::server {

class NeighbourMonitor {
 public:
  explicit NeighbourMonitor(std::shared_ptr<RouteTable> table);

  // Readable when a neighbour has changed.
  int get_descriptor() const { return notifications_.get_descriptor(); }
  // The table expires unless this is called every second.
  void update_gateways();

 private:
  std::shared_ptr<RouteTable> table_;
  NetlinkSocket notifications_;
  NetlinkSocket socket_;
  uint64_t version_ = 0;
};

}  // namespace syntick::server
