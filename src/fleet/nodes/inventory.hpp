// The operator's list of nodes and commands. docs/commands.md describes the file.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace syntick {

struct InventoryNode {
  std::string name;
  std::string admin;          // the ADDR:PORT to connect to
  std::string local_admin{};  // the same endpoint as the node sees it; differs behind NAT
  bool is_filter = false;
  std::string route_address{};  // the address by which the router knows a filter

  const char* get_role_name() const { return is_filter ? "filter" : "server"; }
};

struct Inventory {
  std::string path;  // with symbolic links resolved
  std::vector<InventoryNode> nodes;
  std::vector<InventoryNode> excluded_nodes;
  std::string publish_command;
  std::string insert_command;
  std::string remove_command;
  // All three or none.
  std::string eject_command;
  std::string restore_command;
  std::string route_status_command;
  bool allows_probes = true;
  std::string probe_interface{};
  std::string probe_namespace{};                   // the path of a network namespace
  std::vector<uint16_t> probe_ports{};             // those of port ranges that are probed
  bool has_stable_flow_hash = false;               // by the operator's word, so `insert` does not prove it
  std::optional<int64_t> auto_removal_delay_ms{};  // set if and only if `auto_insert` is
};

std::vector<InventoryNode> select_filters(std::span<const InventoryNode> nodes);
std::vector<std::string> get_node_names(std::span<const InventoryNode> nodes);

// Moves the nodes in `excluded_names` to `excluded_nodes`. Throws InputError.
Inventory read_inventory(const std::string& path, const std::vector<std::string>& excluded_names = {});

}  // namespace syntick
