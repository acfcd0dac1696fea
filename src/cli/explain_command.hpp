#pragma once

namespace CLI {
class App;
}

namespace syntick {

// docs/commands.md gives the flags and the output.
void add_explain_command(CLI::App& app);

}  // namespace syntick
