// What `syntick insert` and `syntick remove` share.
#pragma once

#include "cli/fleet_flags.hpp"

namespace syntick {

struct RouteFlags {
  FleetFlags fleet;
  std::string route_command;

  void add_flags(CLI::App& command, const char* route_description);
  // The inventory with --route-command in place of `command`, whose key `required_key` names if it must be
  // set.
  Inventory read_inventory(std::string Inventory::* command, std::string_view required_key) const;
};

}  // namespace syntick
