// Lists the TCP listeners of this network namespace.
#pragma once

#include <vector>

#include "packet/address.hpp"

namespace syntick::kernel {

struct Listener {
  Endpoint endpoint;
  bool is_ipv6_only = false;
  bool is_mptcp = false;  // reported only to a process with CAP_NET_ADMIN

  bool can_accept(const Endpoint& service) const;
};

std::vector<Listener> list_listeners();

}  // namespace syntick::kernel
