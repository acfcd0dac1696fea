#include "config/daemon_command.hpp"

#include <algorithm>
#include <list>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "base/json.hpp"
#include "base/toml.hpp"

namespace syntick {
namespace {

struct DaemonCommand {
  std::string name;
  std::shared_ptr<Daemon> daemon;
  OptionSet options{};
  std::string config_path{};
};

std::list<DaemonCommand>& get_daemon_commands() {
  static std::list<DaemonCommand> commands;
  return commands;
}

// The daemon that knows the most keys of `config`.
DaemonCommand& infer_daemon_command(const TomlValue& config) {
  return *std::ranges::max_element(get_daemon_commands(), {}, [&](const DaemonCommand& command) {
    return std::ranges::count_if(config.get_members(), [&](const TomlValue& member) {
      return command.options.has_key(member.get_key());
    });
  });
}

struct CheckArguments {
  std::string config_path;
  std::string role;
  bool prints_json = false;
};

// Returns the name of the daemon whose loader accepted the file.
std::string check_config(const CheckArguments& arguments) {
  const TomlValue config = read_toml_file(arguments.config_path);
  DaemonCommand& command = arguments.role.empty() ? infer_daemon_command(config)
                                                  : *std::ranges::find(get_daemon_commands(), arguments.role,
                                                                       &DaemonCommand::name);
  command.options.load(&config);
  return command.name;
}

void run_check(const CheckArguments& arguments) {
  if (!arguments.prints_json) {
    fmt::print("{}: valid {} configuration\n", arguments.config_path, check_config(arguments));
    return;
  }
  try {
    print_json_line({{"file", arguments.config_path}, {"valid", true}, {"role", check_config(arguments)}});
  } catch (const InputError& error) {
    print_json_line({{"file", arguments.config_path}, {"valid", false}, {"error", error.what()}});
    throw;
  }
}

}  // namespace

CLI::App& add_daemon_command(CLI::App& app, const std::string& name, const std::string& description,
                             std::shared_ptr<Daemon> daemon) {
  DaemonCommand& command = get_daemon_commands().emplace_back(DaemonCommand{name, std::move(daemon)});
  command.daemon->declare_options(command.options);

  CLI::App& subcommand = *app.add_subcommand(name, description);
  subcommand
      .add_option("--config", command.config_path,
                  "TOML file with any of these flags as keys; flags override it")
      ->type_name("FILE");
  command.options.add_flags(subcommand);
  subcommand.callback([&command, &subcommand] {
    if (!subcommand.get_subcommands().empty()) return;  // such as `server detach`
    std::optional<TomlValue> config;
    if (subcommand.count("--config") > 0) config = read_toml_file(command.config_path);
    command.options.load(config ? &*config : nullptr);
    command.daemon->run();
  });
  return subcommand;
}

void add_check_command(CLI::App& app) {
  std::vector<std::string> roles;
  for (const DaemonCommand& command : get_daemon_commands()) roles.push_back(command.name);

  const auto arguments = std::make_shared<CheckArguments>();
  CLI::App& check = *app.add_subcommand("check", "Validate a configuration file without starting a node");
  check.add_option("file,--config", arguments->config_path, "Configuration file")
      ->type_name("FILE")
      ->required();
  check.add_option("--role", arguments->role, "Daemon to check it for (default: inferred from the keys)")
      ->check(CLI::IsMember(roles));
  check.add_flag("--json", arguments->prints_json, "Print the result as JSON");
  check.callback([arguments] { run_check(*arguments); });
}

}  // namespace syntick
