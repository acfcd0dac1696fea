#include "generator/options.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/endpoint.hpp"
#include "base/errors.hpp"

namespace syntick::lab {

Endpoint parse_tunnel_target(std::string_view text, const std::vector<std::string>& inventory_hosts) {
  const Endpoint target = parse_endpoint(text);
  const auto is_target = [&](const std::string& host) { return parse_address(host) == target.address; };
  if (!is_loopback(target.address) && std::ranges::none_of(inventory_hosts, is_target)) {
    throw InputError(fmt::format(
        "target {} is not on loopback; if it is a test machine of the lab's inventory, pass --inventory-host",
        text));
  }
  return target;
}

}  // namespace syntick::lab
