#include "cli/route_flags.hpp"

#include <fmt/core.h>

#include "base/errors.hpp"

namespace syntick {

void RouteFlags::add_flags(CLI::App& command, const char* route_description) {
  fleet.add_keyring_flag(command);
  fleet.add_inventory_flags(command);
  fleet.add_json_flag(command);
  command.add_option("--route-command", route_command, route_description)->type_name("COMMAND");
}

Inventory RouteFlags::read_inventory(std::string Inventory::* command, std::string_view required_key) const {
  Inventory inventory = fleet.read_inventory();
  if (!route_command.empty()) inventory.*command = route_command;
  if ((inventory.*command).empty() && !required_key.empty()) {
    throw InputError(fmt::format("no route command; pass --route-command or set {} in {}", required_key,
                                 fleet.inventory_path));
  }
  if (select_filters(inventory.nodes).empty()) {
    throw InputError(fmt::format("{} has no filter that is not excluded", fleet.inventory_path));
  }
  return inventory;
}

}  // namespace syntick
