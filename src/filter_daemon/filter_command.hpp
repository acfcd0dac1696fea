#pragma once

namespace CLI {
class App;
}

namespace syntick {

// Returns the subcommand.
CLI::App& add_filter_command(CLI::App& app);

}  // namespace syntick
