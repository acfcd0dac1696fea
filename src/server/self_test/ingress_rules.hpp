// Finds the bans of SYNs in the ingress chains of the devices below the interface. A reconstructed SYN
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

// True if the rule drops a plain SYN but no plain ACK, and its other conditions are all known. `family` is
// that of its table.
bool is_syn_ban(uint8_t family, std::span<const nlattr* const> expressions);

// The rules with `is_syn_ban` that no packet of `chains` can skip by an earlier accept, return or jump.
std::vector<IngressRule> find_ingress_syn_rules(const IngressChains& chains,
                                                std::span<const Diversion> ruleset);

// Those of `rules` that the SYNs for `interface` meet, but its reconstructed SYNs do not. Throws
// std::system_error.
std::vector<Diversion> find_bypassed_rules(std::span<const IngressRule> rules, const Interface& interface);

}  // namespace syntick::server
