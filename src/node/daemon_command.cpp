#include "node/daemon_command.hpp"

#include <list>

#include <CLI/CLI.hpp>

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
    if (subcommand.count("--config") > 0) {
      command.options.load_file(command.config_path);
    } else {
      command.options.load(nullptr);
    }
    command.daemon->run();
  });
  return subcommand;
}

std::vector<FileFormat> get_daemon_formats() {
  std::vector<FileFormat> formats;
  for (DaemonCommand& command : get_daemon_commands()) {
    formats.push_back({.role = command.name,
                       .description = command.name + " configuration",
                       .has_key = [&command](std::string_view key) { return command.options.has_key(key); },
                       .load_file = [&command](const std::string& path) { command.options.load_file(path); },
                       .check_host = [&command] { return command.daemon->check_host(); }});
  }
  return formats;
}

}  // namespace syntick
