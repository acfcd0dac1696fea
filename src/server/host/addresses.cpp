#include "server/host/addresses.hpp"

#include <linux/rtnetlink.h>
#include <netinet/in.h>

#include <algorithm>

namespace syntick::server {

// A dump of all families at once would take the lock.
std::vector<LocalAddress> list_local_addresses() {
  std::vector<LocalAddress> addresses;
  NetlinkSocket socket(NETLINK_ROUTE);
  socket.allow_concurrent_changes();  // the next check reads them again
  for (const uint8_t family : {AF_INET, AF_INET6}) {
    ifaddrmsg request{};
    request.ifa_family = family;
    socket.request_dump(RTM_GETADDR, request, "list the addresses", [&](const nlmsghdr& reply) {
      const auto& header = get_header<ifaddrmsg>(reply);
      if (header.ifa_family != family) return;
      const NetlinkAttributes attributes = parse_attributes(reply, sizeof(header));
      // On a point-to-point link, IFA_ADDRESS is the peer's.
      const nlattr* address = attributes.at(attributes.contains(IFA_LOCAL) ? IFA_LOCAL : IFA_ADDRESS);
      addresses.push_back({load_address(family, mnl_attr_get_payload(address)), header.ifa_index});
    });
  }
  return addresses;
}

// The lookup does not see the local table of a VRF.
bool is_local_address(const Address& address) {
  NetlinkSocket socket(NETLINK_ROUTE);
  return look_up_route(socket, {address}).type == RTN_LOCAL ||
         std::ranges::count(list_local_addresses(), address, &LocalAddress::address) != 0;
}

}  // namespace syntick::server
