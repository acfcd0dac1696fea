#include "cli/fleet_flags.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/errors.hpp"
#include "base/text.hpp"
#include "keyring/file.hpp"

namespace syntick {
namespace {

void require_file(const std::string& path, std::string_view fix) {
  std::error_code error;  // reading the file reports the other errors
  if (!std::filesystem::exists(path, error) && !error) {
    throw InputError(fmt::format("{} does not exist; {}", path, fix));
  }
}

}  // namespace

void FleetFlags::add_keyring_flag(CLI::App& command) {
  command.add_option("--keyring", keyring_path, "The keyring's master copy")
      ->type_name("FILE")
      ->capture_default_str();
}

CLI::Option* FleetFlags::add_inventory_flag(CLI::App& command) {
  return command.add_option("--inventory", inventory_path, "List of the fleet's nodes")
      ->type_name("FILE")
      ->capture_default_str();
}

CLI::Option* FleetFlags::add_inventory_flags(CLI::App& command) {
  CLI::Option* inventory = add_inventory_flag(command);
  command.add_option("--exclude", excluded_names, "Go ahead without this node; repeatable")
      ->type_name("NODE");
  return inventory;
}

void FleetFlags::add_json_flag(CLI::App& command) {
  command.add_flag("--json", prints_json, "Print JSON lines");
}

Keyring FleetFlags::read_master_copy() const {
  require_file(keyring_path,
               "pass --keyring with the master copy, or run `syntick keys init` for a new fleet");
  return read_keyring_file(keyring_path);
}

Inventory FleetFlags::read_inventory() const {
  require_file(inventory_path,
               "pass --inventory, or list the fleet's nodes there as syntick.toml(5) describes");
  return syntick::read_inventory(inventory_path, excluded_names);
}

CLI::Option* add_parsed_flag(CLI::App& command, const std::string& name, const std::string& value_name,
                             const std::string& description,
                             const std::function<void(const std::string&)>& parse) {
  const auto parse_value = [name, parse](const std::string& text) {
    try {
      parse(text);
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}: {}", name, error.what()));
    }
  };
  return command.add_option(name)->description(description)->type_name(value_name)->each(parse_value);
}

CLI::Option* add_integer_flag(CLI::App& command, const std::string& name, std::optional<int64_t>& value,
                              const std::string& description, int64_t minimum, int64_t maximum) {
  return add_parsed_flag(command, name, "N", description, [=, &value](const std::string& text) {
    value = parse_integer(text, minimum, maximum);
  });
}

void add_timeout_flag(CLI::App& command, std::optional<int64_t>& timeout_s, const std::string& description) {
  add_integer_flag(command, "--timeout", timeout_s, description, 0, INT32_MAX)->type_name("SECONDS");
}

void to_json(nlohmann::json& json, const NodeProblem& problem) {
  json = {{"node", problem.name}, {"reason", problem.reason}};
}

std::string format_problems(std::span<const NodeProblem> problems, size_t max_name_count) {
  std::map<std::string_view, std::vector<std::string_view>> names_by_reason;
  for (const NodeProblem& problem : problems) names_by_reason[problem.reason].push_back(problem.name);
  std::string text;
  for (const auto& [reason, names] : names_by_reason) {
    const size_t shown_count = std::min(names.size(), max_name_count);
    text += fmt::format("  {}", fmt::join(std::span(names).first(shown_count), ", "));
    if (shown_count < names.size()) text += fmt::format(" and {} more", names.size() - shown_count);
    text += fmt::format(": {}\n", reason);
  }
  return text;
}

}  // namespace syntick
