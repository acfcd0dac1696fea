#include "server/routes.hpp"

#include <ifaddrs.h>
#include <linux/rtnetlink.h>
#include <netinet/in.h>

#include <algorithm>

#include "base/netlink.hpp"
#include "base/system_call.hpp"

namespace syntick::server {
namespace {

// Of a multipath route, any live next hop will do.
uint32_t get_output_interface(const NetlinkAttributes& attributes) {
  const auto multipath = attributes.find(RTA_MULTIPATH);
  if (multipath == attributes.end()) {
    return attributes.contains(RTA_OIF) ? mnl_attr_get_u32(attributes.at(RTA_OIF)) : 0;
  }
  const auto* hops = static_cast<const uint8_t*>(mnl_attr_get_payload(multipath->second));
  uint32_t interface_index = 0;
  for (size_t offset = 0; offset < mnl_attr_get_payload_len(multipath->second);) {
    const auto& hop = *reinterpret_cast<const rtnexthop*>(hops + offset);
    if ((hop.rtnh_flags & (RTNH_F_DEAD | RTNH_F_LINKDOWN)) == 0) return hop.rtnh_ifindex;
    interface_index = hop.rtnh_ifindex;
    offset += RTNH_ALIGN(hop.rtnh_len);
  }
  return interface_index;
}

}  // namespace

uint8_t get_family(const Address& address) { return address.is_ipv4() ? AF_INET : AF_INET6; }

Route look_up_route(const Address& destination, const std::optional<Address>& source) {
  const uint32_t size = destination.is_ipv4() ? 4 : 16;
  rtmsg request{};
  request.rtm_family = get_family(destination);
  request.rtm_dst_len = 8 * size;
  request.rtm_src_len = source ? 8 * size : 0;
  request.rtm_flags = RTM_F_FIB_MATCH;  // all next hops, instead of one that a hash selects
  Route route{RTN_UNREACHABLE, 0};
  NetlinkSocket socket(NETLINK_ROUTE);
  try {
    socket.request_dump(
        RTM_GETROUTE, request, "look up a route",
        [&](const nlmsghdr& reply) {
          route = {static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&reply))->rtm_type,
                   get_output_interface(parse_attributes(reply, sizeof(rtmsg)))};
        },
        [&](nlmsghdr& message) {
          message.nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK;
          mnl_attr_put(&message, RTA_DST, size, destination.words + 4 - size / 4);
          if (source) mnl_attr_put(&message, RTA_SRC, size, source->words + 4 - size / 4);
        });
  } catch (const std::system_error&) {
    return {RTN_UNREACHABLE, 0};  // each kind of rejecting route has its own error, as has a foreign `source`
  }
  return route;
}

std::vector<Address> list_local_addresses() {
  ifaddrs* first = nullptr;
  check_system_call(getifaddrs(&first), "cannot list the host's addresses");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  std::vector<Address> addresses;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const auto* bytes = reinterpret_cast<const uint8_t*>(entry->ifa_addr);
    if (bytes == nullptr) continue;
    if (entry->ifa_addr->sa_family == AF_INET) {
      addresses.push_back(Address::load_ipv4(bytes + offsetof(sockaddr_in, sin_addr)));
    } else if (entry->ifa_addr->sa_family == AF_INET6) {
      addresses.push_back(Address::load_ipv6(bytes + offsetof(sockaddr_in6, sin6_addr)));
    }
  }
  return addresses;
}

// The lookup does not see the local table of a VRF.
bool is_local_address(const Address& address) {
  return look_up_route(address).type == RTN_LOCAL || std::ranges::count(list_local_addresses(), address) != 0;
}

}  // namespace syntick::server
