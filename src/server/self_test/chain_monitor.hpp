// Knows which kinds of netfilter chains and rules the host has. It evaluates no rule.
#pragma once

#include <array>
#include <map>
#include <optional>

#include "base/netlink.hpp"
#include "server/abi/self_test_flow.hpp"
#include "server/self_test/diversions.hpp"
#include "server/self_test/ingress_rules.hpp"

namespace syntick::server {

using BaseChains = std::map<ChainId, uint32_t>;  // with the hook of each

struct Chains {
  std::array<bool, 2> has_nat{};       // by is_ipv4
  std::array<bool, 2> may_redirect{};  // by is_ipv4: a PREROUTING chain, for destination NAT or TPROXY
  bool has_ingress = false;            // a chain that runs before the IP layer
  bool has_legacy_rules = false;       // for NAT or TPROXY, which cannot be listed
  uint32_t generation = 0;             // of the nftables ruleset, before it was read
  uint64_t version = 0;                // changes whenever a rule may have
};

// What at least one rule does.
struct RuleFeatures {
  bool sets_connection_mark = false;
  bool matches_socket = false;
  bool matches_bridge_port = false;  // by iptables' `physdev`, in PREROUTING or INPUT
  bool matches_direction = false;
  bool matches_entry = false;        // its status, labels or tuples, which a reversed conntrack entry lacks
  bool matches_translation = false;  // only whether destination NAT applies
  bool matches_connection_mark = false;
  bool may_set_zone = false;
  int ct_target_count = 0;                         // of iptables-nft
  std::array<bool, 2> has_opening_table{};         // by is_ipv4; its rules count for nothing else
  bool may_divert = false;                         // by DNAT or TPROXY, perhaps for some sources only
  std::array<bool, 2> uses_conntrack{};            // by is_ipv4: a rule of nftables that keeps conntrack on
  std::array<bool, 2> may_use_legacy_conntrack{};  // by is_ipv4: the same for iptables-legacy
  std::vector<Diversion> diversions{};
  std::vector<IngressRule> ingress_syn_rules{};
};

class ChainMonitor {
 public:
  ChainMonitor();

  // Readable from a change of the nftables ruleset until read_chains().
  int get_descriptor() const { return notifications_.get_descriptor(); }

  // The hooks in `settings` stand in for the list of iptables-legacy's tables, if that is unreadable.
  Chains read_chains(const SelfTestSettings& settings);
  // After read_chains(). Lists every rule after a change.
  RuleFeatures read_rule_features();
  // After read_rule_features(): every rule, if one is a TPROXY rule.
  std::span<const Diversion> get_proxy_ruleset() const { return proxy_ruleset_; }

 private:
  NetlinkSocket notifications_;
  Chains nftables_chains_;
  BaseChains base_chains_;
  IngressChains ingress_chains_;
  std::optional<RuleFeatures> nftables_features_;
  std::vector<Diversion> proxy_ruleset_;
  bool is_outdated_ = true;
  uint64_t version_ = 0;
};

}  // namespace syntick::server
