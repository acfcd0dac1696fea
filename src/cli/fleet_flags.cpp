#include "cli/fleet_flags.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/errors.hpp"
#include "base/log.hpp"
#include "base/text.hpp"
#include "keyring/file.hpp"

namespace syntick {

void FleetFlags::add_keyring_flag(CLI::App& command) {
  command.add_option("--keyring", keyring_path, "The keyring's master copy")
      ->type_name("FILE")
      ->capture_default_str();
}

CLI::Option* FleetFlags::add_inventory_flags(CLI::App& command) {
  CLI::Option* inventory = command.add_option("--inventory", inventory_path, "List of the fleet's nodes");
  command.add_option("--exclude", excluded_names, "Go ahead without this node; repeatable")
      ->type_name("NODE");
  return inventory->type_name("FILE")->capture_default_str();
}

void FleetFlags::add_json_flag(CLI::App& command) {
  command.add_flag("--json", prints_json, "Print JSON lines");
}

Keyring FleetFlags::read_master_copy() const {
  using std::filesystem::perms;
  Keyring keyring = read_keyring_file(keyring_path);
  if ((std::filesystem::status(keyring_path).permissions() & perms::others_all) != perms::none) {
    log_warning("other users can access the secrets in {0}; run chmod 600 {0}", keyring_path);
  }
  return keyring;
}

Inventory FleetFlags::read_inventory() const {
  return syntick::read_inventory(inventory_path, excluded_names);
}

CLI::Option* add_integer_flag(CLI::App& command, const std::string& name, std::optional<int64_t>& value,
                              const std::string& description, int64_t minimum, int64_t maximum) {
  const auto parse_value = [=, &value](const std::string& text) {
    try {
      value = parse_integer(text, minimum, maximum);
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}: {}", name, error.what()));
    }
  };
  return command.add_option(name)->description(description)->type_name("N")->each(parse_value);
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
