#pragma once

namespace CLI {
class App;
}

namespace syntick {

// Adds `detach` to the `filter` subcommand.
void add_filter_detach_command(CLI::App& filter);

}  // namespace syntick
