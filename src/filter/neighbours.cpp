#include "filter/neighbours.hpp"

#include <linux/neighbour.h>
#include <linux/rtnetlink.h>

#include <algorithm>
#include <system_error>

#include "base/netlink.hpp"

namespace syntick {
namespace {

// By default Linux stops sending to a neighbour, BFD included, after 3 probes without a reply. These further
// ones are multicast, so they also find a new MAC address.
constexpr uint32_t kMulticastReprobeCount = 255;

void extend_neighbour_probing(uint32_t link_index) {
  constexpr std::pair<uint8_t, const char*> kTables[] = {{AF_INET, "arp_cache"}, {AF_INET6, "ndisc_cache"}};
  for (const auto& table : kTables) {
    const auto add_attributes = [&](nlmsghdr& message) {
      mnl_attr_put_strz(&message, NDTA_NAME, table.second);
      nlattr* parameters = mnl_attr_nest_start(&message, NDTA_PARMS);
      mnl_attr_put_u32(&message, NDTPA_IFINDEX, link_index);
      mnl_attr_put_u32(&message, NDTPA_MCAST_REPROBES, kMulticastReprobeCount);
      mnl_attr_nest_end(&message, parameters);
    };
    try {
      NetlinkSocket(NETLINK_ROUTE)
          .request_object(RTM_SETNEIGHTBL, ndtmsg{table.first, 0, 0}, "set mcast_resolicit", {},
                          add_attributes);
    } catch (const std::system_error& error) {
      // The link lacks that address family, or was just removed.
      if (error.code() != std::errc::no_such_file_or_directory) throw;
    }
  }
}

}  // namespace

void NeighbourProbing::extend_for_links(const std::vector<Interface>& links) {
  if (std::ranges::equal(links, link_indexes_, {}, &Interface::index)) return;
  for (const Interface& link : links) extend_neighbour_probing(link.index);
  link_indexes_.clear();
  for (const Interface& link : links) link_indexes_.push_back(link.index);
}

}  // namespace syntick
