// Reads and changes the filters' routes with the inventory's commands. The router keeps each filter's state.
// The file INVENTORY.routes records the latest insertion or removal. A failed write leaves it out of date, so
// it stands in for the router only where the inventory has no route_status_command, and then restores no
// filter.
#pragma once

#include "fleet/nodes/inventory.hpp"
#include "fleet/nodes/shell_command.hpp"
#include "fleet/routes/route_state.hpp"

namespace syntick {

// Every operation throws if its command fails, and is safe to repeat.
class Routes {
 public:
  using Filters = std::span<const InventoryNode>;

  // An unattended caller's commands have a shorter timeout and no terminal.
  explicit Routes(Inventory inventory, bool is_unattended = false)
      : inventory_(std::move(inventory)), is_unattended_(is_unattended) {}

  bool has_router_state() const { return !inventory_.route_status_command.empty(); }
  bool can_eject() const { return has_router_state() || !inventory_.remove_command.empty(); }

  RouteStates read_states(Filters filters) const;
  RouteStates read_record() const;
  void insert_filters(Filters filters) const;
  void remove_filters(Filters filters) const;
  // Neither changes a removed filter's state, whichever command runs first. Without the router's state, an
  // ejection is a removal, and a restoration does nothing.
  void eject_filters(Filters filters) const;
  void restore_filters(Filters filters) const;

 private:
  ShellCommand make_command(std::string description, const std::string& text, Filters filters) const;
  std::string get_record_path() const { return inventory_.path + ".routes"; }
  void update_record(Filters filters, RouteState state) const;

  Inventory inventory_;
  bool is_unattended_;
};

}  // namespace syntick
