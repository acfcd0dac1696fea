#include "server/reply_routes.hpp"

#include <bpf/bpf.h>
#include <linux/rtnetlink.h>
#include <netinet/in.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <set>

#include "base/endpoint.hpp"
#include "base/services.hpp"
#include "server/routes.hpp"

namespace syntick::server {
namespace {

constexpr unsigned kRouteGroups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR | RTMGRP_IPV4_ROUTE |
                                  RTMGRP_IPV6_ROUTE | RTMGRP_IPV4_RULE | 1U << (RTNLGRP_IPV6_RULE - 1);

// The bits of a RouteKey that precede its address.
constexpr uint32_t kFamilyBitCount = 32;

// The destinations of one family that some route or rule names. Between them, no lookup changes its result.
struct Prefixes {
  std::set<ReplyRoutes::Key> keys;
  std::set<uint32_t> lengths;
  bool depends_on_source = false;
};

// `host` with its leading bits replaced by those of `prefix`.
Address replace_prefix(Address host, const Address& prefix, uint32_t prefix_length) {
  for (int index = 0; index < 4; ++index) {
    const int bit_count = std::clamp(static_cast<int>(prefix_length - kFamilyBitCount) - 32 * index, 0, 32);
    const uint32_t mask = htonl(static_cast<uint32_t>(~uint64_t{0} << (32 - bit_count)));
    host.words[index] = (prefix.words[index] & mask) | (host.words[index] & ~mask);
  }
  return host;
}

// Of larger tables, the shortest prefixes are kept. A rule's header and destination have a route's layout.
Prefixes list_prefixes(uint8_t family) {
  const bool is_ipv4 = family == AF_INET;
  Prefixes prefixes;
  const auto add_prefix = [&](const nlmsghdr& reply) {
    const auto& header = *static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&reply));
    if (header.rtm_family != family) return;
    uint8_t bytes[sizeof(Address)] = {};
    if (const nlattr* destination = parse_attributes(reply, sizeof(header))[RTA_DST]) {
      std::memcpy(bytes, mnl_attr_get_payload(destination), mnl_attr_get_payload_len(destination));
    }
    const uint32_t length = kFamilyBitCount + (is_ipv4 ? 96 : 0) + header.rtm_dst_len;
    const Address prefix = is_ipv4 ? Address::load_ipv4(bytes) : Address::load_ipv6(bytes);
    prefixes.keys.insert(
        std::bit_cast<ReplyRoutes::Key>(RouteKey{length, is_ipv4, replace_prefix({}, prefix, length)}));
    prefixes.lengths.insert(length);
    prefixes.depends_on_source |= header.rtm_src_len != 0;
    if (prefixes.keys.size() > kMaxRouteCount / 2) prefixes.keys.erase(std::prev(prefixes.keys.end()));
  };
  rtmsg request{};
  request.rtm_family = family;
  for (const uint16_t type : {RTM_GETROUTE, RTM_GETRULE}) {
    NetlinkSocket(NETLINK_ROUTE).request_dump(type, request, "list the routes and their rules", add_prefix);
  }
  return prefixes;
}

// An address whose longest prefix is `key`. Nothing if longer prefixes cover all that are tried.
std::optional<Address> find_example_address(const RouteKey& key, const Prefixes& prefixes) {
  constexpr const char* kIpv4Hosts[] = {"198.51.100.1:1", "198.18.219.102:1", "203.0.113.171:1"};
  constexpr const char* kIpv6Hosts[] = {"[2001:db8:ffff::1]:1", "[2001:db8:5555:5555::5556]:1",
                                        "[2001:db8:aaaa:aaaa::aaab]:1"};
  for (const char* host : key.is_ipv4 ? kIpv4Hosts : kIpv6Hosts) {
    const Address address = replace_prefix(parse_endpoint(host).address, key.address, key.prefix_length);
    const auto covers_address = [&](uint32_t length) {
      return prefixes.keys.contains(std::bit_cast<ReplyRoutes::Key>(
          RouteKey{length, key.is_ipv4, replace_prefix({}, address, length)}));
    };
    if (std::none_of(prefixes.lengths.upper_bound(key.prefix_length), prefixes.lengths.end(),
                     covers_address)) {
      return address;
    }
  }
  return std::nullopt;
}

// 0 unless the replies of all `sources` leave by the same interface. Linux then answers the client's SYN.
uint32_t find_common_interface(const Address& client, const std::vector<std::optional<Address>>& sources) {
  std::set<uint32_t> interface_indexes;
  for (const std::optional<Address>& source : sources) {
    const Route route = look_up_route(client, source);
    interface_indexes.insert(route.type == RTN_UNICAST ? route.interface_index : 0);
  }
  return interface_indexes.size() == 1 ? *interface_indexes.begin() : 0;
}

// Linux evaluates its own rules and tables, for one address of each prefix.
void add_routes(uint8_t family, const std::vector<Address>& addresses,
                const std::function<void()>& report_progress, std::map<ReplyRoutes::Key, uint32_t>& routes) {
  std::vector<std::optional<Address>> sources;
  std::ranges::copy_if(addresses, std::back_inserter(sources),
                       [&](const Address& address) { return get_family(address) == family; });
  if (sources.empty()) return;
  const Prefixes prefixes = list_prefixes(family);
  if (!prefixes.depends_on_source) sources = {std::nullopt};
  for (const ReplyRoutes::Key& key : prefixes.keys) {
    report_progress();
    const std::optional<Address> client = find_example_address(std::bit_cast<RouteKey>(key), prefixes);
    routes[key] = client ? find_common_interface(*client, sources) : 0;
  }
}

}  // namespace

ReplyRoutes::ReplyRoutes(int route_map)
    : route_map_(route_map), notifications_(NETLINK_ROUTE, kRouteGroups) {}

void ReplyRoutes::update_routes(const ServiceSet& services, const std::function<void()>& report_progress) {
  std::vector<Address> sources;
  for (const Service& service : list_services(services)) {
    if (std::ranges::count(sources, service.address) == 0) sources.push_back(service.address);
  }
  if (!notifications_.discard_notifications() && sources == sources_) return;
  sources_.clear();  // so that a failure is retried
  std::map<Key, uint32_t> routes;
  for (const uint8_t family : {AF_INET, AF_INET6}) add_routes(family, sources, report_progress, routes);

  // New routes come first, so that a replaced route leaves no gap, and again last, if the map was full.
  const auto write_routes = [&] {
    for (const auto& [key, interface_index] : routes)
      bpf_map_update_elem(route_map_, &key, &interface_index, BPF_ANY);
  };
  write_routes();
  for (const auto& [key, interface_index] : routes_) {
    if (!routes.contains(key)) bpf_map_delete_elem(route_map_, &key);
  }
  if (routes.size() + routes_.size() > kMaxRouteCount) write_routes();
  routes_ = std::move(routes);
  sources_ = std::move(sources);
}

}  // namespace syntick::server
