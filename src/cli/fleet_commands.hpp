// The operator's commands for a whole fleet. docs/commands.md gives their flags and output.
#pragma once

namespace CLI {
class App;
}

namespace syntick {

void add_keys_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_insert_command(CLI::App& app);
void add_remove_command(CLI::App& app);

}  // namespace syntick
