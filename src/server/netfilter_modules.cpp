#include "server/netfilter_modules.hpp"

#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_conntrack.h>
#include <netinet/in.h>

#include <system_error>

#include "base/netlink.hpp"

namespace syntick::server {

void load_netfilter_modules() {
  const auto ignore_reply = [](const nlmsghdr&) {};
  NetlinkSocket netlink(NETLINK_NETFILTER);
  netlink.request_dump(NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_GET_STATS_CPU, nfgenmsg{},
                       "load the nf_conntrack_netlink module", ignore_reply);
  const auto name_redirect_target = [](nlmsghdr& message) {
    message.nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK;
    mnl_attr_put_strz(&message, NFTA_COMPAT_NAME, "REDIRECT");
    mnl_attr_put_u32(&message, NFTA_COMPAT_REV, 0);
    mnl_attr_put_u32(&message, NFTA_COMPAT_TYPE, htonl(1));
  };
  try {
    netlink.request_dump(NFNL_SUBSYS_NFT_COMPAT << 8 | NFNL_MSG_COMPAT_GET, nfgenmsg{AF_INET, 0, 0},
                         "load the nf_nat module", ignore_reply, name_redirect_target);
  } catch (
      const std::system_error&) {  // NOLINT(bugprone-empty-catch): a kernel may have nf_nat without iptables
  }
}

}  // namespace syntick::server
