#include "cli/commands.hpp"

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include <algorithm>

#include "base/endpoint.hpp"
#include "base/errors.hpp"
#include "node/announcement_table.hpp"
#include "node/daemon_command.hpp"
#include "server/detach.hpp"
#include "server/host/requirements.hpp"
#include "server/loader/attachment.hpp"
#include "server/routing/drain_command.hpp"
#include "server/routing/reset_guard.hpp"
#include "server/server.hpp"

namespace syntick {
namespace {

class ServerDaemon : public Daemon {
 public:
  void declare_options(OptionSet& options) override {
    declare_node_options(options, config_.node);
    options
        .add_option("interface", "NAME", "Interface that receives the services' packets",
                    [this](const std::string& name) {
                      if (name.empty()) throw InputError("expected NAME, got an empty string");
                      if (config_.interface_names.size() == server::kMaxInterfaceCount)
                        throw InputError(
                            fmt::format("a server has at most {} interfaces", server::kMaxInterfaceCount));
                      config_.interface_names.push_back(name);
                    })
        .set_repeatable()
        .set_required();
    options
        .add_option("syn-cookies", "MODE",
                    "When this host answers SYNs statelessly: auto (under a flood) or always",
                    [this](const std::string& mode) {
                      if (mode != "auto" && mode != "always") {
                        throw InputError(fmt::format("\"{}\" is not a mode; use auto or always", mode));
                      }
                      config_.is_always_issuing = mode == "always";
                    })
        .default_text = "auto";
    options
        .add_option(
            "public-address", "ADDR:PORT",
            "Behind destination NAT: what clients connect to, once for each service, in order",
            [this](const std::string& text) { config_.public_endpoints.push_back(parse_endpoint(text)); })
        .set_repeatable();
    options.add_flag("xdp", "Answer floods in the driver; attaching may reset the link", config_.uses_xdp);
    declare_announcement_option(options, config_.announcement_table_id);
    options.add_obsolete_option("key-lease-s", "the key lease is 60 s");
    directory::declare_directory_options(options, config_.directory, config_.node.services);
    options.add_validator([this] { server::validate_public_endpoints(config_); });
  }

  void run() override { server::run_server(config_); }
  HostCheck check_host() override { return server::check_server_host(config_); }
  const server::ServerConfig& get_config() const { return config_; }

 private:
  server::ServerConfig config_;
};

struct DetachArguments {
  std::string interface_name;
  std::optional<double> drain_time_s;
  bool is_forced = false;
  bool is_dry_run = false;
};

void run_detach(const DetachArguments& arguments) {
  const Interface interface = find_any_interface(arguments.interface_name);
  server::require_no_problems(server::check_capabilities());
  const bool is_attached = server::is_attached(interface);
  if (!is_attached || arguments.is_dry_run) {
    if (!arguments.is_dry_run) server::delete_reset_guard();
    fmt::print("{}: {}\n", interface.name, is_attached ? "attached" : "not attached");
    return;
  }
  if (arguments.is_forced) {
    server::force_detach(interface);
  } else {
    server::drain_and_detach(interface, std::optional<std::chrono::duration<double>>(arguments.drain_time_s));
  }
  server::delete_reset_guard();
  fmt::print("{}: detached\n", interface.name);
}

void add_detach_command(CLI::App& server) {
  const auto arguments = std::make_shared<DetachArguments>();
  CLI::App& detach = *server.add_subcommand("detach", "Return a server's interfaces to stock Linux");
  detach.add_option("--interface", arguments->interface_name, "Any interface of the server")
      ->type_name("NAME")
      ->required();
  detach
      .add_option("--drain-time-s", arguments->drain_time_s,
                  "Time for which issued cookies are still accepted (default: until they expire)")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.1, 3600.0));
  detach.add_flag("--force", arguments->is_forced,
                  "Detach within 5 s; stateless handshakes in flight are reset");
  detach.add_flag("--dry-run", arguments->is_dry_run, "Only print whether the interface is attached");
  detach.callback([arguments] { run_detach(*arguments); });
}

void run_guard(const std::string& config_path) {
  ServerDaemon daemon;
  OptionSet options;
  daemon.declare_options(options);
  options.load_file(config_path);
  server::require_no_problems(server::check_capabilities());
  const std::vector<Interface> interfaces = server::list_steered_interfaces();
  if (std::ranges::all_of(daemon.get_config().interface_names, [&](const std::string& name) {
        return std::ranges::count(interfaces, name, &Interface::name) != 0;
      })) {
    return fmt::print("not guarded: the programs are attached\n");
  }
  if (!server::add_reset_guard(daemon.get_config().node.services))
    throw std::runtime_error("not guarded: the kernel has refused the nftables table; load nf_tables");
  fmt::print("guarded until the programs are attached\n");
}

void add_guard_command(CLI::App& server) {
  const auto config_path = std::make_shared<std::string>();
  CLI::App& guard = *server.add_subcommand("guard", "Reset no unknown session until the server has started");
  guard.add_option("--config", *config_path, "The server's TOML file")->type_name("FILE")->required();
  guard.callback([config_path] { run_guard(*config_path); });
}

void add_drain_commands(CLI::App& server) {
  const auto timeout_s = std::make_shared<std::optional<double>>();
  CLI::App& drain = *server.add_subcommand("drain", "Take no new client, and wait for the sessions to end");
  drain.add_option("--timeout", *timeout_s, "Fail if sessions remain after this time (default: no limit)")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.0, 1e9));
  drain.callback([timeout_s] {
    server::require_no_problems(server::check_capabilities());
    server::drain_server(std::optional<std::chrono::duration<double>>(*timeout_s));
  });
  server.add_subcommand("resume", "End a drain")->callback([] {
    server::require_no_problems(server::check_capabilities());
    fmt::print("{}\n", server::resume_server() ? "resumed" : "not draining");
  });
}

}  // namespace

void add_server_command(CLI::App& app) {
  CLI::App& server =
      add_daemon_command(app, "server", "Accept cookies on behalf of this host's TCP listeners",
                         std::make_shared<ServerDaemon>());
  add_detach_command(server);
  add_drain_commands(server);
  add_guard_command(server);
}

}  // namespace syntick
