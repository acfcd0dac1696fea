#include "server/routing/reset_guard.hpp"

#include <netinet/in.h>

#include <linux/netfilter.h>

#include <cstddef>
#include <vector>

#include "base/services.hpp"
#include "packet/segment.hpp"
#include "server/abi/firewall.hpp"
#include "server/host/nftables_transaction.hpp"

namespace syntick::server {
namespace {

constexpr char kGuardTableName[] = "syntick_guard";
constexpr char kGuardChainName[] = "postrouting";
// After source NAT, which gives the RST of a container or a redirected port the service's address.
constexpr int kGuardPriority = 300;

void put_header_load(nlmsghdr* rule, nft_payload_bases header, uint32_t offset, uint32_t size) {
  put_expression(rule, "payload",
                 {{NFTA_PAYLOAD_DREG, NFT_REG_1},
                  {NFTA_PAYLOAD_BASE, header},
                  {NFTA_PAYLOAD_OFFSET, offset},
                  {NFTA_PAYLOAD_LEN, size}});
}

// An RST that refuses a SYN or aborts a socket also has the ACK flag.
void put_guard_expressions(nlmsghdr* rule, const Service& service) {
  put_expression(rule, "meta", {{NFTA_META_KEY, NFT_META_L4PROTO}, {NFTA_META_DREG, NFT_REG_1}});
  put_comparison(rule, uint8_t{IPPROTO_TCP});
  put_header_load(rule, NFT_PAYLOAD_TRANSPORT_HEADER, kTcpFlagsOffset, 1);
  put_comparison(rule, uint8_t{kRst});
  if (service.address.is_ipv4()) {
    put_header_load(rule, NFT_PAYLOAD_NETWORK_HEADER, 12, 4);
    put_comparison(rule, service.address.words[3]);
  } else {
    put_header_load(rule, NFT_PAYLOAD_NETWORK_HEADER, 8, sizeof(Address));
    put_comparison(rule, service.address);
  }
  put_header_load(rule, NFT_PAYLOAD_TRANSPORT_HEADER, 0, 2);
  put_comparison(rule, htons(service.first_port), NFT_CMP_GTE);
  put_comparison(rule, htons(service.last_port), NFT_CMP_LTE);
  put_nest(rule, NFTA_LIST_ELEM, [&] {
    mnl_attr_put_strz(rule, NFTA_EXPR_NAME, "immediate");
    put_nest(rule, NFTA_EXPR_DATA, [&] {
      mnl_attr_put_u32(rule, NFTA_IMMEDIATE_DREG, htonl(NFT_REG_VERDICT));
      put_nest(rule, NFTA_IMMEDIATE_DATA, [&] {
        put_nest(rule, NFTA_DATA_VERDICT, [&] { mnl_attr_put_u32(rule, NFTA_VERDICT_CODE, htonl(NF_DROP)); });
      });
    });
  });
}

}  // namespace

bool add_reset_guard(const ServiceSet& services) {
  const NetlinkSocket socket(NETLINK_NETFILTER);
  for (const bool is_ipv4 : {true, false}) {
    std::vector<Service> family_services = list_services(services);
    std::erase_if(family_services,
                  [&](const Service& service) { return service.address.is_ipv4() != is_ipv4; });
    if (family_services.empty()) {
      delete_table(socket, kGuardTableName, is_ipv4);
      continue;
    }
    Transaction transaction(kGuardTableName, is_ipv4);
    transaction.add_command(NFT_MSG_NEWTABLE, NLM_F_CREATE);
    transaction.replace_chain(kGuardChainName, NF_INET_POST_ROUTING, kGuardPriority);
    for (const Service& service : family_services) {
      nlmsghdr* rule = transaction.add_command(NFT_MSG_NEWRULE, NLM_F_CREATE | NLM_F_APPEND);
      mnl_attr_put_strz(rule, NFTA_RULE_CHAIN, kGuardChainName);
      put_nest(rule, NFTA_RULE_EXPRESSIONS, [&] { put_guard_expressions(rule, service); });
    }
    if (!transaction.commit_commands(socket)) return false;
  }
  return true;
}

void delete_reset_guard() {
  const NetlinkSocket socket(NETLINK_NETFILTER);
  for (const bool is_ipv4 : {true, false}) delete_table(socket, kGuardTableName, is_ipv4);
}

}  // namespace syntick::server
