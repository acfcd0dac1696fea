#include "commands/gateway_command.hpp"

#include <CLI/CLI.hpp>

#include "commands/shared_flags.hpp"
#include "control/control.hpp"
#include "gateway/gateway.hpp"

namespace syntick::lab {
namespace {

struct GatewayFlags {
  GatewayConfig config;
  std::string listen;
  std::vector<std::string> client_hosts;
};

void run_gateway(const GatewayFlags& flags) {
  GatewayConfig config = flags.config;
  config.listen = parse_endpoint(flags.listen);
  for (const std::string& text : flags.client_hosts) config.client_hosts.push_back(parse_address(text));
  const Gateway gateway(config);
  write_event("listening", {{"tunnel", format_endpoint(gateway.get_tunnel_endpoint())}});
  serve_stats_commands([&] { return nlohmann::json(gateway.read_counters()); });
}

}  // namespace

void add_gateway_command(CLI::App& app) {
  const auto flags = std::make_shared<GatewayFlags>();
  GatewayConfig& config = flags->config;
  CLI::App& command = *app.add_subcommand("gateway", "Connect a Linux node's veth to the routers' tunnel");
  command.option_defaults()->always_capture_default();
  command.add_option("--listen", flags->listen, "UDP address of the tunnel")->required();
  command.add_option("--namespace", config.namespace_path, "Network namespace of the veth")->required();
  command.add_option("--interface", config.forwarding.interface_name, "A lab veth")->required();
  command.add_option("--client-host", flags->client_hosts, "Machine of the next client shard")
      ->required()
      ->expected(1, UINT16_MAX);
  command.add_option("--workers", config.worker_count, "Threads; one for each queue of the veth")
      ->check(CLI::Range(1, 256));
  command
      .add_option("--flush-interval-us", config.forwarding.flush_interval_us,
                  "Time for which a busy worker collects the node's frames")
      ->check(CLI::Range(1, 1'000'000));
  add_datagram_options(command, config.forwarding.format, config.forwarding.datagrams_per_send);
  command.callback([flags] { run_gateway(*flags); });
}

}  // namespace syntick::lab
