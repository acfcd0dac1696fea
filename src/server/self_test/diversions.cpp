#include "server/self_test/diversions.hpp"

#include <netinet/in.h>

#include <linux/if_ether.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>

#include <algorithm>
#include <set>
#include <utility>

namespace syntick::server {
namespace {

Field identify_field(std::string_view expression_name, NetlinkAttributes& data, uint8_t family) {
  const auto get_number = [&](uint16_t type) { return ntohl(mnl_attr_get_u32(data[type])); };
  if (expression_name == "meta") {
    if (!data.contains(NFTA_META_DREG)) return Field::kNone;
    switch (get_number(NFTA_META_KEY)) {
      case NFT_META_NFPROTO:
        return Field::kFamily;
      case NFT_META_PROTOCOL:
        return Field::kEtherType;
      case NFT_META_L4PROTO:
        return Field::kProtocol;
      case NFT_META_IIF:
        return Field::kInterfaceIndex;
      case NFT_META_IIFNAME:
        return Field::kInterfaceName;
      default:
        return Field::kOther;
    }
  }
  const uint32_t base = get_number(NFTA_PAYLOAD_BASE);
  const uint32_t offset = get_number(NFTA_PAYLOAD_OFFSET);
  const std::pair position(offset, get_number(NFTA_PAYLOAD_LEN));
  if (base == NFT_PAYLOAD_TRANSPORT_HEADER && position == std::pair(2U, 2U)) return Field::kPort;
  if (base != NFT_PAYLOAD_NETWORK_HEADER) return Field::kOther;
  // IPv4's, and then IPv6's.
  if (position == std::pair(16U, 4U) || position == std::pair(24U, 16U)) return Field::kAddress;
  return offset == 12 || (offset == 8 && family != NFPROTO_IPV4) ? Field::kSource : Field::kOther;
}

// False if `diversion` cannot represent the condition.
bool store_equality(Field field, const nlattr* value, Diversion& diversion) {
  const auto* bytes = static_cast<const uint8_t*>(mnl_attr_get_payload(value));
  const uint16_t size = mnl_attr_get_payload_len(value);
  switch (field) {
    case Field::kFamily:
      diversion.family = *bytes;
      return true;
    case Field::kEtherType:
      if (diversion.family != NFPROTO_NETDEV ||
          (load_be16(bytes) != ETH_P_IP && load_be16(bytes) != ETH_P_IPV6))
        return false;
      diversion.family = load_be16(bytes) == ETH_P_IP ? NFPROTO_IPV4 : NFPROTO_IPV6;
      return true;
    case Field::kProtocol:
      diversion.protocol = *bytes;
      return true;
    case Field::kPort:
      diversion.port = load_be16(bytes);
      return true;
    case Field::kAddress:
      diversion.address = size == sizeof(Address) ? Address::load_ipv6(bytes) : Address::load_ipv4(bytes);
      return true;
    case Field::kInterfaceIndex:
      diversion.interface_index = mnl_attr_get_u32(value);
      return true;
    case Field::kInterfaceName:
      if (bytes[size - 1] != 0) return false;  // a prefix
      diversion.interface_name = mnl_attr_get_str(value);
      return true;
    default:
      return false;
  }
}

void store_verdict(const nlattr* verdict, Diversion& diversion) {
  NetlinkAttributes attributes = parse_nested_attributes(verdict);
  if (!attributes.contains(NFTA_VERDICT_CODE)) return;
  const auto code = static_cast<int32_t>(ntohl(mnl_attr_get_u32(attributes[NFTA_VERDICT_CODE])));
  diversion.leaves_chain = code == NF_ACCEPT || code == NFT_RETURN || code == NFT_GOTO;
  diversion.drops = code == NF_DROP;
  if (code == NFT_JUMP || code == NFT_GOTO)
    diversion.target_chain = mnl_attr_get_str(attributes[NFTA_VERDICT_CHAIN]);
}

// Adds an expression that follows a load of the source. Empties the value of `prefix` unless it is an
// equality.
void store_source_condition(std::string_view name, NetlinkAttributes& data, SourcePrefix& prefix) {
  prefix.value.clear();
  if (name == "bitwise") prefix.mask = read_data(data[NFTA_BITWISE_MASK]);
  if (name != "cmp" || ntohl(mnl_attr_get_u32(data[NFTA_CMP_OP])) != NFT_CMP_EQ) return;
  prefix.value = read_data(data[NFTA_CMP_DATA]);
  prefix.mask.resize(prefix.value.size(), 0xff);
}

// Adds an expression that follows a load of the port. False unless it limits the port to an interval.
bool store_port_limits(std::string_view name, NetlinkAttributes& data, Diversion& diversion) {
  const auto read_port = [&](uint16_t type) { return load_be16(read_data(data[type]).data()); };
  const auto has_operator = [&](uint16_t type, uint32_t value) {
    return ntohl(mnl_attr_get_u32(data[type])) == value;
  };
  PortRange range = diversion.port_ranges.empty() ? PortRange{} : diversion.port_ranges.front();
  if (name == "range" && has_operator(NFTA_RANGE_OP, NFT_RANGE_EQ)) {
    range = {std::max(range.first, read_port(NFTA_RANGE_FROM_DATA)),
             std::min(range.last, read_port(NFTA_RANGE_TO_DATA))};
  } else if (name == "cmp" && has_operator(NFTA_CMP_OP, NFT_CMP_GTE)) {
    range.first = std::max(range.first, read_port(NFTA_CMP_DATA));
  } else if (name == "cmp" && has_operator(NFTA_CMP_OP, NFT_CMP_LTE)) {
    range.last = std::min(range.last, read_port(NFTA_CMP_DATA));
  } else {
    return false;
  }
  diversion.port_ranges = {range};
  return true;
}

// Follows a TPROXY rule back to its base chain.
class ProxySearch {
 public:
  ProxySearch(std::span<const Diversion> ruleset, const Diversion& proxy, const Service& service,
              const Interface& interface)
      : ruleset_(ruleset), proxy_(proxy), service_(service), interface_(interface) {}

  // True if SYNs of the service reach and match `rule`. With `needs_source`, a rule on the way must name
  // sources.
  bool is_matched(const Diversion& rule, bool needs_source) {
    if (!depends_only_on_source(rule) || !visited_.emplace(&rule, needs_source).second) {
      return false;
    }
    needs_source &= !rule.matches_source;
    for (const Diversion& earlier : std::span(ruleset_.data(), &rule)) {
      if (earlier.chain == rule.chain && (drops_proxied_clients(earlier) || may_exempt_service(earlier)))
        return false;
      // A `socket` match exempts only the proxy's own connections.
      if (!earlier.leaves_chain || earlier.matches_socket || earlier.chain != rule.chain ||
          !earlier.may_match(service_, interface_)) {
        continue;
      }
      if (!earlier.matches_source) return false;
      needs_source &= !depends_only_on_source(earlier);
    }
    for (const Diversion& caller : ruleset_) {
      const auto& [family, table, chain] = caller.chain;
      if (std::tie(family, table, caller.target_chain) != rule.chain) continue;
      if (is_matched(caller, needs_source)) return true;
    }
    return rule.is_in_base_chain && !needs_source;
  }

 private:
  bool depends_only_on_source(const Diversion& rule) const {
    return !rule.has_other_condition && rule.is_port_included(service_.first_port) &&
           rule.may_match(service_, interface_);
  }

  // An unread verdict map rarely exempts a port that the proxy names, but often one of an interval or named
  // set.
  bool may_exempt_service(const Diversion& rule) const {
    return !proxy_.port && !rule.verdict_map.empty() && rule.may_match(service_, interface_);
  }

  bool drops_proxied_clients(const Diversion& rule) const {
    return rule.drops && depends_only_on_source(rule) &&
           (!rule.matches_source || (rule.source && proxy_.source && rule.source->contains(*proxy_.source)));
  }

  std::span<const Diversion> ruleset_;
  const Diversion& proxy_;
  const Service& service_;
  const Interface& interface_;
  std::set<std::pair<const Diversion*, bool>> visited_;
};

}  // namespace

std::vector<uint8_t> read_data(const nlattr* data) {
  const nlattr* value = parse_nested_attributes(data)[NFTA_DATA_VALUE];
  if (value == nullptr) return {};
  const auto* bytes = static_cast<const uint8_t*>(mnl_attr_get_payload(value));
  return {bytes, bytes + mnl_attr_get_payload_len(value)};
}

bool has_proxied_clients(std::span<const Diversion> ruleset, const Service& service,
                         const Interface& interface, bool is_test_spared) {
  return std::ranges::any_of(ruleset, [&](const Diversion& rule) {
    return rule.is_proxy && (rule.port || !rule.port_ranges.empty()) &&
           ProxySearch(ruleset, rule, service, interface).is_matched(rule, is_test_spared);
  });
}

bool Diversion::may_match(const Service& service, const Interface& interface) const {
  return (!port || service.has_port(*port)) && address.value_or(service.address) == service.address &&
         protocol.value_or(IPPROTO_TCP) == IPPROTO_TCP &&
         (family == NFPROTO_INET || family == (service.address.is_ipv4() ? NFPROTO_IPV4 : NFPROTO_IPV6)) &&
         interface_index.value_or(interface.index) == interface.index &&
         interface_name.value_or(interface.name) == interface.name;
}

bool Diversion::is_port_included(uint16_t service_port) const {
  return port_set.empty() && port.value_or(service_port) == service_port &&
         (port_ranges.empty() || std::ranges::any_of(port_ranges, [&](const PortRange& range) {
            return range.first <= service_port && service_port <= range.last;
          }));
}

std::vector<uint16_t> Diversion::list_sample_ports(const Service& service) const {
  std::vector<uint16_t> ports;
  for (const PortRange range : port ? std::vector{PortRange{*port, *port}} : port_ranges) {
    const uint16_t first_port = std::max(range.first, service.first_port);
    if (first_port <= std::min(range.last, service.last_port)) ports.push_back(first_port);
  }
  return ports;
}

bool SourcePrefix::contains(const SourcePrefix& other) const {
  if (offset != other.offset || value.size() > other.value.size()) return false;
  for (size_t index = 0; index < value.size(); ++index) {
    if ((mask[index] & ~other.mask[index]) != 0 || (other.value[index] & mask[index]) != value[index])
      return false;
  }
  return true;
}

std::optional<Diversion> apply_map_element(const Diversion& rule, const nlattr* element) {
  NetlinkAttributes attributes = parse_nested_attributes(element);
  const nlattr* key = parse_nested_attributes(attributes[NFTA_SET_ELEM_KEY])[NFTA_DATA_VALUE];
  Diversion result = rule;
  if (key == nullptr || attributes.contains(NFTA_SET_ELEM_FLAGS) ||
      !store_equality(rule.verdict_key, key, result)) {
    return std::nullopt;
  }
  result.verdict_map.clear();
  store_verdict(parse_nested_attributes(attributes[NFTA_SET_ELEM_DATA])[NFTA_DATA_VERDICT], result);
  return result;
}

Diversion parse_diversion(uint8_t family, std::span<const nlattr* const> expressions) {
  Diversion diversion{.family = family};
  Field field = Field::kNone;  // that the last expressions have loaded
  uint32_t field_register = 0;
  SourcePrefix source;
  uint32_t source_load_count = 0;
  for (const nlattr* expression : expressions) {
    NetlinkAttributes attributes = parse_nested_attributes(expression);
    const std::string_view name = mnl_attr_get_str(attributes[NFTA_EXPR_NAME]);
    NetlinkAttributes data = parse_nested_attributes(attributes[NFTA_EXPR_DATA]);
    if (name == "immediate")
      store_verdict(parse_nested_attributes(data[NFTA_IMMEDIATE_DATA])[NFTA_DATA_VERDICT], diversion);
    diversion.matches_socket |=
        name == "socket" ||
        (name == "match" && std::string_view(mnl_attr_get_str(data[NFTA_MATCH_NAME])) == "socket");
    // The key of a concatenation starts in an earlier register.
    if (name == "lookup" && field != Field::kSource &&
        mnl_attr_get_u32(data[NFTA_LOOKUP_SREG]) != field_register)
      field = Field::kOther;
    if (name == "meta" || name == "payload") {
      field = identify_field(name, data, diversion.family);
      const nlattr* destination =
          data[name == "meta" ? uint16_t{NFTA_META_DREG} : uint16_t{NFTA_PAYLOAD_DREG}];
      field_register = destination == nullptr ? 0 : mnl_attr_get_u32(destination);
      if (field == Field::kSource) {
        source = {.offset = ntohl(mnl_attr_get_u32(data[NFTA_PAYLOAD_OFFSET]))};
        ++source_load_count;
      }
    } else if (name == "lookup" && data.contains(NFTA_LOOKUP_DREG) &&
               ntohl(mnl_attr_get_u32(data[NFTA_LOOKUP_DREG])) == NFT_REG_VERDICT) {
      diversion.verdict_map = mnl_attr_get_str(data[NFTA_LOOKUP_SET]);
      diversion.verdict_key = field;
    } else if (field == Field::kSource &&
               (name == "cmp" || name == "bitwise" || name == "lookup" || name == "range")) {
      store_source_condition(name, data, source);
    } else if (field == Field::kPort && name == "lookup" && diversion.port_set.empty() &&
               diversion.port_ranges.empty() && mnl_attr_get_u32(data[NFTA_LOOKUP_FLAGS]) == 0) {
      diversion.port_set = mnl_attr_get_str(data[NFTA_LOOKUP_SET]);
    } else if (field == Field::kPort && diversion.port_set.empty() &&
               store_port_limits(name, data, diversion)) {
      continue;
    } else if (name == "cmp" && ntohl(mnl_attr_get_u32(data[NFTA_CMP_OP])) == NFT_CMP_EQ) {
      diversion.has_other_condition |=
          !store_equality(field, parse_nested_attributes(data[NFTA_CMP_DATA])[NFTA_DATA_VALUE], diversion);
    } else if (name != "counter" && name != "immediate" && name != "tproxy" && name != "target") {
      field = Field::kOther;
      diversion.has_other_condition = true;
    }
  }
  diversion.matches_source = source_load_count != 0;
  if (source_load_count == 1 && !source.value.empty()) diversion.source = source;
  return diversion;
}

}  // namespace syntick::server
