#include "commands/memif_gateway_command.hpp"

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "base/clock.hpp"
#include "base/errors.hpp"
#include "commands/shared_flags.hpp"
#include "control/control.hpp"
#include "memif_gateway/memif_gateway.hpp"
#include "router/routes.hpp"

namespace syntick::lab {
namespace {

constexpr auto kAcceptInterval = std::chrono::milliseconds(20);

struct MemifGatewayFlags {
  MemifGatewayConfig config;
  std::string plan_path;
  std::string listen_address = "127.0.0.1";
  std::vector<std::string> client_hosts;
};

void execute_memif_command(MemifGateway& gateway, const std::vector<std::string>& client_hosts,
                           const nlohmann::json& command) {
  const std::string name = command.at("command");
  if (name == "start") {
    const nlohmann::json& edge = command.at("edge");
    gateway.start_flood(
        command.at("monotonic_ns"),
        edge.is_null() ? Endpoint{} : parse_tunnel_target(edge.get<std::string>(), client_hosts));
  } else if (name == "path") {
    gateway.set_in_path(command.at("filter"), command.at("is_in_path"));
  } else if (name == "stats") {
    write_event("stats", {{"monotonic_ns", get_monotonic_ns()}, {"counters", gateway.read_counters()}});
  } else {
    throw InputError(fmt::format("unknown command '{}'", name));
  }
}

void run_memif_gateway(const MemifGatewayFlags& flags) {
  MemifGatewayConfig config = flags.config;
  config.tunnel.listen_address = parse_address(flags.listen_address);
  if (flags.client_hosts.empty()) {
    if (!is_loopback(config.tunnel.listen_address))
      throw InputError(fmt::format("--listen-address {} is not a loopback address", flags.listen_address));
    config.tunnel.client_hosts = {config.tunnel.listen_address};
  }
  for (const std::string& text : flags.client_hosts)
    config.tunnel.client_hosts.push_back(parse_address(text));
  if (!config.cpus.empty() && config.cpus.size() != config.worker_count)
    throw InputError(
        fmt::format("--cpu occurs {} times; expected {}", config.cpus.size(), config.worker_count));
  const Population population(read_plan(flags.plan_path));
  MemifGateway gateway(config, population);
  std::vector<std::string> tunnels;
  for (const Endpoint& endpoint : gateway.list_tunnel_endpoints())
    tunnels.push_back(format_endpoint(endpoint));
  write_event("listening", {{"tunnels", tunnels}});
  for (CommandReader reader; !reader.is_closed();) {
    if (const auto command = reader.read_command(kAcceptInterval))
      execute_memif_command(gateway, flags.client_hosts, *command);
    gateway.accept_filters();
  }
}

}  // namespace

void add_memif_gateway_command(CLI::App& app) {
  const auto flags = std::make_shared<MemifGatewayFlags>();
  MemifGatewayConfig& config = flags->config;
  CLI::App& command =
      *app.add_subcommand("memif-gateway", "Connect DPDK filters to the routers' tunnel, and flood them");
  command.option_defaults()->always_capture_default();
  command.add_option("--plan", flags->plan_path, "The scenario, as JSON")->required();
  command.add_option("--socket", config.socket_paths, "memif socket of the next filter")
      ->required()
      ->expected(1, kMaxFilters);
  command.add_option("--listen-address", flags->listen_address,
                     "Address of the tunnels; a loopback one without --client-host");
  command.add_option("--port", config.tunnel.ports, "Port of the next filter's tunnel");
  command.add_option("--client-host", flags->client_hosts, "Machine of the next client shard");
  command.add_option("--filter-workers", config.layout.worker_count, "Workers of each filter")
      ->check(CLI::Range(1, 127));
  command.add_option("--flow-rules", config.layout.is_steered,
                     "Emulate a card's rules, as the filters' steering");
  command.add_option("--workers", config.worker_count, "Threads that serve the rings")
      ->check(CLI::Range(1, 254));
  command.add_option("--cpu", config.cpus, "CPU of the next worker")->check(CLI::Range(0, CPU_SETSIZE - 1));
  command
      .add_option("--round-interval-us", config.round_interval_us, "Interval between polls of the tunnels")
      ->check(CLI::Range(1, 100'000));
  command
      .add_option("--max-server-flood-rate", config.tunnel.max_server_flood_rate,
                  "Most forged packets/s that go on to the servers")
      ->check(CLI::Range(1.0, 1e9));
  add_datagram_options(command, config.tunnel.format, config.tunnel.datagrams_per_send);
  command.callback([flags] { run_memif_gateway(*flags); });
}

}  // namespace syntick::lab
