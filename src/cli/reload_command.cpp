#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "cli/commands.hpp"
#include "node/reload_request.hpp"

namespace syntick {

void add_reload_command(CLI::App& app) {
  const auto process_id = std::make_shared<pid_t>();
  CLI::App& command =
      *app.add_subcommand("reload", "Send SIGHUP to a daemon, and fail if it refuses its file");
  command.add_option("pid", *process_id, "Process id of `syntick filter`, `server` or `watch`")
      ->check(CLI::Range(1, INT32_MAX).description(""))
      ->type_name("PID")
      ->required();
  command.callback([process_id] {
    const std::string error = request_reload(*process_id);
    if (error.empty()) return;
    throw std::runtime_error(fmt::format("reload refused, keeping the previous options: {}", error));
  });
}

}  // namespace syntick
