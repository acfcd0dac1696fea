// Knows which kinds of netfilter chains the host has. It reads no rule.
#pragma once

#include <array>

#include "base/netlink.hpp"
#include "server/abi/self_test_flow.hpp"

namespace syntick::server {

struct Chains {
  std::array<bool, 2> has_nat{};       // by is_ipv4
  std::array<bool, 2> may_redirect{};  // by is_ipv4: a PREROUTING chain, for NAT, TPROXY or a zone
  bool has_ingress = false;            // a chain that runs before the IP layer
  bool has_legacy_rules = false;       // in PREROUTING, whose changes are not announced
  uint32_t generation = 0;             // of the nftables ruleset, before it was read
  uint64_t version = 0;                // changes whenever a rule may have
};

class ChainMonitor {
 public:
  ChainMonitor();

  // Readable from a change of the nftables ruleset until read_chains().
  int get_descriptor() const { return notifications_.get_descriptor(); }

  // The hooks in `settings` stand in for the list of iptables-legacy's tables, if that is unreadable.
  Chains read_chains(const SelfTestSettings& settings);

 private:
  NetlinkSocket notifications_;
  Chains nftables_chains_;
  bool is_outdated_ = true;
  uint64_t version_ = 0;
};

}  // namespace syntick::server
