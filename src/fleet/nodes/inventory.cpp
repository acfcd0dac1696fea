#include "fleet/nodes/inventory.hpp"

#include <net/if.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <filesystem>
#include <set>

#include <fmt/core.h>

#include "base/endpoint.hpp"
#include "base/toml.hpp"

namespace syntick {
namespace {

constexpr size_t kMaxInventorySize = size_t{1024} * 1024;
constexpr size_t kMaxProbePortCount = 64;
constexpr int64_t kMinAutoRemovalDelayS = 2;
constexpr int64_t kDefaultAutoRemovalDelayS = 600;
constexpr int64_t kMaxAutoRemovalDelayS = 30 * 86'400L;

std::string parse_node_name(const std::string& text) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || std::string_view("-_.:").find(character) != std::string_view::npos;
  };
  if (text.empty() || !std::ranges::all_of(text, is_allowed)) {
    throw InputError(fmt::format(R"(expected ASCII letters, digits and "-_.:", got "{}")", text));
  }
  return text;
}

std::string parse_admin_endpoint(const std::string& text) {
  const Endpoint endpoint = parse_endpoint(text);
  if (endpoint.port == 0 || is_unspecified(endpoint.address)) {
    throw InputError(fmt::format("\"{}\" is a wildcard; give the node's management address and port", text));
  }
  return format_endpoint(endpoint);
}

bool parse_is_filter(const std::string& role) {
  if (role != "filter" && role != "server") {
    throw InputError(fmt::format(R"(expected "filter" or "server", got "{}")", role));
  }
  return role == "filter";
}

std::string parse_route_address(const std::string& text) { return format_address(parse_address(text)); }

std::string get_admin_host(const std::string& text) { return format_address(parse_endpoint(text).address); }

InventoryNode parse_node(const TomlValue& table) {
  table.reject_unknown_keys({"name", "role", "admin", "local_admin", "route_address"});
  const TomlValue* route_address = table.find_member("route_address");
  const TomlValue& admin = table.get_member("admin");
  const TomlValue* local_admin = table.find_member("local_admin");
  return {.name = table.get_member("name").parse_string(parse_node_name),
          .admin = admin.parse_string(parse_admin_endpoint),
          .local_admin = (local_admin != nullptr ? *local_admin : admin).parse_string(parse_admin_endpoint),
          .is_filter = table.get_member("role").parse_string(parse_is_filter),
          .route_address = route_address != nullptr ? route_address->parse_string(parse_route_address)
                                                    : admin.parse_string(get_admin_host)};
}

// Unique addresses ensure that one node's reply cannot count for two entries.
std::vector<InventoryNode> parse_nodes(const TomlValue& array) {
  std::vector<InventoryNode> nodes;
  std::set<std::string> names;
  std::set<std::string> endpoints;
  for (const TomlValue& table : array.get_elements()) {
    const InventoryNode& node = nodes.emplace_back(parse_node(table));
    if (!names.insert(node.name).second) {
      table.throw_error(fmt::format("the name \"{}\" is listed twice; rename one node", node.name));
    }
    if (!endpoints.insert(node.local_admin).second) {
      table.throw_error(
          fmt::format("the address {} is listed twice; give each node its own", node.local_admin));
    }
  }
  return nodes;
}

std::string get_optional_string(const TomlValue& table, std::string_view key) {
  const TomlValue* value = table.find_member(key);
  return value != nullptr ? value->get_string() : "";
}

std::string parse_interface_name(const std::string& name) {
  if (name.size() >= IFNAMSIZ)
    throw InputError(fmt::format("an interface's name has at most {} bytes", IFNAMSIZ - 1));
  return name;
}

// A name without a directory is one of `ip netns`.
std::string parse_namespace_path(const std::string& text) {
  return text.empty() || text.find('/') != std::string::npos ? text : "/run/netns/" + text;
}

bool get_optional_boolean(const TomlValue& table, std::string_view key, bool default_value) {
  const TomlValue* value = table.find_member(key);
  if (value == nullptr) return default_value;
  if (value->get_type() != TomlValue::Type::kBoolean) value->throw_error("expected true or false");
  return value->get_scalar_text() == "true";
}

void read_probe_keys(const TomlValue& root, Inventory& inventory) {
  inventory.allows_probes = get_optional_boolean(root, "probes", true);
  inventory.has_stable_flow_hash = get_optional_boolean(root, "stable_flow_hash", false);
  if (const TomlValue* value = root.find_member("probe_ports")) {
    std::set<uint16_t> ports;
    for (const TomlValue& port : value->get_elements()) ports.insert(port.get_integer(1, UINT16_MAX));
    if (ports.size() > kMaxProbePortCount)
      value->throw_error(fmt::format("expected at most {} ports", kMaxProbePortCount));
    inventory.probe_ports.assign(ports.begin(), ports.end());
  }
  if (const TomlValue* value = root.find_member("probe_interface"))
    inventory.probe_interface = value->parse_string(parse_interface_name);
  if (const TomlValue* value = root.find_member("probe_namespace"))
    inventory.probe_namespace = value->parse_string(parse_namespace_path);
}

void read_auto_insertion_keys(const TomlValue& root, Inventory& inventory) {
  const TomlValue* delay = root.find_member("auto_remove_after_s");
  const int64_t delay_s = delay != nullptr ? delay->get_integer(kMinAutoRemovalDelayS, kMaxAutoRemovalDelayS)
                                           : kDefaultAutoRemovalDelayS;
  if (!get_optional_boolean(root, "auto_insert", false)) return;
  if (inventory.route_status_command.empty()) {
    root.get_member("auto_insert")
        .throw_error(
            "needs eject_command, restore_command and route_status_command, because only the router can keep "
            "an operator's removal in force");
  }
  inventory.auto_removal_delay_ms = 1000 * delay_s;
}

void check_router_keys(const TomlValue& root, const Inventory& inventory) {
  const std::array is_set = {!inventory.eject_command.empty(), !inventory.restore_command.empty(),
                             !inventory.route_status_command.empty()};
  if (std::ranges::count(is_set, true) == 0) return;
  if (std::ranges::count(is_set, false) != 0) {
    root.throw_error("set all of eject_command, restore_command and route_status_command, or none");
  }
  std::set<std::string> addresses;
  for (const InventoryNode& filter : select_filters(inventory.nodes)) {
    if (addresses.insert(filter.route_address).second) continue;
    root.throw_error(fmt::format("two filters have the address {}; give {} its own route_address",
                                 filter.route_address, filter.name));
  }
}

}  // namespace

std::vector<InventoryNode> select_filters(std::span<const InventoryNode> nodes) {
  std::vector<InventoryNode> filters;
  std::ranges::copy_if(nodes, std::back_inserter(filters), &InventoryNode::is_filter);
  return filters;
}

std::vector<std::string> get_node_names(std::span<const InventoryNode> nodes) {
  std::vector<std::string> names;
  for (const InventoryNode& node : nodes) names.push_back(node.name);
  return names;
}

Inventory read_inventory(const std::string& path, const std::vector<std::string>& excluded_names) {
  const TomlValue root = read_toml_file(path, {.max_size = kMaxInventorySize});
  root.reject_unknown_keys({"node", "publish_command", "insert_command", "remove_command", "eject_command",
                            "restore_command", "route_status_command", "probes", "probe_interface",
                            "probe_namespace", "probe_ports", "stable_flow_hash", "auto_insert",
                            "auto_remove_after_s"});
  if (root.find_member("node") == nullptr)
    root.throw_error("no node is listed; add a [[node]] table for each");
  Inventory inventory{.path = std::filesystem::canonical(path),
                      .nodes = parse_nodes(root.get_member("node")),
                      .excluded_nodes = {},
                      .publish_command = get_optional_string(root, "publish_command"),
                      .insert_command = get_optional_string(root, "insert_command"),
                      .remove_command = get_optional_string(root, "remove_command"),
                      .eject_command = get_optional_string(root, "eject_command"),
                      .restore_command = get_optional_string(root, "restore_command"),
                      .route_status_command = get_optional_string(root, "route_status_command")};
  read_probe_keys(root, inventory);
  check_router_keys(root, inventory);
  read_auto_insertion_keys(root, inventory);
  for (const std::string& name : std::set(excluded_names.begin(), excluded_names.end())) {
    const auto node = std::ranges::find(inventory.nodes, name, &InventoryNode::name);
    if (node == inventory.nodes.end()) {
      throw InputError(fmt::format("--exclude {}: {} has no node of that name", name, path));
    }
    inventory.excluded_nodes.push_back(*node);
    inventory.nodes.erase(node);
  }
  if (inventory.nodes.empty()) throw InputError(fmt::format("{} has no node that is not excluded", path));
  return inventory;
}

}  // namespace syntick
