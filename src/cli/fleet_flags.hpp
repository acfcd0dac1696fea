// Flags and output that the fleet commands share.
#pragma once

#include <CLI/CLI.hpp>

#include "fleet/nodes/inventory.hpp"
#include "fleet/nodes/node_report.hpp"

namespace syntick {

struct FleetFlags {
  std::string keyring_path = "/etc/syntick/master-keyring.toml";
  std::string inventory_path = "/etc/syntick/inventory.toml";
  std::vector<std::string> excluded_names;
  bool prints_json = false;

  void add_keyring_flag(CLI::App& command);
  // Both return --inventory. The second adds --exclude too.
  CLI::Option* add_inventory_flag(CLI::App& command);
  CLI::Option* add_inventory_flags(CLI::App& command);
  void add_json_flag(CLI::App& command);

  Keyring read_master_copy() const;
  Inventory read_inventory() const;
};

// An InputError from `parse` is reported with the flag's name.
CLI::Option* add_parsed_flag(CLI::App& command, const std::string& name, const std::string& value_name,
                             const std::string& description,
                             const std::function<void(const std::string&)>& parse);
// Decimal only: CLI11 would read 0120 as octal.
CLI::Option* add_integer_flag(CLI::App& command, const std::string& name, std::optional<int64_t>& value,
                              const std::string& description, int64_t minimum, int64_t maximum);
void add_timeout_flag(CLI::App& command, std::optional<int64_t>& timeout_s, const std::string& description);

void to_json(nlohmann::json& json, const NodeProblem& problem);

// One indented line for each reason, with all of its nodes or the first `max_name_count`.
std::string format_problems(std::span<const NodeProblem> problems, size_t max_name_count = SIZE_MAX);

}  // namespace syntick
