#include "server/routes.hpp"

#include <ifaddrs.h>
#include <linux/rtnetlink.h>
#include <netinet/in.h>

#include <algorithm>

#include "base/system_call.hpp"

namespace syntick::server {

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
  NetlinkSocket socket(NETLINK_ROUTE);
  return look_up_route(socket, {address}).type == RTN_LOCAL ||
         std::ranges::count(list_local_addresses(), address) != 0;
}

}  // namespace syntick::server
