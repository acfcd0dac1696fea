#include "server/self_test/chain_monitor.hpp"

#include <netinet/in.h>

#include <linux/netfilter.h>
#include <linux/netfilter/nf_conntrack_common.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/xt_CT.h>
#include <linux/netfilter/xt_conntrack.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <set>
#include <utility>

#include "server/loader/opening_zone.hpp"

namespace syntick::server {
namespace {

bool is_opening_table(const nlattr* name) {
  return std::string_view(mnl_attr_get_str(name)) == kOpeningTableName;
}

void add_chain(const nlmsghdr& reply, Chains& chains, BaseChains& base_chains,
               IngressChains& ingress_chains) {
  NetlinkAttributes attributes = parse_attributes(reply, sizeof(nfgenmsg));
  const nlattr* hook = parse_nested_attributes(attributes[NFTA_CHAIN_HOOK])[NFTA_HOOK_HOOKNUM];
  if (hook == nullptr || is_opening_table(attributes[NFTA_CHAIN_TABLE])) return;
  const uint8_t family = static_cast<const nfgenmsg*>(mnl_nlmsg_get_payload(&reply))->nfgen_family;
  const ChainId chain(family, mnl_attr_get_str(attributes[NFTA_CHAIN_TABLE]),
                      mnl_attr_get_str(attributes[NFTA_CHAIN_NAME]));
  base_chains[chain] = ntohl(mnl_attr_get_u32(hook));
  const uint32_t ingress_hook =
      family == NFPROTO_NETDEV ? uint32_t{NF_NETDEV_INGRESS} : uint32_t{NF_INET_INGRESS};
  if (ntohl(mnl_attr_get_u32(hook)) == ingress_hook) {
    chains.has_ingress = true;
    ingress_chains[chain] = parse_hook_devices(attributes[NFTA_CHAIN_HOOK]);
  }
  for (const bool is_ipv4 : {true, false}) {
    if (family != NFPROTO_INET && family != (is_ipv4 ? NFPROTO_IPV4 : NFPROTO_IPV6)) continue;
    chains.has_nat[is_ipv4] |= std::string_view(mnl_attr_get_str(attributes[NFTA_CHAIN_TYPE])) == "nat";
    chains.may_redirect[is_ipv4] |= ntohl(mnl_attr_get_u32(hook)) == NF_INET_PRE_ROUTING;
  }
}

// For iptables' `conntrack` match. Its later revisions only widen and add the last members.
void add_conntrack_match(const nlattr* information, RuleFeatures& features) {
  xt_conntrack_mtinfo2 match{};
  std::memcpy(&match, mnl_attr_get_payload(information),
              std::min<size_t>(sizeof(match), mnl_attr_get_payload_len(information)));
  features.matches_direction |= (match.match_flags & XT_CONNTRACK_DIRECTION) != 0;
  features.matches_entry |= (match.match_flags & ~(XT_CONNTRACK_STATE | XT_CONNTRACK_STATE_ALIAS)) != 0;
  features.matches_translation |= (match.state_mask & XT_CONNTRACK_STATE_DNAT) != 0;
}

// For iptables' `CT` target, whose every revision begins with its flags. With this one, it ignores a zone.
bool has_notrack_flag(const nlattr* information) {
  return information != nullptr && mnl_attr_get_payload_len(information) >= sizeof(uint16_t) &&
         (load_raw<uint16_t>(static_cast<const uint8_t*>(mnl_attr_get_payload(information))) &
          XT_CT_NOTRACK) != 0;
}

// For the expression after a load of `ct status`, which may be null.
bool selects_translation_bit(const nlattr* expression) {
  NetlinkAttributes attributes = parse_nested_attributes(expression);
  if (expression == nullptr || std::string_view(mnl_attr_get_str(attributes[NFTA_EXPR_NAME])) != "bitwise")
    return false;
  const std::vector<uint8_t> mask =
      read_data(parse_nested_attributes(attributes[NFTA_EXPR_DATA])[NFTA_BITWISE_MASK]);
  return mask.size() == sizeof(uint32_t) && load_raw<uint32_t>(mask.data()) == IPS_DST_NAT;
}

void add_expression(const nlattr* expression, const nlattr* next_expression, Diversion& rule,
                    RuleFeatures& features) {
  NetlinkAttributes attributes = parse_nested_attributes(expression);
  const std::string_view name = mnl_attr_get_str(attributes[NFTA_EXPR_NAME]);
  NetlinkAttributes data = parse_nested_attributes(attributes[NFTA_EXPR_DATA]);
  const auto get_number = [&](uint16_t type) { return ntohl(mnl_attr_get_u32(data[type])); };
  const auto get_text = [&](uint16_t type) { return std::string_view(mnl_attr_get_str(data[type])); };
  features.matches_socket |= rule.matches_socket;
  features.sets_connection_mark |=
      name == "ct" && data.contains(NFTA_CT_SREG) && get_number(NFTA_CT_KEY) == NFT_CT_MARK;
  if (name == "ct" && data.contains(NFTA_CT_DREG)) {
    const uint32_t key = get_number(NFTA_CT_KEY);
    features.matches_direction |= key == NFT_CT_DIRECTION;
    const bool is_translation = key == NFT_CT_STATUS && selects_translation_bit(next_expression);
    features.matches_translation |= is_translation;
    features.matches_entry |=
        (key == NFT_CT_STATUS && !is_translation) || key == NFT_CT_LABELS || data.contains(NFTA_CT_DIRECTION);
    features.matches_connection_mark |= key == NFT_CT_MARK;
  } else if (name == "match") {
    if (get_text(NFTA_MATCH_NAME) == "conntrack") add_conntrack_match(data[NFTA_MATCH_INFO], features);
    features.matches_entry |= get_text(NFTA_MATCH_NAME) == "connlabel";
    rule.matches_bridge_port |= get_text(NFTA_MATCH_NAME) == "physdev";
    features.matches_connection_mark |= get_text(NFTA_MATCH_NAME) == "connmark";
  }
  features.matches_connection_mark |= name == "target" && get_text(NFTA_TARGET_NAME) == "CONNMARK";
  const bool is_ct_target = name == "target" && get_text(NFTA_TARGET_NAME) == "CT";
  features.ct_target_count += is_ct_target;
  features.may_set_zone |=
      (name == "ct" && data.contains(NFTA_CT_SREG) && get_number(NFTA_CT_KEY) == NFT_CT_ZONE) ||
      (is_ct_target && !has_notrack_flag(data[NFTA_TARGET_INFO]));
  rule.is_proxy |= name == "tproxy" || (name == "target" && get_text(NFTA_TARGET_NAME) == "TPROXY");
  rule.is_destination_nat |= (name == "nat" && get_number(NFTA_NAT_TYPE) == NFT_NAT_DNAT) ||
                             (name == "target" && get_text(NFTA_TARGET_NAME) == "DNAT");
}

// Conntrack is on in a family while it has such an expression. A NAT chain alone does not turn it on.
void add_conntrack_use(uint8_t family, const nlattr* expression, RuleFeatures& features) {
  // The last two lines have iptables' matches and targets.
  static const std::set<std::string_view> kNames = {
      "ct",        "nat",   "masq",       "redir",     "connlimit", "synproxy", "flow_offload",  //
      "conntrack", "state", "connmark",   "connbytes", "connlabel", "helper",   "cluster",       //
      "DNAT",      "SNAT",  "MASQUERADE", "REDIRECT",  "NETMAP",    "CONNMARK", "CONNSECMARK",  "SYNPROXY"};
  NetlinkAttributes attributes = parse_nested_attributes(expression);
  NetlinkAttributes data = parse_nested_attributes(attributes[NFTA_EXPR_DATA]);
  std::string_view name = mnl_attr_get_str(attributes[NFTA_EXPR_NAME]);
  if (name == "nat") family = ntohl(mnl_attr_get_u32(data[NFTA_NAT_FAMILY]));  // as in `dnat ip to`
  if (name == "match") name = mnl_attr_get_str(data[NFTA_MATCH_NAME]);
  if (name == "target") name = mnl_attr_get_str(data[NFTA_TARGET_NAME]);
  if (!kNames.contains(name)) return;
  features.uses_conntrack[true] |= family != NFPROTO_IPV6;
  features.uses_conntrack[false] |= family != NFPROTO_IPV4;
}

void add_rule(const nlmsghdr& reply, bool has_ingress, RuleFeatures& features,
              std::vector<Diversion>& rules) {
  NetlinkAttributes attributes = parse_attributes(reply, sizeof(nfgenmsg));
  const uint8_t family = static_cast<const nfgenmsg*>(mnl_nlmsg_get_payload(&reply))->nfgen_family;
  if (is_opening_table(attributes[NFTA_RULE_TABLE])) {
    features.has_opening_table[family == NFPROTO_IPV4] = true;
    return;
  }
  const std::vector<const nlattr*> expressions = list_nested_attributes(attributes[NFTA_RULE_EXPRESSIONS]);
  for (const nlattr* expression : expressions) add_conntrack_use(family, expression, features);
  Diversion& rule = rules.emplace_back(parse_diversion(family, expressions));
  rule.chain = {family, mnl_attr_get_str(attributes[NFTA_RULE_TABLE]),
                mnl_attr_get_str(attributes[NFTA_RULE_CHAIN])};
  rule.is_syn_ban = has_ingress && is_syn_ban(family, expressions);
  for (size_t index = 0; index < expressions.size(); ++index)
    add_expression(expressions[index], index + 1 < expressions.size() ? expressions[index + 1] : nullptr,
                   rule, features);
}

// True if a rule of either variant of iptables, in any namespace, uses the extension in `module_name`,
// besides `known_rule_count` rules.
bool is_extension_used(const std::string& module_name, int known_rule_count = 0) {
  int rule_count = 0;
  std::ifstream("/sys/module/" + module_name + "/refcnt") >> rule_count;
  return rule_count > known_rule_count;
}

void dump_nftables(uint16_t message_type, const NetlinkSocket::ReplyHandler& handle_reply,
                   const NetlinkSocket::AttributeWriter& edit_request = {}) {
  NetlinkSocket socket(NETLINK_NETFILTER);
  socket.allow_concurrent_changes();  // each leads to another reading
  try {
    socket.request_dump(NFNL_SUBSYS_NFTABLES << 8 | message_type, nfgenmsg{}, "list the nftables ruleset",
                        handle_reply, edit_request);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::invalid_argument) throw;  // otherwise the kernel lacks nftables
  }
}

// The chains of a dormant table are on no hook.
void remove_dormant_chains(IngressChains& ingress_chains) {
  if (ingress_chains.empty()) return;
  dump_nftables(NFT_MSG_GETTABLE, [&](const nlmsghdr& reply) {
    NetlinkAttributes attributes = parse_attributes(reply, sizeof(nfgenmsg));
    if ((ntohl(mnl_attr_get_u32(attributes[NFTA_TABLE_FLAGS])) & NFT_TABLE_F_DORMANT) == 0) return;
    const uint8_t family = static_cast<const nfgenmsg*>(mnl_nlmsg_get_payload(&reply))->nfgen_family;
    const std::string_view table = mnl_attr_get_str(attributes[NFTA_TABLE_NAME]);
    std::erase_if(ingress_chains, [&](const auto& entry) {
      return std::get<0>(entry.first) == family && std::get<1>(entry.first) == table;
    });
  });
}

// For the set `name` in the table of `rule`. One that is gone has no elements.
void dump_set(const Diversion& rule, const std::string& name,
              const std::function<void(const nlattr*)>& handle_element) try {
  const auto handle_reply = [&](const nlmsghdr& reply) {
    std::ranges::for_each(
        list_nested_attributes(parse_attributes(reply, sizeof(nfgenmsg))[NFTA_SET_ELEM_LIST_ELEMENTS]),
        handle_element);
  };
  dump_nftables(NFT_MSG_GETSETELEM, handle_reply, [&](nlmsghdr& request) {
    static_cast<nfgenmsg*>(mnl_nlmsg_get_payload(&request))->nfgen_family = std::get<0>(rule.chain);
    mnl_attr_put_strz(&request, NFTA_SET_ELEM_LIST_TABLE, std::get<1>(rule.chain).c_str());
    mnl_attr_put_strz(&request, NFTA_SET_ELEM_LIST_SET, name.c_str());
  });
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory) throw;
}

// Empty if the `port_set` of `rule` is empty, or has an element that is no port.
std::vector<PortRange> read_port_set(const Diversion& rule) {
  std::set<uint16_t> first_ports;
  std::set<uint16_t> end_ports;  // each follows an interval
  bool has_other_element = false;
  dump_set(rule, rule.port_set, [&](const nlattr* element) {
    NetlinkAttributes attributes = parse_nested_attributes(element);
    const std::vector<uint8_t> key = read_data(attributes[NFTA_SET_ELEM_KEY]);
    has_other_element |= key.size() != sizeof(uint16_t);
    if (has_other_element) return;
    (attributes.contains(NFTA_SET_ELEM_FLAGS) ? end_ports : first_ports).insert(load_be16(key.data()));
  });
  if (has_other_element) return {};
  std::vector<PortRange> ranges;
  for (const uint16_t port : first_ports) {
    const auto end = end_ports.upper_bound(port);
    const uint16_t last_port = end == end_ports.end() ? UINT16_MAX : *end - 1;
    ranges.push_back({port, end_ports.empty() ? port : last_port});
  }
  return ranges;
}

// Appends `rule` with the contents of its port set, or a copy for each port of an anonymous one.
void expand_port_set(Diversion rule, std::vector<Diversion>& rules) {
  const bool is_needed = rule.is_proxy || rule.is_destination_nat || rule.is_syn_ban;
  const std::vector<PortRange> ranges =
      is_needed && !rule.port_set.empty() && !rule.port ? read_port_set(rule) : std::vector<PortRange>();
  if (ranges.empty()) return rules.push_back(rule);
  const bool is_constant = std::exchange(rule.port_set, {}).starts_with("__");
  if (is_constant && std::ranges::all_of(ranges, [](PortRange range) { return range.first == range.last; })) {
    for (const PortRange range : ranges) rules.emplace_back(rule).port = range.first;
  } else {
    rules.emplace_back(rule).port_ranges = ranges;
  }
}

// Appends a copy of `rule` for each element of its verdict map, or else `rule` itself.
void expand_verdict_map(const Diversion& rule, std::vector<Diversion>& rules) {
  // The others may have many elements, none of which selects a service.
  if (rule.verdict_key == Field::kNone || rule.verdict_key == Field::kOther ||
      rule.verdict_key == Field::kSource)
    return rules.push_back(rule);
  struct UnreadableMap : std::exception {};
  constexpr size_t kMaxElementCount = 1024;  // each change of the ruleset repeats the dump
  std::vector<Diversion> copies;
  try {
    dump_set(rule, rule.verdict_map, [&](const nlattr* element) {
      const std::optional<Diversion> copy = apply_map_element(rule, element);
      if (!copy || copies.size() == kMaxElementCount) throw UnreadableMap();
      copies.push_back(*copy);
    });
  } catch (const UnreadableMap&) {
    copies = {rule};
  }
  std::ranges::move(copies, std::back_inserter(rules));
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

// True if a packet for this host may reach a `physdev` match. Most of them are for forwarded packets.
bool has_input_port_rule(const BaseChains& base_chains, std::span<const Diversion> ruleset) {
  if (std::ranges::none_of(ruleset, &Diversion::matches_bridge_port)) return false;
  for (const auto& [base_chain, hook] : base_chains) {
    if (hook != NF_INET_PRE_ROUTING && hook != NF_INET_LOCAL_IN) continue;
    const std::set<ChainId> chains = find_reachable_chains(base_chain, ruleset);
    for (const Diversion& rule : ruleset) {
      if (rule.matches_bridge_port && chains.contains(rule.chain)) return true;
    }
  }
  return false;
}

bool has_legacy_table(std::string_view table, bool is_ipv4, bool has_hook) {
  const char* path = is_ipv4 ? "/proc/net/ip_tables_names" : "/proc/net/ip6_tables_names";
  std::ifstream names(path);
  if (!names) return has_hook && std::filesystem::exists(path);  // only root may read it
  return std::count(std::istream_iterator<std::string>(names), {}, table) != 0;
}

// False only if no rule of iptables-legacy keeps conntrack on. Built-in extensions have no use counts.
bool may_use_legacy_conntrack(bool is_ipv4) {
  constexpr std::string_view kTables[] = {"nat", "filter", "mangle", "raw"};
  constexpr const char* kModules[] = {"xt_conntrack",   "xt_state",      "xt_connmark",  "xt_connbytes",
                                      "xt_connlabel",   "xt_connlimit",  "xt_helper",    "xt_cluster",
                                      "xt_nat",         "xt_MASQUERADE", "xt_REDIRECT",  "xt_NETMAP",
                                      "xt_CONNSECMARK", "xt_CT",         "ipt_SYNPROXY", "ip6t_SYNPROXY"};
  return std::ranges::any_of(kTables, [&](auto table) { return has_legacy_table(table, is_ipv4, true); }) &&
         (!std::ifstream("/sys/module/x_tables/refcnt") ||
          std::ranges::any_of(kModules, [](const char* name) { return is_extension_used(name); }));
}

}  // namespace

ChainMonitor::ChainMonitor() : notifications_(NETLINK_NETFILTER, 1U << (NFNLGRP_NFTABLES - 1)) {}

Chains ChainMonitor::read_chains(const SelfTestSettings& settings) {
  is_outdated_ |= notifications_.discard_notifications();
  if (is_outdated_) {
    nftables_chains_ = {};
    base_chains_.clear();
    ingress_chains_.clear();
    nftables_features_.reset();
    dump_nftables(
        NFT_MSG_GETGEN,
        [&](const nlmsghdr& reply) {
          nftables_chains_.generation =
              ntohl(mnl_attr_get_u32(parse_attributes(reply, sizeof(nfgenmsg))[NFTA_GEN_ID]));
        },
        [](nlmsghdr& request) { request.nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK; });
    dump_nftables(NFT_MSG_GETCHAIN, [&](const nlmsghdr& reply) {
      add_chain(reply, nftables_chains_, base_chains_, ingress_chains_);
    });
    remove_dormant_chains(ingress_chains_);
    is_outdated_ = false;
    ++version_;
  }
  Chains chains = nftables_chains_;
  for (const bool is_ipv4 : {true, false}) {
    const uint8_t hooks = settings.table_hooks[is_ipv4];
    const bool has_nat = has_legacy_table("nat", is_ipv4, (hooks & kNatTableHook) != 0);
    if (!has_nat && !has_legacy_table("mangle", is_ipv4, (hooks & kMangleTableHook) != 0)) continue;
    chains.has_nat[is_ipv4] |= has_nat;
    chains.may_redirect[is_ipv4] = true;
    chains.has_legacy_rules = true;
    ++version_;  // iptables-legacy announces no change
  }
  chains.version = version_;
  return chains;
}

RuleFeatures ChainMonitor::read_rule_features() {
  if (!nftables_features_) {
    RuleFeatures features;
    std::vector<Diversion> rules;
    dump_nftables(NFT_MSG_GETRULE, [&](const nlmsghdr& reply) {
      add_rule(reply, nftables_chains_.has_ingress, features, rules);
    });
    const bool has_proxy = std::ranges::any_of(rules, &Diversion::is_proxy);
    for (Diversion& rule : std::exchange(rules, {})) {
      rule.is_in_base_chain = base_chains_.contains(rule.chain);
      if (!rule.verdict_map.empty() && has_proxy) {
        expand_verdict_map(rule, rules);
      } else {
        expand_port_set(std::move(rule), rules);
      }
    }
    features.matches_bridge_port = has_input_port_rule(base_chains_, rules);
    features.ingress_syn_rules = find_ingress_syn_rules(ingress_chains_, rules);
    std::ranges::copy_if(rules, std::back_inserter(features.diversions),
                         [](const Diversion& rule) { return rule.is_proxy || rule.is_destination_nat; });
    features.may_divert = !features.diversions.empty();
    proxy_ruleset_ = has_proxy ? std::move(rules) : std::vector<Diversion>();
    nftables_features_ = features;
  }
  RuleFeatures features = *nftables_features_;
  features.sets_connection_mark |= is_extension_used("xt_connmark");
  for (const bool is_ipv4 : {true, false})
    features.may_use_legacy_conntrack[is_ipv4] = may_use_legacy_conntrack(is_ipv4);
  features.matches_socket |= is_extension_used("xt_socket");
  features.matches_bridge_port |=
      is_extension_used("xt_physdev") &&
      (has_legacy_table("filter", true, false) || has_legacy_table("filter", false, false));
  features.may_set_zone |= is_extension_used("xt_CT", features.ct_target_count) ||
                           has_legacy_table("raw", true, false) || has_legacy_table("raw", false, false);
  return features;
}

}  // namespace syntick::server
