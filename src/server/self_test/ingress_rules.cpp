#include "server/self_test/ingress_rules.hpp"

#include <fnmatch.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>

#include <algorithm>
#include <array>
#include <cstring>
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

bool is_unconditional_jump(const Diversion& rule) {
  return !rule.target_chain.empty() && rule == Diversion{.family = std::get<0>(rule.chain),
                                                         .chain = rule.chain,
                                                         .is_in_base_chain = rule.is_in_base_chain,
                                                         .target_chain = rule.target_chain,
                                                         .leaves_chain = rule.leaves_chain};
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

bool is_syn_ban(uint8_t family, std::span<const nlattr* const> expressions) {
  constexpr uint32_t kFlagsOffset = 13;
  // Each array is for a SYN and for an ACK.
  std::array<uint8_t, 2> flags{};
  std::array<bool, 2> matches{true, true};
  bool are_flags_loaded = false;
  std::vector<const nlattr*> other_expressions;
  for (const nlattr* expression : expressions) {
    NetlinkAttributes attributes = parse_nested_attributes(expression);
    const std::string_view name = mnl_attr_get_str(attributes[NFTA_EXPR_NAME]);
    NetlinkAttributes data = parse_nested_attributes(attributes[NFTA_EXPR_DATA]);
    const auto get_number = [&](uint16_t type) { return ntohl(mnl_attr_get_u32(data[type])); };
    if (std::exchange(are_flags_loaded, false)) {
      const std::vector<uint8_t> mask =
          name == "bitwise" ? read_data(data[NFTA_BITWISE_MASK]) : std::vector<uint8_t>();
      if (!mask.empty()) {
        for (uint8_t& value : flags) value = (value & mask[0]) ^ read_data(data[NFTA_BITWISE_XOR]).at(0);
        are_flags_loaded = true;
      } else if (name == "cmp" && get_number(NFTA_CMP_OP) <= NFT_CMP_NEQ) {
        for (size_t index = 0; index < flags.size(); ++index) {
          matches[index] &= (flags[index] == read_data(data[NFTA_CMP_DATA]).at(0)) ==
                            (get_number(NFTA_CMP_OP) == NFT_CMP_EQ);
        }
      } else {
        return false;
      }
    } else if (name == "payload" && get_number(NFTA_PAYLOAD_BASE) == NFT_PAYLOAD_TRANSPORT_HEADER &&
               get_number(NFTA_PAYLOAD_OFFSET) == kFlagsOffset && get_number(NFTA_PAYLOAD_LEN) == 1) {
      flags = {TH_SYN, TH_ACK};
      are_flags_loaded = true;
    } else if (name == "lookup" &&
               !std::string_view(mnl_attr_get_str(data[NFTA_LOOKUP_SET])).starts_with("__")) {
      return false;  // a named set may be empty
    } else if (name != "log") {
      other_expressions.push_back(expression);
    }
  }
  if (!matches[0] || matches[1]) return false;
  const Diversion rule = parse_diversion(family, other_expressions);
  return rule.drops && !rule.has_other_condition && !rule.interface_index && !rule.interface_name;
}

std::vector<IngressRule> find_ingress_syn_rules(const IngressChains& chains,
                                                std::span<const Diversion> ruleset) {
  constexpr int kMaxJumpCount = 16;  // a dump during a change may show a cycle
  std::vector<IngressRule> rules;
  for (const auto& [base_chain, devices] : chains) {
    ChainId chain = base_chain;
    for (int jump_count = 0; jump_count < kMaxJumpCount; ++jump_count) {
      const Diversion* first_exit = nullptr;
      for (const Diversion& rule : ruleset) {
        if (rule.chain != chain) continue;
        if (rule.leaves_chain || !rule.target_chain.empty() || !rule.verdict_map.empty()) {
          first_exit = &rule;
          break;
        }
        if (!rule.is_syn_ban || !rule.port_set.empty()) continue;
        Diversion& copy = rules.emplace_back(IngressRule{devices, rule}).rule;
        // Diversion::may_match() knows only the IP families.
        if (copy.family == NFPROTO_NETDEV) copy.family = NFPROTO_INET;
      }
      if (first_exit == nullptr || !is_unconditional_jump(*first_exit)) break;
      std::get<2>(chain) = first_exit->target_chain;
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
