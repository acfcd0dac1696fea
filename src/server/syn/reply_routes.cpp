#include "server/syn/reply_routes.hpp"

#include <bpf/bpf.h>
#include <linux/rtnetlink.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <sys/epoll.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <ranges>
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
  // Only if the rules' queries are incomplete: the routes of every table that a rule names.
  std::multimap<ReplyRoutes::Key, Route> routes;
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

// Of larger tables, the shortest prefixes are kept.
void add_prefix(const Prefix& prefix, bool is_ipv4, Prefixes& prefixes,
                std::optional<Route> route = std::nullopt) {
  const uint32_t length = kFamilyBitCount + prefix.length;
  const ReplyRoutes::Key key = make_key(length, is_ipv4, prefix.address);
  prefixes.keys.insert(key);
  prefixes.lengths.insert(length);
  if (route) prefixes.routes.emplace(key, std::move(*route));
  if (prefixes.keys.size() > kMaxRouteCount / 2)
    prefixes.routes.erase(prefixes.keys.extract(std::prev(prefixes.keys.end())).value());
}

Prefixes list_route_prefixes(uint8_t family, const RoutingRules& rules) {
  Prefixes prefixes;
  rtmsg request{};
  request.rtm_family = family;
  NetlinkSocket socket(NETLINK_ROUTE);
  socket.allow_concurrent_changes();  // their notifications lead to another update
  socket.request_dump(RTM_GETROUTE, request, "list the routes", [&](const nlmsghdr& reply) {
    const auto& header = *static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&reply));
    if (header.rtm_family != family) return;
    NetlinkAttributes attributes = parse_attributes(reply, sizeof(header));
    const nlattr* table = attributes[RTA_TABLE];
    const bool is_candidate =
        !rules.are_queries_complete &&
        rules.tables.contains(table != nullptr ? mnl_attr_get_u32(table) : header.rtm_table);
    add_prefix(load_prefix(family, attributes[RTA_DST], header.rtm_dst_len), family == AF_INET, prefixes,
               is_candidate ? std::optional(parse_route(reply)) : std::nullopt);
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

const Route::Path& select_path(const std::vector<Route::Path>& paths, uint32_t service_interface_index) {
  const auto path = std::ranges::find(paths, service_interface_index, &Route::Path::interface_index);
  return path == paths.end() ? paths.front() : *path;
}

// One for each route that a connection may have. The first is that of the first of `rules.queries` that has a
// path. Adds every path's interface to `interface_indexes`.
std::vector<NextHop> find_next_hops(NetlinkSocket& socket, const Address& client, const RoutingRules& rules,
                                    const Prefixes& prefixes, uint32_t service_interface_index,
                                    std::set<uint32_t>& interface_indexes) {
  bool is_ambiguous = !rules.are_queries_complete;
  bool has_unknown_path = false;
  std::vector<Route::Path> paths;
  std::vector<Route::Path> selected_paths;
  std::vector<Route::Path> multipath_legs;
  const auto add_route = [&](const Route& route) {
    if (route.type != RTN_UNICAST) return;
    has_unknown_path |= route.paths.empty();
    if (route.paths.empty()) return;
    const Route::Path& path = select_path(route.paths, service_interface_index);
    if (std::ranges::count(selected_paths, path) == 0) selected_paths.push_back(path);
    if (route.paths.size() > 1) std::ranges::copy(route.paths, std::back_inserter(multipath_legs));
  };
  std::vector<RouteQuery> bound_queries;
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
    add_route(route);
    if (rules.has_output_interface_rule || route.paths.empty() ||
        select_path(route.paths, service_interface_index).interface_index != service_interface_index) {
      bound_queries.emplace_back(query).bound_interface_index = service_interface_index;
    }
  }
  for (const RouteQuery& query : bound_queries) add_route(look_up_route(socket, query));
  // Whatever the rules select, it is one of their tables' routes that cover the client.
  if (!rules.are_queries_complete) {
    for (const uint32_t length : prefixes.lengths) {
      const auto [first, end] = prefixes.routes.equal_range(make_key(length, client.is_ipv4(), client));
      for (const auto& [key, route] : std::ranges::subrange(first, end)) add_route(route);
    }
  }
  if (selected_paths.empty()) return {};
  const size_t route_count = selected_paths.size();
  // The selected leg's gateway may be dead. Any live leg reaches the client, so the list may omit some.
  for (const Route::Path& leg : multipath_legs) {
    if (selected_paths.size() <= kMaxAlternativeCount && std::ranges::count(selected_paths, leg) == 0)
      selected_paths.push_back(leg);
  }

  std::vector<NextHop> next_hops(std::min<size_t>(selected_paths.size(), 1 + kMaxAlternativeCount));
  for (size_t index = 0; index < next_hops.size(); ++index) {
    const auto& [interface_index, gateway] = selected_paths[index];
    next_hops[index].interface_index = interface_index;
    next_hops[index].is_additional_leg = index >= route_count;
    if (gateway) next_hops[index].gateway = make_neighbour(*gateway);
  }
  NextHop& first = next_hops.front();
  first.is_ambiguous = is_ambiguous || paths.empty();
  first.has_unknown_alternative = has_unknown_path || next_hops.size() < selected_paths.size();
  first.is_multipath = paths.size() > 1;
  first.is_service_interface = first.interface_index == service_interface_index;
  first.suits_bound_listener = first.is_service_interface && !rules.has_output_interface_rule;
  return next_hops;
}

std::set<uint32_t> list_ethernet_interfaces() {
  std::set<uint32_t> indexes;
  NetlinkSocket socket(NETLINK_ROUTE);
  socket.allow_concurrent_changes();  // their notifications lead to another update
  socket.request_dump(RTM_GETLINK, ifinfomsg{}, "list the network interfaces", [&](const nlmsghdr& reply) {
    const auto& link = *static_cast<const ifinfomsg*>(mnl_nlmsg_get_payload(&reply));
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
  Prefixes prefixes = list_route_prefixes(get_family(services.front().address), rules);
  Prefixes ipsec_prefixes;
  for (const Prefix& prefix : rules.destinations) add_prefix(prefix, is_ipv4, prefixes);
  for (const Prefix& prefix : ipsec_clients) {
    add_prefix(prefix, is_ipv4, prefixes);
    add_prefix(prefix, is_ipv4, ipsec_prefixes);
  }
  const std::set<uint32_t> ethernet_indexes = list_ethernet_interfaces();
  NetlinkSocket socket(NETLINK_ROUTE);
  for (const ReplyRoutes::Key& key : prefixes.keys) {
    std::vector<NextHop>& next_hops = routes[key];
    const std::optional<Address> client = find_example_address(std::bit_cast<RouteKey>(key), prefixes);
    if (!client || find_covering_length(ipsec_prefixes, 0, is_ipv4, *client)) continue;
    next_hops = find_next_hops(socket, *client, rules, prefixes, interface_index, interface_indexes);
    for (NextHop& next_hop : next_hops)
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
  const auto store_list = [&](const std::vector<NextHop>& next_hops, bool includes_additional_legs) {
    uint16_t index = 0;
    for (NextHop next_hop : next_hops | std::views::reverse) {
      if (next_hop.is_additional_leg && !includes_additional_legs) continue;
      next_hop.alternative_index = index;
      used_indexes.insert(index = store_next_hop(std::bit_cast<Value>(next_hop)));
      if (index == 0) break;
    }
    return index;
  };
  for (const auto& [key, next_hops] : routes) indexes[key] = store_list(next_hops, false);
  // Additional legs leave half of the table free, because the next update stores before it frees.
  for (const auto& [key, next_hops] : routes) {
    if (next_hops.empty() || !next_hops.back().is_additional_leg ||
        used_indexes.size() + next_hops.size() >= kMaxNextHopCount / 2) {
      continue;
    }
    if (const uint16_t index = store_list(next_hops, true)) indexes[key] = index;
  }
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
