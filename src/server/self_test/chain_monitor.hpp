// Knows which kinds of netfilter chains the host has. It reads no rule.
#pragma once

#include <array>

#include "base/netlink.hpp"

namespace syntick::server {

struct Chains {
  std::array<bool, 2> has_nat{};  // by is_ipv4
  bool has_ingress = false;       // a chain that runs before the IP layer
  uint64_t version = 0;           // changes whenever a rule may have
};

class ChainMonitor {
 public:
  ChainMonitor();

  Chains read_chains();

 private:
  NetlinkSocket notifications_;
  Chains nftables_chains_;
  bool is_outdated_ = true;
  uint64_t version_ = 0;
};

}  // namespace syntick::server
