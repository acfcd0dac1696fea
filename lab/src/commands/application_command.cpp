#include "commands/application_command.hpp"

#include <CLI/CLI.hpp>
#include <thread>

#include "application/socket_application.hpp"
#include "base/endpoint.hpp"
#include "base/log.hpp"
#include "control/control.hpp"
#include "frames/interface_guard.hpp"

namespace syntick::lab {
namespace {

void run_application(const std::vector<std::string>& service_texts) {
  require_lab_namespace();
  std::vector<Endpoint> services;
  std::ranges::transform(service_texts, std::back_inserter(services), parse_endpoint);
  SocketApplication application(services);
  const std::jthread thread([&](const std::stop_token& stop_token) {
    try {
      application.serve_clients(stop_token);
    } catch (const std::exception& error) {
      log_warning("the application stops: {}", error.what());
      std::quick_exit(EXIT_FAILURE);
    }
  });
  write_event("listening");
  serve_stats_commands([&] { return nlohmann::json{{"accepted", application.get_accepted_count()}}; });
}

}  // namespace

void add_application_command(CLI::App& app) {
  const auto services = std::make_shared<std::vector<std::string>>();
  CLI::App& command = *app.add_subcommand("application", "Serve the game protocol on kernel sockets");
  command.add_option("--service", *services, "ADDR:PORT to listen on")->required();
  command.callback([services] { run_application(*services); });
}

}  // namespace syntick::lab
