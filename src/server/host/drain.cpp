#include "server/host/drain.hpp"

#include <netinet/in.h>

#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include <nlohmann/json.hpp>

#include "base/netlink.hpp"

namespace syntick {
namespace {

bool has_inet_table(const char* name) try {
  const auto select_table = [&](nlmsghdr& message) {
    message.nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK;
    mnl_attr_put_strz(&message, NFTA_TABLE_NAME, name);
  };
  NetlinkSocket(NETLINK_NETFILTER)
      .request_dump(
          NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETTABLE, nfgenmsg{NFPROTO_INET, NFNETLINK_V0, 0},
          "read an nftables table", [](const nlmsghdr&) {}, select_table);
  return true;
} catch (const std::system_error&) {
  return false;  // there is no such table, or no nftables
}

bool has_drain_table() { return has_inet_table("syntick_drain"); }

}  // namespace

bool is_host_unannounced() { return has_inet_table("syntick_unannounced"); }

void report_drain(Node& node, const std::function<bool()>& is_draining) {
  const auto has_drain = [is_draining] { return is_draining() || has_drain_table(); };
  node.add_status_section("draining", has_drain);
  node.get_metrics().add_gauge("draining", "1 while the server takes no new connection, for a drain.",
                               [has_drain] { return has_drain() ? 1 : 0; });
}

}  // namespace syntick
