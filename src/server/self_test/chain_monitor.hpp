// Knows which kinds of netfilter chains the host has. It evaluates no rule.
#pragma once

#include <array>
#include <optional>

#include "base/netlink.hpp"

namespace syntick::server {

struct Chains {
  std::array<bool, 2> has_nat{};       // by is_ipv4
  std::array<bool, 2> may_redirect{};  // by is_ipv4: a PREROUTING chain, for destination NAT or TPROXY
  bool has_ingress = false;            // a chain that runs before the IP layer
  uint64_t version = 0;                // changes whenever a rule may have
};

class ChainMonitor {
 public:
  ChainMonitor();

  Chains read_chains();
  // After read_chains(): true if any rule sets `ct mark`. Lists every rule after a change.
  bool may_set_connection_marks();

 private:
  NetlinkSocket notifications_;
  Chains nftables_chains_;
  std::optional<bool> has_nftables_mark_rule_;
  bool is_outdated_ = true;
  uint64_t version_ = 0;
};

}  // namespace syntick::server
