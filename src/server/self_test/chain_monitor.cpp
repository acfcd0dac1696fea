#include "server/self_test/chain_monitor.hpp"

#include <netinet/in.h>

#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <set>

#include "server/loader/opening_zone.hpp"

namespace syntick::server {
namespace {

bool is_opening_table(const nlattr* name) {
  return std::string_view(mnl_attr_get_str(name)) == kOpeningTableName;
}

void add_chain(const nlmsghdr& reply, Chains& chains) {
  NetlinkAttributes attributes = parse_attributes(reply, sizeof(nfgenmsg));
  const nlattr* hook = parse_nested_attributes(attributes[NFTA_CHAIN_HOOK])[NFTA_HOOK_HOOKNUM];
  if (hook == nullptr || is_opening_table(attributes[NFTA_CHAIN_TABLE])) return;
  const uint8_t family = static_cast<const nfgenmsg*>(mnl_nlmsg_get_payload(&reply))->nfgen_family;
  const uint32_t ingress_hook =
      family == NFPROTO_NETDEV ? uint32_t{NF_NETDEV_INGRESS} : uint32_t{NF_INET_INGRESS};
  chains.has_ingress |= ntohl(mnl_attr_get_u32(hook)) == ingress_hook;
  for (const bool is_ipv4 : {true, false}) {
    if (family != NFPROTO_INET && family != (is_ipv4 ? NFPROTO_IPV4 : NFPROTO_IPV6)) continue;
    chains.has_nat[is_ipv4] |= std::string_view(mnl_attr_get_str(attributes[NFTA_CHAIN_TYPE])) == "nat";
    chains.may_redirect[is_ipv4] |= ntohl(mnl_attr_get_u32(hook)) == NF_INET_PRE_ROUTING;
  }
}

void add_expression(const nlattr* expression, RuleFeatures& features) {
  NetlinkAttributes attributes = parse_nested_attributes(expression);
  const std::string_view name = mnl_attr_get_str(attributes[NFTA_EXPR_NAME]);
  NetlinkAttributes data = parse_nested_attributes(attributes[NFTA_EXPR_DATA]);
  features.matches_socket |= name == "socket";
  features.sets_connection_mark |= name == "ct" && data.contains(NFTA_CT_SREG) &&
                                   ntohl(mnl_attr_get_u32(data[NFTA_CT_KEY])) == NFT_CT_MARK;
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

void add_rule(const nlmsghdr& reply, RuleFeatures& features) {
  NetlinkAttributes attributes = parse_attributes(reply, sizeof(nfgenmsg));
  const uint8_t family = static_cast<const nfgenmsg*>(mnl_nlmsg_get_payload(&reply))->nfgen_family;
  if (is_opening_table(attributes[NFTA_RULE_TABLE])) {
    features.has_opening_table[family == NFPROTO_IPV4] = true;
    return;
  }
  for (const nlattr* expression : list_nested_attributes(attributes[NFTA_RULE_EXPRESSIONS])) {
    add_conntrack_use(family, expression, features);
    add_expression(expression, features);
  }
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
    nftables_features_.reset();
    dump_nftables(
        NFT_MSG_GETGEN,
        [&](const nlmsghdr& reply) {
          nftables_chains_.generation =
              ntohl(mnl_attr_get_u32(parse_attributes(reply, sizeof(nfgenmsg))[NFTA_GEN_ID]));
        },
        [](nlmsghdr& request) { request.nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK; });
    dump_nftables(NFT_MSG_GETCHAIN, [&](const nlmsghdr& reply) { add_chain(reply, nftables_chains_); });
    is_outdated_ = false;
    ++version_;
  }
  Chains chains = nftables_chains_;
  for (const bool is_ipv4 : {true, false}) {
    const uint8_t hooks = settings.table_hooks[is_ipv4];
    const bool has_nat = has_legacy_table("nat", is_ipv4, (hooks & kNatTableHook) != 0);
    if (!has_nat && !has_legacy_table("mangle", is_ipv4, (hooks & kMangleTableHook) != 0) &&
        !has_legacy_table("raw", is_ipv4, (hooks & kRawTableHook) != 0))
      continue;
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
    dump_nftables(NFT_MSG_GETRULE, [&](const nlmsghdr& reply) { add_rule(reply, features); });
    nftables_features_ = features;
  }
  RuleFeatures features = *nftables_features_;
  features.sets_connection_mark |= is_extension_used("xt_connmark");
  for (const bool is_ipv4 : {true, false})
    features.may_use_legacy_conntrack[is_ipv4] = may_use_legacy_conntrack(is_ipv4);
  features.matches_socket |= is_extension_used("xt_socket");
  return features;
}

}  // namespace syntick::server
