// Reads the destination of a TPROXY or DNAT rule, for the ports and sources that the self-test cannot try.
#pragma once

#include <optional>
#include <span>

#include "base/netlink.hpp"
#include "packet/service_set.hpp"
#include "server/devices.hpp"

namespace syntick::server {

// An empty member matches everything.
struct Diversion {
  bool is_proxy = false;
  bool matches_source = false;
  bool has_other_condition = false;
  uint8_t family = 0;  // an NFPROTO_ constant
  std::optional<uint8_t> protocol{};
  std::optional<uint16_t> port{};
  std::optional<Address> address{};
  std::optional<uint32_t> interface_index{};
  std::optional<std::string> interface_name{};

  bool operator==(const Diversion&) const = default;
  // False if a condition excludes every packet of `service`.
  bool may_match(const Service& service, const Interface& interface) const;
};

// `family` is that of the rule's table.
Diversion parse_diversion(uint8_t family, std::span<const nlattr* const> expressions);

}  // namespace syntick::server
