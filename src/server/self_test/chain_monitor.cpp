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
  if (std::string_view(mnl_attr_get_str(attributes[NFTA_CHAIN_TYPE])) != "nat") return;
  chains.has_nat[true] |= family != NFPROTO_IPV6;
  chains.has_nat[false] |= family != NFPROTO_IPV4;
}

Chains read_nftables_chains() {
  Chains chains;
  NetlinkSocket socket(NETLINK_NETFILTER);
  socket.allow_concurrent_changes();  // each leads to another reading
  try {
    socket.request_dump(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETCHAIN, nfgenmsg{}, "list the nftables chains",
                        [&](const nlmsghdr& reply) { add_chain(reply, chains); });
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::invalid_argument) throw;  // otherwise the kernel lacks nftables
  }
  return chains;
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
    nftables_chains_ = read_nftables_chains();
    is_outdated_ = false;
    ++version_;
  }
  Chains chains = nftables_chains_;
  for (const bool is_ipv4 : {true, false}) {
    if (!has_legacy_table("nat", is_ipv4)) continue;
    chains.has_nat[is_ipv4] = true;
    ++version_;  // iptables-legacy announces no change
  }
  chains.version = version_;
  return chains;
}

}  // namespace syntick::server
