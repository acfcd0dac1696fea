// Finds the rules for SYNs in the ingress chains of the devices below the interface. A reconstructed SYN
// starts above them, so a cookie's client bypasses them.
#pragma once

#include <map>
#include <vector>

#include "server/self_test/diversions.hpp"

namespace syntick::server {

// The devices of each ingress chain. A name that ends in "*" is a prefix.
using IngressChains = std::map<ChainId, std::vector<std::string>>;

struct IngressRule {
  std::vector<std::string> devices;
  Diversion rule;
};

// `hook` is a chain's NFTA_CHAIN_HOOK.
std::vector<std::string> parse_hook_devices(const nlattr* hook);

// True if the rule has an effect, and may match a plain SYN without a plain ACK, or the reverse.
bool is_syn_rule(std::span<const nlattr* const> expressions);

// The rules with `is_syn_rule` that the packets of `chains` may reach.
std::vector<IngressRule> find_ingress_syn_rules(const IngressChains& chains,
                                                std::span<const Diversion> ruleset);

// Those of `rules` that the SYNs for `interface` meet, but its reconstructed SYNs do not. Throws
// std::system_error.
std::vector<Diversion> find_bypassed_rules(std::span<const IngressRule> rules, const Interface& interface);

}  // namespace syntick::server
