// Tells the BPF programs where a reply to each client goes. A client has no route, so that Linux answers its
// SYNs, unless every SYN-ACK that Linux might send to it takes the same path.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>

#include "base/file_descriptor.hpp"
#include "base/netlink.hpp"
#include "bpf/object.hpp"
#include "packet/service_set.hpp"
#include "server/abi/routes.hpp"

namespace syntick::server {

class ReplyRoutes {
 public:
  using Key = std::array<uint32_t, sizeof(RouteKey) / sizeof(uint32_t)>;  // sorts by prefix length
  using Value = std::array<uint32_t, sizeof(NextHop) / sizeof(uint32_t)>;
  using Routes = std::map<Key, NextHop>;

  // Of several paths, replies prefer one by the service interface `interface_index`.
  ReplyRoutes(const BpfObject& object, uint32_t interface_index);

  // Readable when a route, a rule or an IPsec policy has changed.
  int get_descriptor() const { return epoll_.get(); }
  // Returns false if neither those nor the services have changed.
  bool update_routes(const ServiceSet& service_set);
  // Those by which Linux may send a reply to a client.
  const std::set<uint32_t>& get_interface_indexes() const { return interface_indexes_; }

 private:
  uint16_t store_next_hop(const Value& next_hop);
  void store_routes(const Routes& routes);

  uint32_t interface_index_;
  int route_map_;
  std::shared_ptr<RouteTable> table_;
  FileDescriptor epoll_;
  NetlinkSocket route_notifications_;
  std::optional<NetlinkSocket> ipsec_notifications_;  // absent if the kernel has no IPsec
  std::vector<Service> services_;
  std::set<uint32_t> interface_indexes_;
  std::map<Key, uint16_t> routes_;
  std::map<Value, uint16_t> next_hop_indexes_;
  uint16_t last_next_hop_index_ = 0;
};

}  // namespace syntick::server
