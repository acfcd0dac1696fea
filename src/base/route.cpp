#include "base/route.hpp"

#include <linux/rtnetlink.h>

#include <algorithm>
#include <system_error>

namespace syntick {
namespace {

// For each kind of rejecting route, a foreign source, a missing device and a kernel without IPv6.
constexpr int kNoRouteErrors[] = {ENETUNREACH,   EHOSTUNREACH, EACCES,   EINVAL,     EAGAIN,      ESRCH,
                                  EADDRNOTAVAIL, ENODEV,       ENETDOWN, EOPNOTSUPP, EAFNOSUPPORT};

// `attributes` points to the `size` bytes of those of a route, or of one of its next hops.
void add_path(uint8_t family, uint32_t interface_index, const void* attributes, size_t size, Route& route) {
  Route::Path path{interface_index, std::nullopt};
  const char* end = static_cast<const char*>(attributes) + size;
  for (const auto* attribute = static_cast<const nlattr*>(attributes);
       mnl_attr_ok(attribute, static_cast<int>(end - reinterpret_cast<const char*>(attribute)));
       attribute = mnl_attr_next(attribute)) {
    const void* payload = mnl_attr_get_payload(attribute);
    const uint16_t type = mnl_attr_get_type(attribute);
    if (type == RTA_ENCAP) return;
    if (type == RTA_OIF) path.interface_index = mnl_attr_get_u32(attribute);
    if (type == RTA_GATEWAY) path.gateway = load_address(family, payload);
    if (type == RTA_VIA) {
      const auto& via = *static_cast<const rtvia*>(payload);
      path.gateway = load_address(via.rtvia_family, via.rtvia_addr);
    }
  }
  if (path.interface_index != 0) route.paths.push_back(path);
}

// `reply` is an RTM_NEWROUTE message.
Route parse_route(const nlmsghdr& reply) {
  const auto& header = get_header<rtmsg>(reply);
  Route route{header.rtm_type,
              {},
              header.rtm_dst_len,
              header.rtm_type == RTN_UNICAST && header.rtm_protocol == RTPROT_KERNEL};
  const nlattr* multipath = parse_attributes(reply, sizeof(header))[RTA_MULTIPATH];
  if (multipath == nullptr) {
    add_path(header.rtm_family, 0, &header + 1, mnl_nlmsg_get_payload_len(&reply) - sizeof(header), route);
    return route;
  }
  const auto* hops = static_cast<const uint8_t*>(mnl_attr_get_payload(multipath));
  for (size_t offset = 0; offset < mnl_attr_get_payload_len(multipath);) {
    const auto& hop = *reinterpret_cast<const rtnexthop*>(hops + offset);
    if ((hop.rtnh_flags & (RTNH_F_DEAD | RTNH_F_LINKDOWN)) == 0)
      add_path(header.rtm_family, hop.rtnh_ifindex, &hop + 1, hop.rtnh_len - sizeof(hop), route);
    offset += RTNH_ALIGN(hop.rtnh_len);
  }
  return route;
}

Route request_route(NetlinkSocket& socket, const RouteQuery& query, uint32_t flags) {
  const uint32_t size = query.destination.is_ipv4() ? 4 : 16;
  rtmsg request{};
  request.rtm_family = get_family(query.destination);
  request.rtm_dst_len = 8 * size;
  request.rtm_src_len = query.source ? 8 * size : 0;
  request.rtm_tos = query.traffic_class;
  request.rtm_flags = flags;
  Route route{RTN_UNREACHABLE};
  try {
    socket.request_object(
        RTM_GETROUTE, request, "look up a route", [&](const nlmsghdr& reply) { route = parse_route(reply); },
        [&](nlmsghdr& message) {
          mnl_attr_put(&message, RTA_DST, size, query.destination.words + 4 - size / 4);
          if (query.source) mnl_attr_put(&message, RTA_SRC, size, query.source->words + 4 - size / 4);
          mnl_attr_put_u8(&message, RTA_IP_PROTO, IPPROTO_TCP);
          mnl_attr_put_u16(&message, RTA_SPORT, htons(query.source_port));
          mnl_attr_put_u16(&message, RTA_DPORT, htons(query.destination_port));
          mnl_attr_put_u32(&message, RTA_MARK, query.mark);
          mnl_attr_put_u32(&message, RTA_UID, query.user_id);
          mnl_attr_put_u32(&message, RTA_OIF, query.bound_interface_index);
        });
  } catch (const std::system_error& error) {
    if (std::ranges::count(kNoRouteErrors, error.code().value()) == 0) throw;
    return {RTN_UNREACHABLE};
  }
  return route;
}

}  // namespace

uint8_t get_family(const Address& address) { return address.is_ipv4() ? AF_INET : AF_INET6; }

Address load_address(int family, const void* address) {
  const auto* bytes = static_cast<const uint8_t*>(address);
  return family == AF_INET ? Address::load_ipv4(bytes) : Address::load_ipv6(bytes);
}

Prefix load_prefix(int family, const void* address, uint32_t length) {
  constexpr Address kZeros{};
  return {load_address(family, address == nullptr ? kZeros.words : address),
          length + (family == AF_INET ? 96 : 0)};
}

Prefix load_prefix(int family, const nlattr* address, uint32_t length) {
  return load_prefix(family, address == nullptr ? nullptr : mnl_attr_get_payload(address), length);
}

Route look_up_route(NetlinkSocket& socket, const RouteQuery& query) {
  // All next hops, instead of one that a hash selects. With nexthop_compat_mode=0, Linux lists none.
  Route route{RTN_UNICAST};
  try {
    route = request_route(socket, query, RTM_F_FIB_MATCH);
  } catch (const std::system_error& error) {
    // Linux's reply has room for about 200 next hops.
    if (error.code() != std::errc::message_size) throw;
  }
  if (route.type == RTN_UNICAST && route.paths.empty()) route.paths = request_route(socket, query, 0).paths;
  return route;
}

}  // namespace syntick
