// Lists the TCP listeners of this network namespace.
#pragma once

#include <vector>

#include "packet/service_set.hpp"

namespace syntick::server {

struct Listener {
  Endpoint endpoint;
  bool is_ipv6_only = false;
  bool is_mptcp = false;      // reported only to a process with CAP_NET_ADMIN
  bool has_md5_keys = false;  // the same
  uint32_t device_index = 0;  // of SO_BINDTODEVICE

  // True if it listens on one of the service's ports.
  bool can_accept(const Service& service) const;
};

std::vector<Listener> list_listeners();

}  // namespace syntick::server
