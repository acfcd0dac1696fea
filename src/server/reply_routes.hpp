// Tells the BPF program by which interface a reply leaves. Linux routes the reply, but only once it has an
// interface.
#pragma once

#include <array>
#include <map>

#include "base/netlink.hpp"
#include "server/bpf/abi.hpp"

namespace syntick::server {

class ReplyRoutes {
 public:
  using Key = std::array<uint32_t, sizeof(RouteKey) / sizeof(uint32_t)>;  // sorts by prefix length

  explicit ReplyRoutes(int route_map);

  // Readable when a route or a rule has changed.
  int get_descriptor() const { return notifications_.get_descriptor(); }
  void update_routes(const ServiceSet& services, const std::function<void()>& report_progress);

 private:
  int route_map_;
  NetlinkSocket notifications_;
  std::vector<Address> sources_;
  std::map<Key, uint32_t> routes_;  // to an interface index, or 0
};

}  // namespace syntick::server
