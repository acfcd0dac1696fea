#include "directory/connections.hpp"

#include <netinet/in.h>

#include <linux/netfilter/nf_conntrack_common.h>
#include <linux/netfilter/nf_conntrack_tcp.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_conntrack.h>

#include <fstream>

#include "base/route.hpp"
#include "base/tcp_sockets.hpp"

namespace syntick::directory {
namespace {

void add_sockets(const ServiceSet& services, bool reads_idle_times, int64_t now_ms,
                 std::vector<Claim>& claims) {
  // A half-open socket may be a forged SYN's.
  uint32_t state_mask = 0;
  for (const int state :
       {TCP_ESTABLISHED, TCP_FIN_WAIT1, TCP_FIN_WAIT2, TCP_CLOSE_WAIT, TCP_LAST_ACK, TCP_CLOSING})
    state_mask |= 1U << state;
  visit_tcp_sockets(state_mask, reads_idle_times, [&](const Flow& flow, const nlmsghdr& reply) {
    if (services.contains(flow.destination, flow.destination_port))
      claims.push_back(
          {flow, false, now_ms - (reads_idle_times ? read_idle_time_ms(reply).value_or(0) : 0), 0});
  });
}

// A dump would load the module on a host that does not use it.
bool has_conntrack_entries() {
  uint64_t count = 0;
  std::ifstream("/proc/sys/net/netfilter/nf_conntrack_count") >> count;
  return count != 0;
}

void add_translated_flows(const ServiceSet& services, std::vector<Claim>& claims) {
  constexpr uint32_t kStatus = IPS_DST_NAT | IPS_ASSURED;
  const auto add_entry = [&](const nlmsghdr& reply) {
    NetlinkAttributes entry = parse_attributes(reply, sizeof(nfgenmsg));
    const nlattr* tcp = parse_nested_attributes(entry[CTA_PROTOINFO])[CTA_PROTOINFO_TCP];
    const nlattr* state = parse_nested_attributes(tcp)[CTA_PROTOINFO_TCP_STATE];
    if (state == nullptr || mnl_attr_get_u8(state) < TCP_CONNTRACK_ESTABLISHED ||
        mnl_attr_get_u8(state) > TCP_CONNTRACK_LAST_ACK) {
      return;
    }
    NetlinkAttributes tuple = parse_nested_attributes(entry[CTA_TUPLE_ORIG]);
    NetlinkAttributes addresses = parse_nested_attributes(tuple[CTA_TUPLE_IP]);
    NetlinkAttributes ports = parse_nested_attributes(tuple[CTA_TUPLE_PROTO]);
    const bool is_ipv4 = addresses.contains(CTA_IP_V4_SRC);
    const Flow flow{load_address(is_ipv4 ? AF_INET : AF_INET6,
                                 mnl_attr_get_payload(addresses.at(is_ipv4 ? CTA_IP_V4_SRC : CTA_IP_V6_SRC))),
                    load_address(is_ipv4 ? AF_INET : AF_INET6,
                                 mnl_attr_get_payload(addresses.at(is_ipv4 ? CTA_IP_V4_DST : CTA_IP_V6_DST))),
                    ntohs(mnl_attr_get_u16(ports.at(CTA_PROTO_SRC_PORT))),
                    ntohs(mnl_attr_get_u16(ports.at(CTA_PROTO_DST_PORT)))};
    if (services.contains(flow.destination, flow.destination_port))
      claims.push_back({flow, false, kUnknownTimeMs, 0});
  };
  NetlinkSocket socket(NETLINK_NETFILTER);
  socket.allow_concurrent_changes();
  socket.request_dump(NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_GET, nfgenmsg{},
                      "list the conntrack entries", add_entry, [](nlmsghdr& request) {
                        mnl_attr_put_u32(&request, CTA_STATUS, htonl(kStatus));
                        mnl_attr_put_u32(&request, CTA_STATUS_MASK, htonl(kStatus));
                      });
}

}  // namespace

std::vector<Claim> list_connections(const ServiceSet& services, bool reads_idle_times, int64_t now_ms) {
  std::vector<Claim> claims;
  add_sockets(services, reads_idle_times, now_ms, claims);
  if (has_conntrack_entries()) add_translated_flows(services, claims);
  return claims;
}

}  // namespace syntick::directory
