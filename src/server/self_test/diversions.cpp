#include "server/self_test/diversions.hpp"

#include <netinet/in.h>

#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>

#include <algorithm>
#include <set>
#include <utility>

namespace syntick::server {
namespace {

enum class Field : uint8_t {
  kNone,
  kOther,
  kFamily,
  kProtocol,
  kInterfaceIndex,
  kInterfaceName,
  kSource,
  kAddress,
  kPort
};

Field identify_field(std::string_view expression_name, NetlinkAttributes& data) {
  const auto get_number = [&](uint16_t type) { return ntohl(mnl_attr_get_u32(data[type])); };
  if (expression_name == "meta") {
    if (!data.contains(NFTA_META_DREG)) return Field::kNone;
    switch (get_number(NFTA_META_KEY)) {
      case NFT_META_NFPROTO:
        return Field::kFamily;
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
  return offset == 12 || offset == 8 ? Field::kSource : Field::kOther;
}

// False if `diversion` cannot represent the condition.
bool store_equality(Field field, const nlattr* value, Diversion& diversion) {
  const auto* bytes = static_cast<const uint8_t*>(mnl_attr_get_payload(value));
  const uint16_t size = mnl_attr_get_payload_len(value);
  switch (field) {
    case Field::kFamily:
      diversion.family = *bytes;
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

// True for a lookup that is not inverted, in an anonymous set or map.
bool is_constant_lookup(NetlinkAttributes& data) {
  return std::string_view(mnl_attr_get_str(data[NFTA_LOOKUP_SET])).starts_with("__") &&
         mnl_attr_get_u32(data[NFTA_LOOKUP_FLAGS]) == 0;
}

void store_verdict(const nlattr* verdict, Diversion& diversion) {
  NetlinkAttributes attributes = parse_nested_attributes(verdict);
  if (!attributes.contains(NFTA_VERDICT_CODE)) return;
  const auto code = static_cast<int32_t>(ntohl(mnl_attr_get_u32(attributes[NFTA_VERDICT_CODE])));
  diversion.leaves_chain = code == NF_ACCEPT || code == NFT_RETURN || code == NFT_GOTO;
  if (code == NFT_JUMP || code == NFT_GOTO)
    diversion.target_chain = mnl_attr_get_str(attributes[NFTA_VERDICT_CHAIN]);
}

// Follows a TPROXY rule back to its base chain.
class ProxySearch {
 public:
  ProxySearch(std::span<const Diversion> ruleset, const Service& service, const Interface& interface)
      : ruleset_(ruleset), service_(service), interface_(interface) {}

  // True if SYNs of the service reach and match `rule`. With `needs_source`, a rule on the way must name
  // sources.
  bool is_matched(const Diversion& rule, bool needs_source) {
    if (rule.has_other_condition || !rule.port_set.empty() || !rule.may_match(service_, interface_) ||
        !visited_.emplace(&rule, needs_source).second) {
      return false;
    }
    needs_source &= !rule.matches_source;
    for (const Diversion& earlier : std::span(ruleset_.data(), &rule)) {
      // A `socket` match exempts only the proxy's own connections.
      if (!earlier.leaves_chain || earlier.matches_socket || earlier.chain != rule.chain ||
          !earlier.may_match(service_, interface_)) {
        continue;
      }
      if (!earlier.matches_source) return false;
      needs_source &= earlier.has_other_condition;
    }
    for (const Diversion& caller : ruleset_) {
      const auto& [family, table, chain] = caller.chain;
      if (std::tie(family, table, caller.target_chain) != rule.chain) continue;
      if (is_matched(caller, needs_source)) return true;
    }
    return rule.is_in_base_chain && !needs_source;
  }

 private:
  std::span<const Diversion> ruleset_;
  const Service& service_;
  const Interface& interface_;
  std::set<std::pair<const Diversion*, bool>> visited_;
};

}  // namespace

bool has_proxied_clients(std::span<const Diversion> ruleset, const Service& service,
                         const Interface& interface, bool is_test_spared) {
  ProxySearch search(ruleset, service, interface);
  return std::ranges::any_of(ruleset, [&](const Diversion& rule) {
    return rule.is_proxy && rule.port && search.is_matched(rule, is_test_spared);
  });
}

bool Diversion::may_match(const Service& service, const Interface& interface) const {
  return (!port || service.has_port(*port)) && address.value_or(service.address) == service.address &&
         protocol.value_or(IPPROTO_TCP) == IPPROTO_TCP &&
         (family == NFPROTO_INET || family == (service.address.is_ipv4() ? NFPROTO_IPV4 : NFPROTO_IPV6)) &&
         interface_index.value_or(interface.index) == interface.index &&
         interface_name.value_or(interface.name) == interface.name;
}

Diversion parse_diversion(uint8_t family, std::span<const nlattr* const> expressions) {
  Diversion diversion{.family = family};
  Field field = Field::kNone;  // that the last expressions have loaded
  for (const nlattr* expression : expressions) {
    NetlinkAttributes attributes = parse_nested_attributes(expression);
    const std::string_view name = mnl_attr_get_str(attributes[NFTA_EXPR_NAME]);
    NetlinkAttributes data = parse_nested_attributes(attributes[NFTA_EXPR_DATA]);
    if (name == "immediate")
      store_verdict(parse_nested_attributes(data[NFTA_IMMEDIATE_DATA])[NFTA_DATA_VERDICT], diversion);
    diversion.matches_socket |=
        name == "socket" ||
        (name == "match" && std::string_view(mnl_attr_get_str(data[NFTA_MATCH_NAME])) == "socket");
    if (name == "meta" || name == "payload") {
      field = identify_field(name, data);
      diversion.matches_source |= field == Field::kSource;
    } else if (field == Field::kSource &&
               (name == "cmp" || name == "bitwise" || name == "lookup" || name == "range")) {
      continue;
    } else if (field == Field::kPort && name == "lookup" && diversion.port_set.empty() &&
               is_constant_lookup(data)) {
      diversion.port_set = mnl_attr_get_str(data[NFTA_LOOKUP_SET]);
    } else if (name == "cmp" && ntohl(mnl_attr_get_u32(data[NFTA_CMP_OP])) == NFT_CMP_EQ) {
      diversion.has_other_condition |=
          !store_equality(field, parse_nested_attributes(data[NFTA_CMP_DATA])[NFTA_DATA_VALUE], diversion);
    } else if (name != "counter" && name != "immediate" && name != "tproxy" && name != "target") {
      field = Field::kOther;
      diversion.has_other_condition = true;
    }
  }
  return diversion;
}

}  // namespace syntick::server
