#include "server/self_test/chain_monitor.hpp"

#include <netinet/in.h>

#include <linux/netfilter.h>
#include <linux/netfilter/nf_conntrack_common.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/xt_conntrack.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <utility>

#include "server/opening_zone.hpp"

namespace syntick::server {
namespace {

bool is_opening_table(const nlattr* name) {
  return std::string_view(mnl_attr_get_str(name)) == kOpeningTableName;
}

void add_chain(const nlmsghdr& reply, Chains& chains, std::set<ChainId>& base_chains) {
  NetlinkAttributes attributes = parse_attributes(reply, sizeof(nfgenmsg));
  const nlattr* hook = parse_nested_attributes(attributes[NFTA_CHAIN_HOOK])[NFTA_HOOK_HOOKNUM];
  if (hook == nullptr || is_opening_table(attributes[NFTA_CHAIN_TABLE])) return;
  const uint8_t family = static_cast<const nfgenmsg*>(mnl_nlmsg_get_payload(&reply))->nfgen_family;
  base_chains.emplace(family, mnl_attr_get_str(attributes[NFTA_CHAIN_TABLE]),
                      mnl_attr_get_str(attributes[NFTA_CHAIN_NAME]));
  const uint32_t ingress_hook =
      family == NFPROTO_NETDEV ? uint32_t{NF_NETDEV_INGRESS} : uint32_t{NF_INET_INGRESS};
  chains.has_ingress |= ntohl(mnl_attr_get_u32(hook)) == ingress_hook;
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
  features.matches_entry |= (match.state_mask & XT_CONNTRACK_STATE_DNAT) != 0;
}

void add_expression(const nlattr* expression, Diversion& rule, RuleFeatures& features) {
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
    features.matches_entry |=
        key == NFT_CT_STATUS || key == NFT_CT_LABELS || data.contains(NFTA_CT_DIRECTION);
    features.matches_connection_mark |= key == NFT_CT_MARK;
  } else if (name == "match") {
    if (get_text(NFTA_MATCH_NAME) == "conntrack") add_conntrack_match(data[NFTA_MATCH_INFO], features);
    features.matches_entry |= get_text(NFTA_MATCH_NAME) == "connlabel";
    features.matches_connection_mark |= get_text(NFTA_MATCH_NAME) == "connmark";
  }
  features.matches_connection_mark |= name == "target" && get_text(NFTA_TARGET_NAME) == "CONNMARK";
  features.may_set_zone |=
      (name == "ct" && data.contains(NFTA_CT_SREG) && get_number(NFTA_CT_KEY) == NFT_CT_ZONE) ||
      (name == "target" && get_text(NFTA_TARGET_NAME) == "CT");
  rule.is_proxy |= name == "tproxy" || (name == "target" && get_text(NFTA_TARGET_NAME) == "TPROXY");
  rule.is_destination_nat |= (name == "nat" && get_number(NFTA_NAT_TYPE) == NFT_NAT_DNAT) ||
                             (name == "target" && get_text(NFTA_TARGET_NAME) == "DNAT");
}

void add_rule(const nlmsghdr& reply, RuleFeatures& features, std::vector<Diversion>& rules) {
  NetlinkAttributes attributes = parse_attributes(reply, sizeof(nfgenmsg));
  const uint8_t family = static_cast<const nfgenmsg*>(mnl_nlmsg_get_payload(&reply))->nfgen_family;
  if (is_opening_table(attributes[NFTA_RULE_TABLE])) {
    features.has_opening_table[family == NFPROTO_IPV4] = true;
    return;
  }
  const std::vector<const nlattr*> expressions = list_nested_attributes(attributes[NFTA_RULE_EXPRESSIONS]);
  Diversion& rule = rules.emplace_back(parse_diversion(family, expressions));
  rule.chain = {family, mnl_attr_get_str(attributes[NFTA_RULE_TABLE]),
                mnl_attr_get_str(attributes[NFTA_RULE_CHAIN])};
  for (const nlattr* expression : expressions) add_expression(expression, rule, features);
}

// True if a rule of either variant of iptables, in any namespace, uses the extension in `module_name`.
bool is_extension_used(const std::string& module_name) {
  int rule_count = 0;
  std::ifstream("/sys/module/" + module_name + "/refcnt") >> rule_count;
  return rule_count > 0;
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

// Empty if the rule has no `port_set`, or that has intervals or is gone.
std::vector<uint16_t> read_port_set(const Diversion& rule) try {
  if (rule.port_set.empty() || rule.port) return {};
  std::vector<uint16_t> ports;
  bool has_intervals = false;
  const auto add_elements = [&](const nlmsghdr& reply) {
    for (const nlattr* element :
         list_nested_attributes(parse_attributes(reply, sizeof(nfgenmsg))[NFTA_SET_ELEM_LIST_ELEMENTS])) {
      NetlinkAttributes attributes = parse_nested_attributes(element);
      const nlattr* key = parse_nested_attributes(attributes[NFTA_SET_ELEM_KEY])[NFTA_DATA_VALUE];
      has_intervals |= key == nullptr || attributes.contains(NFTA_SET_ELEM_FLAGS);
      if (key != nullptr) ports.push_back(ntohs(mnl_attr_get_u16(key)));
    }
  };
  dump_nftables(NFT_MSG_GETSETELEM, add_elements, [&](nlmsghdr& request) {
    static_cast<nfgenmsg*>(mnl_nlmsg_get_payload(&request))->nfgen_family = std::get<0>(rule.chain);
    mnl_attr_put_strz(&request, NFTA_SET_ELEM_LIST_TABLE, std::get<1>(rule.chain).c_str());
    mnl_attr_put_strz(&request, NFTA_SET_ELEM_LIST_SET, rule.port_set.c_str());
  });
  return has_intervals ? std::vector<uint16_t>() : ports;
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory) throw;
  return {};
}

// Appends `rule`, or a copy for each port of its set.
void expand_port_set(const Diversion& rule, std::vector<Diversion>& rules) {
  const std::vector<uint16_t> ports =
      rule.is_proxy || rule.is_destination_nat ? read_port_set(rule) : std::vector<uint16_t>();
  if (ports.empty()) rules.push_back(rule);
  for (const uint16_t port : ports) {
    rules.emplace_back(rule).port = port;
    rules.back().port_set.clear();
  }
}

bool has_legacy_table(std::string_view table, bool is_ipv4, bool has_hook) {
  const char* path = is_ipv4 ? "/proc/net/ip_tables_names" : "/proc/net/ip6_tables_names";
  std::ifstream names(path);
  if (!names) return has_hook && std::filesystem::exists(path);  // only root may read it
  return std::count(std::istream_iterator<std::string>(names), {}, table) != 0;
}

}  // namespace

ChainMonitor::ChainMonitor() : notifications_(NETLINK_NETFILTER, 1U << (NFNLGRP_NFTABLES - 1)) {}

Chains ChainMonitor::read_chains(const SelfTestSettings& settings) {
  is_outdated_ |= notifications_.discard_notifications();
  if (is_outdated_) {
    nftables_chains_ = {};
    base_chains_.clear();
    nftables_features_.reset();
    dump_nftables(
        NFT_MSG_GETGEN,
        [&](const nlmsghdr& reply) {
          nftables_chains_.generation =
              ntohl(mnl_attr_get_u32(parse_attributes(reply, sizeof(nfgenmsg))[NFTA_GEN_ID]));
        },
        [](nlmsghdr& request) { request.nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK; });
    dump_nftables(NFT_MSG_GETCHAIN,
                  [&](const nlmsghdr& reply) { add_chain(reply, nftables_chains_, base_chains_); });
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
    dump_nftables(NFT_MSG_GETRULE, [&](const nlmsghdr& reply) { add_rule(reply, features, rules); });
    for (Diversion& rule : std::exchange(rules, {})) {
      rule.is_in_base_chain = base_chains_.contains(rule.chain);
      expand_port_set(rule, rules);
    }
    std::ranges::copy_if(rules, std::back_inserter(features.diversions),
                         [](const Diversion& rule) { return rule.is_proxy || rule.is_destination_nat; });
    features.may_divert = !features.diversions.empty();
    proxy_ruleset_ =
        std::ranges::any_of(rules, &Diversion::is_proxy) ? std::move(rules) : std::vector<Diversion>();
    nftables_features_ = features;
  }
  RuleFeatures features = *nftables_features_;
  features.sets_connection_mark |= is_extension_used("xt_connmark");
  features.matches_socket |= is_extension_used("xt_socket");
  features.may_set_zone |= is_extension_used("xt_CT") || has_legacy_table("raw", true, false) ||
                           has_legacy_table("raw", false, false);
  return features;
}

}  // namespace syntick::server
