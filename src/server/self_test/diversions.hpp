// Reads the destination of a TPROXY or DNAT rule, for the ports and sources that the self-test cannot try.
#pragma once

#include <optional>
#include <span>
#include <tuple>

#include "base/netlink.hpp"
#include "packet/service_set.hpp"
#include "server/devices.hpp"

namespace syntick::server {

using ChainId = std::tuple<uint8_t, std::string, std::string>;  // family, table and name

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
  std::string port_set{};  // the name of a constant set, which stands in for `port`
  ChainId chain{};
  bool is_in_base_chain = false;
  std::string target_chain{};  // of a jump or goto
  bool leaves_chain = false;   // by accept, return or goto
  bool matches_socket = false;

  bool operator==(const Diversion&) const = default;
  // False if a condition excludes every packet of `service`.
  bool may_match(const Service& service, const Interface& interface) const;
};

// `family` is that of the rule's table.
Diversion parse_diversion(uint8_t family, std::span<const nlattr* const> expressions);

// True if a TPROXY rule of `ruleset` is known to take clients of `service`. `is_test_spared` says that the
// self-test's source is not one of them.
bool has_proxied_clients(std::span<const Diversion> ruleset, const Service& service,
                         const Interface& interface, bool is_test_spared);

}  // namespace syntick::server
