#pragma once

namespace CLI {
class App;
}

namespace syntick {

void add_filter_command(CLI::App& app);

}  // namespace syntick
