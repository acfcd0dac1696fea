#include "commands/application_command.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "application/socket_application.hpp"
#include "base/endpoint.hpp"
#include "base/log.hpp"
#include "base/system_call.hpp"
#include "control/control.hpp"
#include "frames/interface_guard.hpp"

namespace syntick::lab {
namespace {

struct ApplicationOptions {
  std::vector<std::string> services;
  uint64_t max_connections = UINT64_MAX;
  std::string count_path;
};

// The mapping lasts as long as the process. With an empty `path`, no other process shares the count.
std::atomic<uint64_t>& map_connection_count(const std::string& path) {
  const FileDescriptor file(
      check_system_call(path.empty() ? memfd_create("count", 0) : open(path.c_str(), O_RDWR | O_CREAT, 0600),
                        "cannot open {}", path));
  check_system_call(ftruncate(file.get(), sizeof(uint64_t)), "cannot size {}", path);
  void* memory = mmap(nullptr, sizeof(uint64_t), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "cannot map {}", path);
  return *static_cast<std::atomic<uint64_t>*>(memory);
}

void run_application(const ApplicationOptions& options) {
  require_lab_namespace();
  std::vector<Endpoint> services;
  std::ranges::transform(options.services, std::back_inserter(services), parse_endpoint);
  SocketApplication application(services, options.max_connections, map_connection_count(options.count_path));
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
