// Finds the devices that take the interface's packets after the steering program.
#pragma once

#include <optional>

#include "base/link.hpp"
#include "base/netlink.hpp"
#include "server/host/addresses.hpp"

namespace syntick::server {

// Both throw std::system_error.
// The bridge, bond or VRF of which `interface` is a member.
std::optional<Link> find_master(const Interface& interface);
// The ifb device to which a tc ingress filter sends packets, as traffic shapers do.
std::optional<Link> find_shaping_device(const Interface& interface);

// Knows the addresses of an interface's macvlans, such as keepalived's for VRRP. Their frames arrive on the
// interface with another destination than its own MAC address.
class MacvlanMonitor {
 public:
  explicit MacvlanMonitor(uint32_t interface_index);

  std::optional<MacAddress> find_mac_address(const Address& address);

 private:
  uint32_t interface_index_;
  NetlinkSocket notifications_;
  bool is_outdated_ = true;
  std::vector<LocalAddress> addresses_;
};

}  // namespace syntick::server
