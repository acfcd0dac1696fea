// The subcommands that are defined in this directory. docs/commands.md gives their flags and output.
#pragma once

namespace CLI {
class App;
}

namespace syntick {

void add_filter_detach_command(CLI::App& filter);
void add_filter_route_commands(CLI::App& filter);
void add_server_command(CLI::App& app);
void add_reload_command(CLI::App& app);
void add_keys_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_insert_command(CLI::App& app);
void add_remove_command(CLI::App& app);
void add_watch_command(CLI::App& app);
void add_floods_command(CLI::App& app);
void add_capture_command(CLI::App& app);
void add_router_command(CLI::App& app);
void add_explain_command(CLI::App& app);

}  // namespace syntick
