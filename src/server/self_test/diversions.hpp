// Reads the conditions of a rule, for the ports, sources and devices that the self-test cannot try.
#pragma once

#include <optional>
#include <span>
#include <tuple>

#include "base/netlink.hpp"
#include "packet/service_set.hpp"
#include "server/host/devices.hpp"

namespace syntick::server {

using ChainId = std::tuple<uint8_t, std::string, std::string>;  // family, table and name

// What an expression loads.
enum class Field : uint8_t {
  kNone,
  kOther,
  kFamily,
  kEtherType,
  kProtocol,
  kInterfaceIndex,
  kInterfaceName,
  kSource,
  kAddress,
  kPort
};

struct PortRange {
  uint16_t first = 0;
  uint16_t last = UINT16_MAX;

  bool operator==(const PortRange&) const = default;
};

// The addresses whose first bytes equal `value` under `mask`.
struct SourcePrefix {
  uint32_t offset = 0;  // in the IP header
  std::vector<uint8_t> value{};
  std::vector<uint8_t> mask{};

  bool operator==(const SourcePrefix&) const = default;
  bool contains(const SourcePrefix& other) const;
};

// An empty member matches everything.
struct Diversion {
  bool is_proxy = false;
  bool is_destination_nat = false;
  bool matches_source = false;
  bool has_other_condition = false;
  uint8_t family = 0;  // an NFPROTO_ constant
  std::optional<uint8_t> protocol{};
  std::optional<uint16_t> port{};
  std::optional<Address> address{};
  std::optional<uint32_t> interface_index{};
  std::optional<std::string> interface_name{};
  std::string port_set{};  // the name of a set that stands in for `port`, until it has been read
  // Of a comparison or of that set. may_match() ignores them, because a named set may change unannounced.
  std::vector<PortRange> port_ranges{};
  std::optional<SourcePrefix> source{};  // if that is the only condition on the source
  std::string verdict_map{};             // its name, until it has been read
  Field verdict_key = Field::kNone;
  ChainId chain{};
  bool is_in_base_chain = false;
  std::string target_chain{};  // of a jump or goto
  bool leaves_chain = false;   // by accept, return or goto
  bool drops = false;
  bool is_syn_ban = false;           // it drops SYNs, but no ACK
  bool matches_bridge_port = false;  // by iptables' `physdev`
  bool matches_socket = false;

  bool operator==(const Diversion&) const = default;
  // False if a condition excludes every packet of `service`.
  bool may_match(const Service& service, const Interface& interface) const;
  // False if a condition on the port is unknown, or excludes `service_port`.
  bool is_port_included(uint16_t service_port) const;
  // Of each port and interval that the rule names, the first port that `service` has.
  std::vector<uint16_t> list_sample_ports(const Service& service) const;
};

// The bytes of an expression's operand. Empty if `data` is null.
std::vector<uint8_t> read_data(const nlattr* data);

// `family` is that of the rule's table.
Diversion parse_diversion(uint8_t family, std::span<const nlattr* const> expressions);

// The rule that one element of the verdict map of `rule` stands for. Nothing if the element is no single
// value of a field that Diversion represents.
std::optional<Diversion> apply_map_element(const Diversion& rule, const nlattr* element);

// True if a TPROXY rule of `ruleset` is known to take clients of `service`, which has one port.
// `is_test_spared` says that the self-test's source is not one of them.
bool has_proxied_clients(std::span<const Diversion> ruleset, const Service& service,
                         const Interface& interface, bool is_test_spared);

}  // namespace syntick::server
