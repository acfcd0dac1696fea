#include "commands/application_command.hpp"

#include <CLI/CLI.hpp>
#include <thread>

#include "application/socket_application.hpp"
#include "base/endpoint.hpp"
#include "base/log.hpp"
#include "control/control.hpp"
#include "control/shared_file.hpp"
#include "frames/interface_guard.hpp"

namespace syntick::lab {
namespace {

struct ApplicationOptions {
  std::vector<std::string> services;
  uint64_t max_connections = UINT64_MAX;
  std::string count_path;
};

void run_application(const ApplicationOptions& options) {
  require_lab_namespace();
  std::vector<Endpoint> services;
  std::ranges::transform(options.services, std::back_inserter(services), parse_endpoint);
  const auto open_count = map_shared_file<std::atomic<uint64_t>>(options.count_path, 1);
  SocketApplication application(services, options.max_connections, open_count[0]);
  const std::jthread thread([&](const std::stop_token& stop_token) {
    try {
      application.serve_clients(stop_token);
    } catch (const std::exception& error) {
      log_warning("the application stops: {}", error.what());
      std::quick_exit(EXIT_FAILURE);
    }
  });
  write_event("listening");
  serve_stats_commands([&counters = application.get_counters()] {
    return nlohmann::json{{"accepted", counters.accepted.get()},
                          {"refused", counters.refused.get()},
                          {"with_data", counters.with_data.get()}};
  });
}

}  // namespace

void add_application_command(CLI::App& app) {
  const auto options = std::make_shared<ApplicationOptions>();
  CLI::App& command = *app.add_subcommand("application", "Serve the game protocol on kernel sockets");
  command.add_option("--service", options->services, "ADDR:PORT to listen on")->required();
  command.add_option("--max-connections", options->max_connections, "Resets each connection beyond these");
  command.add_option("--count-file", options->count_path, "Shared by the processes that share the limit");
  command.callback([options] { run_application(*options); });
}

}  // namespace syntick::lab
