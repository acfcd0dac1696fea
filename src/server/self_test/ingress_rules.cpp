#include "server/self_test/ingress_rules.hpp"

#include <fnmatch.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <set>
#include <utility>

namespace syntick::server {
namespace {

bool has_device(const IngressRule& rule, const std::string& name) {
  return std::ranges::any_of(rule.devices, [&](const std::string& pattern) {
    return pattern == name || fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
  });
}

// The members of `upper`, and the device on which it is stacked.
std::vector<const Link*> list_lower_devices(const std::vector<Link>& links, const Link& upper) {
  const bool is_stacked = upper.kind == "vlan" || upper.kind == "macvlan" || upper.kind == "ipvlan";
  std::vector<const Link*> devices;
  for (const Link& link : links) {
    if (link.master_index == upper.index || (is_stacked && link.index == upper.parent_index))
      devices.push_back(&link);
  }
  return devices;
}

// A reconstructed SYN enters a bridge on its port, so only the devices below that count.
std::vector<std::string> list_bypassed_devices(const Interface& interface) {
  const std::vector<Link> links = read_links();
  const auto own = std::ranges::find(links, interface.index, &Link::index);
  if (own == links.end()) return {};
  std::vector<const Link*> devices = list_lower_devices(links, *own);
  const size_t port_count = own->kind == "bridge" ? devices.size() : 0;
  std::vector<std::string> names;
  for (size_t index = 0; index < devices.size(); ++index) {
    if (index >= port_count) names.push_back(devices[index]->name);
    for (const Link* lower : list_lower_devices(links, *devices[index])) {
      if (std::ranges::count(devices, lower) == 0) devices.push_back(lower);
    }
  }
  return names;
}

std::set<ChainId> find_reachable_chains(const ChainId& base_chain, std::span<const Diversion> ruleset) {
  const auto& [family, table, name] = base_chain;
  std::set<ChainId> chains{base_chain};
  bool has_unknown_jump = false;
  for (std::pair<size_t, bool> previous; previous != std::pair(chains.size(), has_unknown_jump);) {
    previous = {chains.size(), has_unknown_jump};
    for (const Diversion& rule : ruleset) {
      if (std::get<0>(rule.chain) != family || std::get<1>(rule.chain) != table) continue;
      if (has_unknown_jump && !rule.is_in_base_chain) chains.insert(rule.chain);
      if (!chains.contains(rule.chain)) continue;
      has_unknown_jump |= !rule.verdict_map.empty();
      if (!rule.target_chain.empty()) chains.emplace(family, table, rule.target_chain);
    }
  }
  return chains;
}

}  // namespace

std::vector<std::string> parse_hook_devices(const nlattr* hook) {
  constexpr uint16_t kDevicePrefixAttribute = 2;  // NFTA_DEVICE_PREFIX, which older headers lack
  NetlinkAttributes attributes = parse_nested_attributes(hook);
  std::vector<std::string> devices;
  for (const nlattr* device : list_nested_attributes(attributes[NFTA_HOOK_DEVS])) {
    const char* name = mnl_attr_get_str(device);
    devices.emplace_back(name, strnlen(name, mnl_attr_get_payload_len(device)));
    if (mnl_attr_get_type(device) == kDevicePrefixAttribute) devices.back() += '*';
  }
  if (const nlattr* device = attributes[NFTA_HOOK_DEV]) devices.emplace_back(mnl_attr_get_str(device));
  return devices;
}

bool is_syn_rule(std::span<const nlattr* const> expressions) {
  constexpr uint32_t kFlagsOffset = 13;
  // Each array is for a SYN and for an ACK.
  std::array<uint8_t, 2> flags{};
  std::array<bool, 2> may_match{true, true};
  bool are_flags_loaded = false;
  bool has_unknown_condition = false;  // which may tell them apart
  bool has_effect = false;
  for (const nlattr* expression : expressions) {
    NetlinkAttributes attributes = parse_nested_attributes(expression);
    const std::string_view name = mnl_attr_get_str(attributes[NFTA_EXPR_NAME]);
    NetlinkAttributes data = parse_nested_attributes(attributes[NFTA_EXPR_DATA]);
    const auto get_number = [&](uint16_t type) { return ntohl(mnl_attr_get_u32(data[type])); };
    has_effect |= name == "immediate" || name == "reject" || name == "dynset" ||
                  (name == "lookup" && data.contains(NFTA_LOOKUP_DREG));
    if (std::exchange(are_flags_loaded, false)) {
      const std::vector<uint8_t> mask =
          name == "bitwise" ? read_data(data[NFTA_BITWISE_MASK]) : std::vector<uint8_t>();
      if (!mask.empty()) {
        for (uint8_t& value : flags) value = (value & mask[0]) ^ read_data(data[NFTA_BITWISE_XOR]).at(0);
        are_flags_loaded = true;
      } else if (name == "cmp" && get_number(NFTA_CMP_OP) <= NFT_CMP_NEQ) {
        for (size_t index = 0; index < flags.size(); ++index) {
          may_match[index] &= (flags[index] == read_data(data[NFTA_CMP_DATA]).at(0)) ==
                              (get_number(NFTA_CMP_OP) == NFT_CMP_EQ);
        }
      } else {
        has_unknown_condition |= flags[0] != flags[1];
      }
    }
    if (name == "payload" && get_number(NFTA_PAYLOAD_BASE) == NFT_PAYLOAD_TRANSPORT_HEADER &&
        get_number(NFTA_PAYLOAD_OFFSET) == kFlagsOffset) {
      flags = {TH_SYN, TH_ACK};
      are_flags_loaded = true;
    }
    has_unknown_condition |= name == "osf" || (name == "exthdr" && data.contains(NFTA_EXTHDR_DREG) &&
                                               get_number(NFTA_EXTHDR_OP) == NFT_EXTHDR_OP_TCPOPT);
  }
  return has_effect && (may_match[0] != may_match[1] || (may_match[0] && has_unknown_condition));
}

std::vector<IngressRule> find_ingress_syn_rules(const IngressChains& chains,
                                                std::span<const Diversion> ruleset) {
  std::vector<IngressRule> rules;
  for (const auto& [base_chain, devices] : chains) {
    const std::set<ChainId> reachable_chains = find_reachable_chains(base_chain, ruleset);
    for (const Diversion& rule : ruleset) {
      if (!rule.is_syn_rule || !reachable_chains.contains(rule.chain)) continue;
      Diversion& copy = rules.emplace_back(IngressRule{devices, rule}).rule;
      // Diversion::may_match() knows only the IP families and the service interface.
      if (copy.family == NFPROTO_NETDEV) copy.family = NFPROTO_INET;
      copy.interface_index.reset();
      copy.interface_name.reset();
    }
  }
  return rules;
}

std::vector<Diversion> find_bypassed_rules(std::span<const IngressRule> rules, const Interface& interface) {
  std::optional<std::vector<std::string>> devices;
  std::vector<Diversion> bypassed_rules;
  for (const IngressRule& rule : rules) {
    if (has_device(rule, interface.name)) continue;
    if (!devices) devices = list_bypassed_devices(interface);
    if (std::ranges::any_of(*devices, [&](const std::string& name) { return has_device(rule, name); }))
      bypassed_rules.push_back(rule.rule);
  }
  return bypassed_rules;
}

}  // namespace syntick::server
