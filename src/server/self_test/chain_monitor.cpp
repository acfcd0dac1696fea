#include "server/self_test/chain_monitor.hpp"

#include <netinet/in.h>

#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iterator>

#include "server/host/nftables.hpp"

namespace syntick::server {
namespace {

void add_chain(const nlmsghdr& reply, Chains& chains) {
  NetlinkAttributes attributes = parse_attributes(reply, sizeof(nfgenmsg));
  const nlattr* hook = parse_nested_attributes(attributes[NFTA_CHAIN_HOOK])[NFTA_HOOK_HOOKNUM];
  if (hook == nullptr || is_own_table(mnl_attr_get_str(attributes[NFTA_CHAIN_TABLE]))) return;
  const uint8_t family = get_header<nfgenmsg>(reply).nfgen_family;
  const uint32_t ingress_hook =
      family == NFPROTO_NETDEV ? uint32_t{NF_NETDEV_INGRESS} : uint32_t{NF_INET_INGRESS};
  chains.has_ingress |= ntohl(mnl_attr_get_u32(hook)) == ingress_hook;
  for (const bool is_ipv4 : {true, false}) {
    if (family != NFPROTO_INET && family != (is_ipv4 ? NFPROTO_IPV4 : NFPROTO_IPV6)) continue;
    chains.has_nat[is_ipv4] |= std::string_view(mnl_attr_get_str(attributes[NFTA_CHAIN_TYPE])) == "nat";
    chains.may_redirect[is_ipv4] |= ntohl(mnl_attr_get_u32(hook)) == NF_INET_PRE_ROUTING;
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
    nftables_chains_.generation = read_ruleset_generation();
    query_nftables(NFT_MSG_GETCHAIN, 0, [&](const nlmsghdr& reply) { add_chain(reply, nftables_chains_); });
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

}  // namespace syntick::server
