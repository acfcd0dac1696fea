#include "server/reply_routes.hpp"

#include <bpf/bpf.h>
#include <linux/rtnetlink.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/endpoint.hpp"
#include "base/services.hpp"
#include "bpf/object.hpp"

namespace syntick::kernel {
namespace {

constexpr unsigned kRouteGroups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR | RTMGRP_IPV4_ROUTE |
                                  RTMGRP_IPV6_ROUTE | RTMGRP_IPV4_RULE | 1U << (RTNLGRP_IPV6_RULE - 1);

uint8_t get_family(const Address& address) { return address.is_ipv4() ? AF_INET : AF_INET6; }

uint32_t get_number(const NetlinkAttributes& attributes, uint16_t type) {
  const auto attribute = attributes.find(type);
  return attribute == attributes.end() ? 0 : mnl_attr_get_u32(attribute->second);
}

// The table that routes packets from `source` to the Internet. The destination is only looked up.
uint32_t find_routing_table(const Address& source) {
  const Address destination =
      parse_endpoint(source.is_ipv4() ? "198.51.100.1:1" : "[2001:db8:ffff::1]:1").address;
  const uint32_t size = source.is_ipv4() ? 4 : 16;
  rtmsg request{};
  request.rtm_family = get_family(source);
  request.rtm_src_len = request.rtm_dst_len = 8 * size;
  request.rtm_flags = source.is_ipv4() ? RTM_F_LOOKUP_TABLE : 0;
  uint32_t table = RT_TABLE_MAIN;
  try {
    NetlinkSocket(NETLINK_ROUTE)
        .request_dump(
            RTM_GETROUTE, request, "look up a route",
            [&](const nlmsghdr& reply) {
              table = get_number(parse_attributes(reply, sizeof(rtmsg)), RTA_TABLE);
            },
            [&](nlmsghdr& message) {
              message.nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK;
              mnl_attr_put(&message, RTA_SRC, size, source.words + 4 - size / 4);
              mnl_attr_put(&message, RTA_DST, size, destination.words + 4 - size / 4);
            });
  } catch (const std::system_error&) {
    return RT_TABLE_MAIN;  // there is no default route, or `source` is not assigned yet
  }
  return table;
}

// Of a multipath route, any live next hop will do.
uint32_t get_output_interface(const NetlinkAttributes& attributes) {
  const auto multipath = attributes.find(RTA_MULTIPATH);
  if (multipath == attributes.end()) return get_number(attributes, RTA_OIF);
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

ReplyRoutes::ReplyRoutes(int route_map)
    : route_map_(route_map), notifications_(NETLINK_ROUTE, kRouteGroups) {}

void ReplyRoutes::update_routes(const ServiceSet& services) {
  std::vector<Address> sources;  // one for each family
  for (const Service& service : list_services(services)) {
    if (std::ranges::count(sources, get_family(service.address), get_family) == 0)
      sources.push_back(service.address);
  }
  if (!notifications_.discard_notifications() && sources == sources_) return;
  sources_.clear();  // so that a failure is retried
  std::map<Key, Route> routes;
  for (const Address& source : sources) read_routes(source, routes);

  // New routes come first, so that a replaced route leaves no gap, and again last, if the map was full.
  const auto write_routes = [&] {
    for (const auto& [key, route] : routes)
      bpf_map_update_elem(route_map_, &key, &route.interface_index, BPF_ANY);
  };
  write_routes();
  for (const auto& [key, route] : routes_) {
    if (!routes.contains(key)) bpf_map_delete_elem(route_map_, &key);
  }
  if (routes.size() + routes_.size() > kMaxRouteCount) write_routes();
  routes_ = std::move(routes);
  sources_ = std::move(sources);
}

// Of a larger table, the shortest prefixes are kept. A client that they miss gets Linux's own handshake.
void ReplyRoutes::read_routes(const Address& source, std::map<Key, Route>& routes) {
  const uint32_t table = find_routing_table(source);
  rtmsg request{};
  request.rtm_family = get_family(source);
  NetlinkSocket(NETLINK_ROUTE)
      .request_dump(RTM_GETROUTE, request, "list the routes", [&](const nlmsghdr& reply) {
        const auto& header = *static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&reply));
        const NetlinkAttributes attributes = parse_attributes(reply, sizeof(header));
        if (get_number(attributes, RTA_TABLE) != table ||
            (header.rtm_flags & (RTM_F_CLONED | RTNH_F_DEAD)) != 0)
          return;
        uint8_t prefix[sizeof(Address)] = {};
        if (const auto destination = attributes.find(RTA_DST); destination != attributes.end()) {
          std::memcpy(prefix, mnl_attr_get_payload(destination->second),
                      mnl_attr_get_payload_len(destination->second));
        }
        const bool is_ipv4 = source.is_ipv4();
        const RouteKey key{(is_ipv4 ? 128U : 32U) + header.rtm_dst_len, is_ipv4,
                           is_ipv4 ? Address::load_ipv4(prefix) : Address::load_ipv6(prefix)};
        const Route route{header.rtm_type == RTN_UNICAST ? get_output_interface(attributes) : 0,
                          get_number(attributes, RTA_PRIORITY)};
        Route& best = routes.try_emplace(std::bit_cast<Key>(key), route).first->second;
        if (route.metric < best.metric) best = route;
        if (routes.size() > kMaxRouteCount) routes.erase(std::prev(routes.end()));
      });
}

}  // namespace syntick::kernel
