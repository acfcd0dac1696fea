// Tells the BPF program by which interface a reply leaves. Linux routes the reply, but only once it has an
// interface.
#pragma once

#include <array>
#include <map>

#include "base/netlink.hpp"
#include "server/bpf/abi.hpp"

namespace syntick::kernel {

class ReplyRoutes {
 public:
  explicit ReplyRoutes(int route_map);

  // Readable when a route or a rule has changed.
  int get_descriptor() const { return notifications_.get_descriptor(); }
  void update_routes(const ServiceSet& services);

 private:
  using Key = std::array<uint32_t, sizeof(RouteKey) / sizeof(uint32_t)>;  // sorts by prefix length
  struct Route {
    uint32_t interface_index;  // 0 if the destination is unreachable
    uint32_t metric;
  };

  static void read_routes(const Address& source, std::map<Key, Route>& routes);

  int route_map_;
  NetlinkSocket notifications_;
  std::vector<Address> sources_;
  std::map<Key, Route> routes_;
};

}  // namespace syntick::kernel
