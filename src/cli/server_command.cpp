#include "cli/commands.hpp"

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "node/daemon_command.hpp"
#include "server/backend.hpp"
#include "server/detach.hpp"
#include "server/host_checks.hpp"
#include "server/tc_filter.hpp"

namespace syntick {
namespace {

class ServerDaemon : public Daemon {
 public:
  ServerDaemon() { config_.node.worker_count = kernel::get_default_syn_worker_count(); }

  void declare_options(OptionSet& options) override {
    declare_node_options(options, config_.node);
    options
        .add_string("interface", "NAME", "Interface that receives the services' packets",
                    config_.interface_name)
        .set_required();
  }

  void run() override { kernel::run_backend(config_); }

 private:
  kernel::BackendConfig config_;
};

struct DetachArguments {
  std::string interface_name;
  double drain_time_s = 120;
  bool is_forced = false;
};

void run_detach(const DetachArguments& arguments) {
  const Interface interface = find_interface(arguments.interface_name);
  kernel::require_no_problems(kernel::check_capabilities());
  if (!kernel::has_tc_filter(interface.index)) {
    fmt::print("{}: not attached\n", interface.name);
    return;
  }
  if (arguments.is_forced) {
    kernel::force_detach(interface);
  } else {
    fmt::print(stderr, "{}: draining for {} s\n", interface.name, arguments.drain_time_s);
    kernel::drain_and_detach(interface, std::chrono::duration<double>(arguments.drain_time_s));
  }
  fmt::print("{}: detached\n", interface.name);
}

void add_detach_command(CLI::App& server) {
  const auto arguments = std::make_shared<DetachArguments>();
  CLI::App& detach = *server.add_subcommand("detach", "Return an interface to stock Linux");
  detach.add_option("--interface", arguments->interface_name, "Interface of the running server")
      ->type_name("NAME")
      ->required();
  detach
      .add_option("--drain-time-s", arguments->drain_time_s,
                  "Time for which issued cookies are still accepted")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.1, 3600.0))
      ->capture_default_str();
  detach.add_flag("--force", arguments->is_forced, "Detach at once; handshakes in flight are reset");
  detach.callback([arguments] { run_detach(*arguments); });
}

}  // namespace

void add_server_command(CLI::App& app) {
  add_detach_command(add_daemon_command(app, "server",
                                        "Accept cookies on behalf of this host's TCP listeners",
                                        std::make_shared<ServerDaemon>()));
}

}  // namespace syntick
