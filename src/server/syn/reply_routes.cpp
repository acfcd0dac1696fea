#include "server/syn/reply_routes.hpp"

#include <bpf/bpf.h>
#include <linux/rtnetlink.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <sys/epoll.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <set>

#include "base/endpoint.hpp"
#include "base/services.hpp"
#include "base/system_call.hpp"
#include "server/host/routing_policy.hpp"

namespace syntick::server {
namespace {

constexpr unsigned kRouteGroups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR | RTMGRP_IPV4_ROUTE |
                                  RTMGRP_IPV6_ROUTE | RTMGRP_IPV4_RULE | 1U << (RTNLGRP_IPV6_RULE - 1) |
                                  1U << (RTNLGRP_NEXTHOP - 1);

// The bits of a RouteKey that precede its address.
constexpr uint32_t kFamilyBitCount = 32;

// The destinations of one family that some route, rule or policy names. Between them, no lookup changes its
// result.
struct Prefixes {
  std::set<ReplyRoutes::Key> keys;
  std::set<uint32_t> lengths;
  // Those of `keys` that stand for longer prefixes, for which there is no room.
  std::set<ReplyRoutes::Key> summaries;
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

ReplyRoutes::Key make_key(uint32_t length, uint32_t is_ipv4, const Address& address) {
  return std::bit_cast<ReplyRoutes::Key>(RouteKey{length, is_ipv4, replace_prefix({}, address, length)});
}

void add_key(const ReplyRoutes::Key& key, Prefixes& prefixes) {
  prefixes.keys.insert(key);
  prefixes.lengths.insert(std::bit_cast<RouteKey>(key).prefix_length);
}

// In a larger table, the longest prefixes are replaced by their blocks.
void add_prefix(const Prefix& prefix, bool is_ipv4, Prefixes& prefixes) {
  add_key(make_key(kFamilyBitCount + prefix.length, is_ipv4, prefix.address), prefixes);
  while (prefixes.keys.size() > kMaxRouteCount / 2) {
    const auto longest =
        std::bit_cast<RouteKey>(prefixes.keys.extract(std::prev(prefixes.keys.end())).value());
    const ReplyRoutes::Key block =
        make_key(kFamilyBitCount + (is_ipv4 ? 96 : 0) + kRouteBlockBitCount, is_ipv4, longest.address);
    add_key(block, prefixes);
    prefixes.summaries.insert(block);
  }
}

Prefixes list_route_prefixes(uint8_t family) {
  Prefixes prefixes;
  rtmsg request{};
  request.rtm_family = family;
  NetlinkSocket socket(NETLINK_ROUTE);
  socket.allow_concurrent_changes();  // their notifications lead to another update
  socket.request_dump(RTM_GETROUTE, request, "list the routes", [&](const nlmsghdr& reply) {
    const auto& header = get_header<rtmsg>(reply);
    if (header.rtm_family != family) return;
    NetlinkAttributes attributes = parse_attributes(reply, sizeof(header));
    add_prefix(load_prefix(family, attributes[RTA_DST], header.rtm_dst_len), family == AF_INET, prefixes);
  });
  return prefixes;
}

// The length of the shortest of `prefixes` for `address` that has at least `min_length`.
std::optional<uint32_t> find_covering_length(const Prefixes& prefixes, uint32_t min_length, uint32_t is_ipv4,
                                             const Address& address) {
  const auto end = prefixes.lengths.end();
  const auto match = std::find_if(prefixes.lengths.lower_bound(min_length), end, [&](uint32_t length) {
    return prefixes.keys.contains(make_key(length, is_ipv4, address));
  });
  return match == end ? std::nullopt : std::optional(*match);
}

// The first address after `prefix`. Nothing at the end of the address space.
std::optional<Address> get_next_address(const Address& prefix, uint32_t prefix_length) {
  Address address = replace_prefix({{UINT32_MAX, UINT32_MAX, UINT32_MAX, UINT32_MAX}}, prefix, prefix_length);
  for (int index = 3; index >= 0; --index) {
    address.words[index] = htonl(ntohl(address.words[index]) + 1);
    if (address.words[index] != 0) return address;
  }
  return std::nullopt;
}

// An address whose longest prefix is `key`. Nothing if longer prefixes cover all of them.
std::optional<Address> find_example_address(const RouteKey& key, const Prefixes& prefixes) {
  // The first host is an ordinary unicast address also for a default route. The second starts at the bottom.
  constexpr const char* kIpv4Hosts[] = {"198.51.100.1:1", "0.0.0.1:1"};
  constexpr const char* kIpv6Hosts[] = {"[2001:db8:ffff::1]:1", "[::1]:1"};
  for (const char* host : key.is_ipv4 ? kIpv4Hosts : kIpv6Hosts) {
    std::optional address = replace_prefix(parse_endpoint(host).address, key.address, key.prefix_length);
    while (address && replace_prefix({}, *address, key.prefix_length) == key.address) {
      const auto length = find_covering_length(prefixes, key.prefix_length + 1, key.is_ipv4, *address);
      if (!length) return address;
      address = get_next_address(*address, *length);
    }
  }
  return std::nullopt;
}

// That of the first of `rules.queries` that has a path. Adds every path's interface to `interface_indexes`.
NextHop find_next_hop(NetlinkSocket& socket, const Address& client, const RoutingRules& rules,
                      uint32_t service_interface_index, std::set<uint32_t>& interface_indexes) {
  bool is_ambiguous = !rules.are_queries_complete;
  std::vector<Route::Path> paths;
  for (RouteQuery query : rules.queries) {
    query.destination = client;
    const Route route = look_up_route(socket, query);
    if (route.type == RTN_LOCAL && query.mark != 0) continue;  // TPROXY's mark, for incoming packets
    for (const Route::Path& path : route.paths) {
      // A host may have hundreds of containers, each with an interface and a route for one address.
      if (path.gateway || route.prefix_length < (client.is_ipv4() ? 32 : 128))
        interface_indexes.insert(path.interface_index);
    }
    if (paths.empty() && route.type == RTN_UNICAST) paths = route.paths;
    if (route.type != RTN_UNICAST || paths.empty() || paths != route.paths) is_ambiguous = true;
  }
  NextHop next_hop{};
  if (paths.empty()) return next_hop;
  const auto own_path = std::ranges::find(paths, service_interface_index, &Route::Path::interface_index);
  const auto& [interface_index, gateway] = own_path == paths.end() ? paths.front() : *own_path;
  next_hop.interface_index = interface_index;
  if (gateway) next_hop.gateway = make_neighbour(*gateway);
  next_hop.is_ambiguous = is_ambiguous;
  next_hop.is_multipath = paths.size() > 1;
  next_hop.suits_bound_listener = !rules.has_output_interface_rule;
  return next_hop;
}

std::set<uint32_t> list_ethernet_interfaces() {
  std::set<uint32_t> indexes;
  NetlinkSocket socket(NETLINK_ROUTE);
  socket.allow_concurrent_changes();  // their notifications lead to another update
  socket.request_dump(RTM_GETLINK, ifinfomsg{}, "list the network interfaces", [&](const nlmsghdr& reply) {
    const auto& link = get_header<ifinfomsg>(reply);
    if (link.ifi_type == ARPHRD_ETHER) indexes.insert(link.ifi_index);
  });
  return indexes;
}

// Linux evaluates its own rules and tables, for one address of each prefix. `services` are of one family.
void add_routes(std::span<const Service> services, const std::vector<Prefix>& ipsec_clients,
                uint32_t interface_index, std::set<uint32_t>& interface_indexes,
                ReplyRoutes::Routes& routes) {
  const bool is_ipv4 = services.front().address.is_ipv4();
  const RoutingRules rules = read_routing_rules(services);
  Prefixes prefixes = list_route_prefixes(get_family(services.front().address));
  Prefixes excluded;  // their clients get no route
  for (const Prefix& prefix : rules.destinations) add_prefix(prefix, is_ipv4, prefixes);
  for (const Prefix& prefix : ipsec_clients) {
    add_prefix(prefix, is_ipv4, prefixes);
    add_prefix(prefix, is_ipv4, excluded);
  }
  for (const ReplyRoutes::Key& block : prefixes.summaries) add_key(block, excluded);
  const std::set<uint32_t> ethernet_indexes = list_ethernet_interfaces();
  NetlinkSocket socket(NETLINK_ROUTE);
  for (const ReplyRoutes::Key& key : prefixes.keys) {
    NextHop& next_hop = routes[key];
    const std::optional<Address> client = find_example_address(std::bit_cast<RouteKey>(key), prefixes);
    if (!client || find_covering_length(excluded, 0, is_ipv4, *client)) continue;
    next_hop = find_next_hop(socket, *client, rules, interface_index, interface_indexes);
    next_hop.is_ethernet = ethernet_indexes.contains(next_hop.interface_index);
  }
}

// `routes` is sorted by prefix length, so each overrides those that contain it.
void store_blocks(const std::map<ReplyRoutes::Key, uint16_t>& routes, RouteTable& table) {
  std::vector<std::array<uint16_t, kRouteBlockCount>> blocks(2);
  for (const auto& [words, index] : routes) {
    const auto key = std::bit_cast<RouteKey>(words);
    const uint32_t length = key.prefix_length - kFamilyBitCount - (key.is_ipv4 ? 96 : 0);
    std::fill_n(&blocks[key.is_ipv4][get_route_block(key.address, key.is_ipv4)],
                kRouteBlockCount >> std::min(length, kRouteBlockBitCount),
                length > kRouteBlockBitCount ? 0 : index);
  }
  for (const int is_ipv4 : {0, 1}) {
    for (uint32_t block = 0; block < kRouteBlockCount; ++block)
      std::atomic_ref(table.blocks[is_ipv4][block]).store(blocks[is_ipv4][block], std::memory_order_release);
  }
}

}  // namespace

ReplyRoutes::ReplyRoutes(const BpfObject& object, uint32_t interface_index)
    : interface_index_(interface_index),
      route_map_(object.get_map_descriptor("routes")),
      table_(object.map_value<RouteTable>("route_table")),
      epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll instance")),
      route_notifications_(NETLINK_ROUTE, kRouteGroups),
      ipsec_notifications_(subscribe_to_ipsec_policies()) {
  const auto watch_socket = [&](const NetlinkSocket& socket) {
    epoll_event event{EPOLLIN, {}};
    check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket.get_descriptor(), &event),
                      "cannot watch a netlink socket");
  };
  watch_socket(route_notifications_);
  if (ipsec_notifications_) watch_socket(*ipsec_notifications_);
}

bool ReplyRoutes::update_routes(const ServiceSet& service_set) {
  std::vector<Service> all_services = list_services(service_set);
  const bool has_new_policy = ipsec_notifications_ && ipsec_notifications_->discard_notifications();
  if (!route_notifications_.discard_notifications() && !has_new_policy && all_services == services_)
    return false;
  services_.clear();  // so that a failure is retried
  interface_indexes_ = {interface_index_};
  Routes routes;
  for (const bool is_ipv4 : {true, false}) {
    std::vector<Service> services = all_services;
    std::erase_if(services, [&](const Service& service) { return service.address.is_ipv4() != is_ipv4; });
    if (services.empty()) continue;
    add_routes(services, ipsec_notifications_ ? list_ipsec_clients(services) : std::vector<Prefix>(),
               interface_index_, interface_indexes_, routes);
  }
  store_routes(routes);
  services_ = std::move(all_services);
  return true;
}

// Returns its index, or 0 if the table is full. Indexes rotate, since a freed entry may still have a reader.
uint16_t ReplyRoutes::store_next_hop(const Value& next_hop) {
  if (const auto entry = next_hop_indexes_.find(next_hop); entry != next_hop_indexes_.end())
    return entry->second;
  if (next_hop == Value{} || next_hop_indexes_.size() == kMaxNextHopCount - 1) return 0;
  uint16_t& index = last_next_hop_index_;
  do {
    index = index % (kMaxNextHopCount - 1) + 1;
  } while (table_->entries[index].next_hop.interface_index != 0);
  table_->entries[index].next_hop = std::bit_cast<NextHop>(next_hop);
  return next_hop_indexes_[next_hop] = index;
}

void ReplyRoutes::store_routes(const Routes& routes) {
  std::map<Key, uint16_t> indexes;
  std::set<uint16_t> used_indexes;
  for (const auto& [key, next_hop] : routes)
    used_indexes.insert(indexes[key] = store_next_hop(std::bit_cast<Value>(next_hop)));
  // New routes come first, so that a replaced route leaves no gap, and again last, if the map was full.
  const auto write_routes = [&] {
    for (const auto& [key, index] : indexes) bpf_map_update_elem(route_map_, &key, &index, BPF_ANY);
  };
  write_routes();
  for (const auto& [key, index] : routes_) {
    if (!indexes.contains(key)) bpf_map_delete_elem(route_map_, &key);
  }
  if (indexes.size() + routes_.size() > kMaxRouteCount) write_routes();
  routes_ = std::move(indexes);
  store_blocks(routes_, *table_);
  for (const auto& [next_hop, index] : std::exchange(next_hop_indexes_, {})) {
    if (used_indexes.contains(index)) {
      next_hop_indexes_.emplace(next_hop, index);
    } else {
      table_->entries[index].next_hop.interface_index = 0;
    }
  }
  ++std::atomic_ref(table_->version);
}

}  // namespace syntick::server
