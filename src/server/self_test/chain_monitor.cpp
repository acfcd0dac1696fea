#include "server/self_test/chain_monitor.hpp"

#include <netinet/in.h>

#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include <algorithm>
#include <fstream>
#include <iterator>

namespace syntick::server {
namespace {

void add_chain(const nlmsghdr& reply, Chains& chains) {
  NetlinkAttributes attributes = parse_attributes(reply, sizeof(nfgenmsg));
  const nlattr* hook = parse_nested_attributes(attributes[NFTA_CHAIN_HOOK])[NFTA_HOOK_HOOKNUM];
  if (hook == nullptr) return;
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

bool sets_connection_mark(const nlattr* expression) {
  NetlinkAttributes attributes = parse_nested_attributes(expression);
  if (std::string_view(mnl_attr_get_str(attributes[NFTA_EXPR_NAME])) != "ct") return false;
  NetlinkAttributes data = parse_nested_attributes(attributes[NFTA_EXPR_DATA]);
  return data.contains(NFTA_CT_SREG) && ntohl(mnl_attr_get_u32(data[NFTA_CT_KEY])) == NFT_CT_MARK;
}

void dump_nftables(uint16_t message_type, const NetlinkSocket::ReplyHandler& handle_reply) {
  NetlinkSocket socket(NETLINK_NETFILTER);
  socket.allow_concurrent_changes();  // each leads to another reading
  try {
    socket.request_dump(NFNL_SUBSYS_NFTABLES << 8 | message_type, nfgenmsg{}, "list the nftables ruleset",
                        handle_reply);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::invalid_argument) throw;  // otherwise the kernel lacks nftables
  }
}

bool has_legacy_table(std::string_view table, bool is_ipv4) {
  std::ifstream names(is_ipv4 ? "/proc/net/ip_tables_names" : "/proc/net/ip6_tables_names");
  return std::count(std::istream_iterator<std::string>(names), {}, table) != 0;
}

}  // namespace

ChainMonitor::ChainMonitor() : notifications_(NETLINK_NETFILTER, 1U << (NFNLGRP_NFTABLES - 1)) {}

Chains ChainMonitor::read_chains() {
  is_outdated_ |= notifications_.discard_notifications();
  if (is_outdated_) {
    nftables_chains_ = {};
    has_nftables_mark_rule_.reset();
    dump_nftables(NFT_MSG_GETCHAIN, [&](const nlmsghdr& reply) { add_chain(reply, nftables_chains_); });
    is_outdated_ = false;
    ++version_;
  }
  Chains chains = nftables_chains_;
  for (const bool is_ipv4 : {true, false}) {
    const bool has_nat = has_legacy_table("nat", is_ipv4);
    if (!has_nat && !has_legacy_table("mangle", is_ipv4)) continue;
    chains.has_nat[is_ipv4] |= has_nat;
    chains.may_redirect[is_ipv4] = true;
    ++version_;  // iptables-legacy announces no change
  }
  chains.version = version_;
  return chains;
}

bool ChainMonitor::may_set_connection_marks() {
  if (!has_nftables_mark_rule_) {
    bool has_rule = false;
    dump_nftables(NFT_MSG_GETRULE, [&](const nlmsghdr& reply) {
      const nlattr* expressions = parse_attributes(reply, sizeof(nfgenmsg))[NFTA_RULE_EXPRESSIONS];
      has_rule |= std::ranges::any_of(list_nested_attributes(expressions), sets_connection_mark);
    });
    has_nftables_mark_rule_ = has_rule;
  }
  int iptables_rule_count = 0;  // of both variants, in any namespace
  std::ifstream("/sys/module/xt_connmark/refcnt") >> iptables_rule_count;
  return *has_nftables_mark_rule_ || iptables_rule_count > 0;
}

}  // namespace syntick::server
