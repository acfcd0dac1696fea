#include "server/host/routing_policy.hpp"

#include <linux/fib_rules.h>
#include <linux/xfrm.h>

#include <algorithm>
#include <cstring>
#include <set>
#include <utility>

namespace syntick::server {
namespace {

constexpr size_t kMaxVariantCount = 64;

// For each selector, a value of every range that the rules tell apart.
struct SelectorValues {
  std::set<uint32_t> marks{0};
  std::set<uint32_t> user_ids{0};
  std::set<uint8_t> traffic_classes{0};
  std::set<uint16_t> source_ports;
  std::set<uint16_t> destination_ports{1};
  bool has_source = false;
  bool has_unknown_selector = false;
};

template <class Value>
void add_range_bounds(const nlattr* range, std::set<Value>& values) {
  if (range == nullptr) return;
  const auto* bounds = static_cast<const Value*>(mnl_attr_get_payload(range));
  values.insert({bounds[0], static_cast<Value>(bounds[1] + 1)});
}

void add_selectors(const fib_rule_hdr& rule, NetlinkAttributes& attributes, SelectorValues& values) {
  constexpr uint16_t kSourcePortMask = 28, kDestinationPortMask = 29;  // since Linux 6.15
  for (const auto& [type, attribute] : attributes) {
    const bool is_port_mask = type == kSourcePortMask || type == kDestinationPortMask;
    values.has_unknown_selector |=
        is_port_mask ? mnl_attr_get_u16(attribute) != UINT16_MAX : type > FRA_DPORT_RANGE;
  }
  values.has_source |= rule.src_len != 0;
  values.traffic_classes.insert(rule.tos);
  if (const nlattr* mask = attributes[FRA_FWMASK]) {
    // A rule for the mark 0 has only a mask, which is a mark that it does not match.
    values.marks.insert(mnl_attr_get_u32(attributes[FRA_FWMARK] != nullptr ? attributes[FRA_FWMARK] : mask));
  }
  add_range_bounds(attributes[FRA_UID_RANGE], values.user_ids);
  add_range_bounds(attributes[FRA_SPORT_RANGE], values.source_ports);
  add_range_bounds(attributes[FRA_DPORT_RANGE], values.destination_ports);
}

template <class Value>
void multiply_queries(std::vector<RouteQuery>& queries, Value RouteQuery::* member,
                      const std::set<Value>& values) {
  for (const RouteQuery& query : std::exchange(queries, {})) {
    for (const Value value : values) queries.emplace_back(query).*member = value;
  }
}

std::vector<RouteQuery> list_queries(std::span<const Service> services, const SelectorValues& values) {
  std::vector<RouteQuery> queries;
  for (const Service& service : services) {
    std::set<uint16_t> ports = values.source_ports;
    std::erase_if(ports, [&](uint16_t port) { return !service.has_port(port); });
    ports.insert(values.source_ports.empty() ? uint16_t{0} : service.first_port);
    for (const uint16_t port : ports) {
      const RouteQuery query{.source = values.has_source ? std::optional(service.address) : std::nullopt,
                             .source_port = port};
      if (std::ranges::count(queries, query) == 0) queries.push_back(query);
    }
  }
  multiply_queries(queries, &RouteQuery::mark, values.marks);
  multiply_queries(queries, &RouteQuery::user_id, values.user_ids);
  multiply_queries(queries, &RouteQuery::traffic_class, values.traffic_classes);
  multiply_queries(queries, &RouteQuery::destination_port, values.destination_ports);
  return queries;
}

bool requires_inbound_transform(const xfrm_userpolicy_info& policy, const NetlinkAttributes& attributes) {
  if (policy.dir != XFRM_POLICY_IN || policy.action != XFRM_POLICY_ALLOW || !attributes.contains(XFRMA_TMPL))
    return false;
  const nlattr* attribute = attributes.at(XFRMA_TMPL);
  const std::span templates(static_cast<const xfrm_user_tmpl*>(mnl_attr_get_payload(attribute)),
                            mnl_attr_get_payload_len(attribute) / sizeof(xfrm_user_tmpl));
  return std::ranges::any_of(templates, [](const xfrm_user_tmpl& entry) { return entry.optional == 0; });
}

struct IpsecPolicy {
  xfrm_selector selector;
  Prefix clients;
  Prefix servers;
  uint32_t priority;
  bool is_outgoing;
  bool is_main;  // Linux consults the sub-policies first, whatever their priority

  bool matches_service(const Service& service) const {
    return servers.contains(service.address) &&
           ((is_outgoing ? selector.sport_mask : selector.dport_mask) != UINT16_MAX ||
            service.has_port(ntohs(is_outgoing ? selector.sport : selector.dport)));
  }

  // For an inbound bypass: true if it wins for every packet to `service` that `other` selects.
  bool overrides_policy(const IpsecPolicy& other, const Service& service) const {
    const bool has_every_port = selector.dport_mask == 0 || (selector.dport_mask == UINT16_MAX &&
                                                             service.first_port == service.last_port);
    return is_main && other.is_main && priority < other.priority && clients.length <= other.clients.length &&
           clients.contains(other.clients.address) && matches_service(service) && has_every_port &&
           selector.sport_mask == 0 && selector.ifindex == 0;
  }
};

IpsecPolicy parse_ipsec_policy(const xfrm_userpolicy_info& policy, const NetlinkAttributes& attributes) {
  const xfrm_selector& selector = policy.sel;
  const Prefix source = load_prefix(selector.family, selector.saddr.a6, selector.prefixlen_s);
  const Prefix destination = load_prefix(selector.family, selector.daddr.a6, selector.prefixlen_d);
  const bool is_outgoing = policy.dir == XFRM_POLICY_OUT;
  return {selector,
          is_outgoing ? destination : source,
          is_outgoing ? source : destination,
          policy.priority,
          is_outgoing,
          !attributes.contains(XFRMA_POLICY_TYPE) ||
              mnl_attr_get_u8(attributes.at(XFRMA_POLICY_TYPE)) == XFRM_POLICY_TYPE_MAIN};
}

}  // namespace

RoutingRules read_routing_rules(std::span<const Service> services) {
  fib_rule_hdr request{};
  request.family = get_family(services.front().address);
  RoutingRules rules;
  SelectorValues values;
  NetlinkSocket(NETLINK_ROUTE)
      .request_dump(RTM_GETRULE, request, "list the routing rules", [&](const nlmsghdr& reply) {
        const auto& rule = get_header<fib_rule_hdr>(reply);
        if (rule.family != request.family) return;
        NetlinkAttributes attributes = parse_attributes(reply, sizeof(rule));
        add_selectors(rule, attributes, values);
        rules.destinations.push_back(load_prefix(rule.family, attributes[FRA_DST], rule.dst_len));
        rules.has_output_interface_rule |= attributes.contains(FRA_OIFNAME);
      });
  const size_t variant_count = values.marks.size() * values.user_ids.size() * values.traffic_classes.size() *
                               values.destination_ports.size();
  rules.are_queries_complete = !values.has_unknown_selector && variant_count <= kMaxVariantCount;
  rules.queries = rules.are_queries_complete ? list_queries(services, values) : std::vector<RouteQuery>(1);
  return rules;
}

std::optional<NetlinkSocket> subscribe_to_ipsec_policies() try {
  return NetlinkSocket(NETLINK_XFRM, XFRMGRP_POLICY | XFRMGRP_EXPIRE);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::protocol_not_supported) throw;
  return std::nullopt;
}

std::vector<Prefix> list_ipsec_clients(std::span<const Service> services, IpsecPolicyKind kind) {
  std::vector<IpsecPolicy> policies;
  std::vector<IpsecPolicy> bypasses;
  const auto add_policy = [&](const nlmsghdr& reply) {
    xfrm_userpolicy_info policy;  // netlink aligns only to 4 bytes
    std::memcpy(&policy, mnl_nlmsg_get_payload(&reply), sizeof(policy));
    const xfrm_selector& selector = policy.sel;
    const NetlinkAttributes attributes = parse_attributes(reply, sizeof(policy));
    // An xfrm interface applies its own policies to what is routed to it.
    if (policy.dir > XFRM_POLICY_OUT || attributes.contains(XFRMA_IF_ID) ||
        selector.family != get_family(services.front().address) ||
        (selector.proto != 0 && selector.proto != IPPROTO_TCP)) {
      return;
    }
    if (policy.action == XFRM_POLICY_ALLOW && !attributes.contains(XFRMA_TMPL)) {
      if (kind == IpsecPolicyKind::kInbound && policy.dir == XFRM_POLICY_IN &&
          !attributes.contains(XFRMA_MARK) && !attributes.contains(XFRMA_SEC_CTX)) {
        bypasses.push_back(parse_ipsec_policy(policy, attributes));
      }
    } else if (kind == IpsecPolicyKind::kAny || requires_inbound_transform(policy, attributes)) {
      policies.push_back(parse_ipsec_policy(policy, attributes));
    }
  };
  NetlinkSocket(NETLINK_XFRM)
      .request_dump(XFRM_MSG_GETPOLICY, xfrm_userpolicy_id{}, "list the IPsec policies", add_policy);
  std::vector<Prefix> clients;
  for (const IpsecPolicy& policy : policies) {
    const auto applies_to_service = [&](const Service& service) {
      return policy.matches_service(service) &&
             std::ranges::none_of(bypasses, [&](const IpsecPolicy& bypass) {
               return bypass.overrides_policy(policy, service);
             });
    };
    if (std::ranges::any_of(services, applies_to_service)) clients.push_back(policy.clients);
  }
  return clients;
}

}  // namespace syntick::server
