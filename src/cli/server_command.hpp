#pragma once

namespace CLI {
class App;
}

namespace syntick {

// Adds `server` and `server detach` (docs/kernel-backend.md).
void add_server_command(CLI::App& app);

}  // namespace syntick
