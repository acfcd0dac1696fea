#include "commands/peer_trunk_command.hpp"

#include <CLI/CLI.hpp>

#include "commands/shared_flags.hpp"
#include "control/control.hpp"
#include "peer_trunk/peer_trunk.hpp"

namespace syntick::lab {
namespace {

struct PeerTrunkFlags {
  PeerTrunkConfig config;
  std::string listen;
  std::string first_node;
  std::vector<std::string> trunks;
};

void run_peer_trunk(const PeerTrunkFlags& flags) {
  PeerTrunkConfig config = flags.config;
  config.listen = parse_endpoint(flags.listen);
  config.first_node_address = parse_address(flags.first_node);
  for (const std::string& text : flags.trunks) config.trunks.push_back(parse_endpoint(text));
  const PeerTrunk trunk(config);
  write_event("listening", nlohmann::json::object());
  serve_stats_commands([&] { return nlohmann::json(trunk.read_counters()); });
}

}  // namespace

void add_peer_trunk_command(CLI::App& app) {
  const auto flags = std::make_shared<PeerTrunkFlags>();
  PeerTrunkConfig& config = flags->config;
  CLI::App& command = *app.add_subcommand("peer-trunk", "Join the peer networks of several machines");
  command.option_defaults()->always_capture_default();
  command.add_option("--listen", flags->listen, "UDP address of this trunk")->required();
  command.add_option("--namespace", config.namespace_path, "Network namespace of the switch")->required();
  command.add_option("--interface", config.interface_name, "Name of the new TAP device")->required();
  command.add_option("--first-node", flags->first_node, "IPv4 address of node 0")->required();
  command.add_option("--trunk", flags->trunks, "Trunk of the next node's machine")
      ->required()
      ->expected(1, UINT16_MAX);
  command.add_option("--flush-interval-us", config.flush_interval_us, "Time for which a busy trunk collects")
      ->check(CLI::Range(1, 1'000'000));
  add_datagram_options(command, config.format, config.datagrams_per_send);
  command.callback([flags] { run_peer_trunk(*flags); });
}

}  // namespace syntick::lab
