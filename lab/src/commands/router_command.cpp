#include "commands/router_command.hpp"

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "base/errors.hpp"
#include "base/services.hpp"
#include "control/control.hpp"
#include "generator/options.hpp"
#include "router/router.hpp"

namespace syntick::lab {
namespace {

struct RouterFlags {
  RouterConfig config;
  std::vector<std::string> services;
  std::vector<std::string> tun_prefixes;
  std::vector<std::string> inventory_hosts;
  std::string listen_address = "127.0.0.1";
  uint32_t client_bundle_size = 0;
  int64_t max_duration_s = 3600;
};

RouterConfig make_config(const RouterFlags& flags) {
  RouterConfig config = flags.config;
  config.listen_address = parse_address(flags.listen_address);
  if (flags.client_bundle_size != 0)
    config.forwarding.client_format = {kMaxUdpPayloadSize, flags.client_bundle_size};
  ServiceSet& services = config.forwarding.services;
  for (const std::string& text : flags.services) add_service(services, text);
  for (const std::string& text : flags.tun_prefixes)
    config.forwarding.tun_prefixes.push_back(parse_prefix(text));
  return config;
}

Role parse_role(const std::string& name) {
  if (name == "server") return Role::kServer;
  if (name == "filter") return Role::kFilter;
  throw InputError(fmt::format("unknown role '{}'; expected 'server' or 'filter'", name));
}

// Runs a Router under the commands on stdin.
class RouterProcess {
 public:
  explicit RouterProcess(const RouterFlags& flags)
      : router_(make_config(flags)), inventory_hosts_(flags.inventory_hosts) {}

  void run_until(int64_t deadline_ns) {
    std::vector<std::string> edges;
    for (const Endpoint& edge : router_.get_edge_endpoints()) edges.push_back(format_endpoint(edge));
    write_event("listening", {{"edges", edges}});
    while (!commands_.is_closed() && get_monotonic_ns() < deadline_ns) {
      try {
        serve_command();
      } catch (const std::exception& error) {
        write_event("error", {{"message", error.what()}});
      }
      router_.probe_filters(get_monotonic_ns());
      apply_routes();
    }
    write_stats();
  }

 private:
  void serve_command() {
    const int64_t timeout_ns = router_.has_inserted_filter() ? kProbeIntervalNs : kNanosecondsPerSecond;
    const auto command = commands_.read_command(std::chrono::nanoseconds(timeout_ns));
    if (!command) return;
    const std::string name = command->at("command");
    execute_command(name, *command);
    apply_routes();
    write_event("done", {{"command", name}, {"monotonic_ns", get_monotonic_ns()}});
  }

  void execute_command(const std::string& name, const nlohmann::json& command) {
    if (name == "set_servers") {
      router_.set_endpoints(Role::kServer, parse_next_hops(command));
    } else if (name == "set_filters") {
      router_.set_endpoints(Role::kFilter, parse_next_hops(command));
    } else if (name == "set_clients") {
      router_.set_endpoints(Role::kClient, parse_next_hops(command));
    } else if (name == "insert" || name == "remove") {
      for (const uint32_t index : command.at("indexes")) router_.set_inserted(index, name == "insert");
    } else if (name == "announce" || name == "withdraw") {
      for (const uint32_t index : command.at("indexes")) router_.set_server_active(index, name == "announce");
    } else if (name == "rehash") {
      router_.change_hash_seed();
    } else if (name == "partition" || name == "heal") {
      const Role role = parse_role(command.at("role"));
      for (const uint32_t index : command.at("indexes"))
        router_.set_partitioned(role, index, name == "partition");
    } else if (name == "stats") {
      write_stats();
    } else {
      throw InputError(fmt::format("unknown command '{}'", name));
    }
  }

  std::vector<Endpoint> parse_next_hops(const nlohmann::json& command) const {
    std::vector<Endpoint> endpoints;
    for (const std::string text : command.at("endpoints"))
      endpoints.push_back(parse_tunnel_target(text, inventory_hosts_));
    return endpoints;
  }

  void apply_routes() {
    const ServerGroup old_group = router_.get_server_group();
    for (const PathChange& change : router_.apply_routes()) {
      write_event("path", {{"filter", change.filter_index},
                           {"is_in_path", change.is_in_path},
                           {"monotonic_ns", get_monotonic_ns()}});
    }
    if (const ServerGroup& group = router_.get_server_group(); group != old_group) {
      write_event(
          "servers",
          {{"indexes", group.indexes}, {"hash_seed", group.hash_seed}, {"monotonic_ns", get_monotonic_ns()}});
    }
  }

  void write_stats() const {
    write_event("stats", {{"monotonic_ns", get_monotonic_ns()},
                          {"cpu_seconds", get_cpu_seconds()},
                          {"counters", router_.read_counters()}});
  }

  Router router_;
  CommandReader commands_;
  std::vector<std::string> inventory_hosts_;
};

}  // namespace

void add_router_command(CLI::App& app) {
  const auto flags = std::make_shared<RouterFlags>();
  RouterConfig& config = flags->config;
  CLI::App& command = *app.add_subcommand("router", "Route lab traffic by ECMP, under commands on stdin");
  const auto add_number = [&](const char* name, auto& target, uint32_t maximum, const char* help) {
    command.add_option(name, target, help)->check(CLI::Range(1U, maximum))->capture_default_str();
  };
  command.add_option("--service", flags->services, "Public ADDR:PORT of the fleet")
      ->required()
      ->expected(1, kMaxServices);
  command.add_option("--listen-address", flags->listen_address, "Address of every socket")
      ->capture_default_str();
  command.add_option("--inventory-host", flags->inventory_hosts, "Address of a test machine");
  add_number("--workers", config.worker_count, 64, "Forwarding threads");
  add_number("--filter-ports", config.filter_port_count, 64,
             "Source ports of each worker towards the filters");
  add_number("--filter-queues", config.forwarding.filter_queue_count, 256, "Queues of each filter");
  add_number("--server-queues", config.forwarding.server_queue_count, 256, "Queues of each server");
  command.add_option("--router-index", config.forwarding.router_index,
                     "Selects the queues that this router uses");
  add_number("--packets-per-datagram", config.forwarding.node_format.packets_per_datagram, kMaxUdpPayloadSize,
             "Most packets in a datagram to a filter or server");
  add_number("--bundle-size", config.forwarding.node_format.bundle_size, kMaxUdpPayloadSize,
             "Most bytes in a datagram of several packets");
  add_number("--client-bundle-size", flags->client_bundle_size, kMaxUdpPayloadSize,
             "Most bytes in a datagram to a client worker; without it, a datagram has one packet");
  add_number("--datagrams-per-send", config.forwarding.datagrams_per_send, kMaxDatagramsPerSend,
             "Most datagrams in a segmented send");
  add_number("--round-interval-us", config.forwarding.round_interval_us, 100'000,
             "Time for which a busy worker collects packets");
  add_number("--server-round-interval-us", config.forwarding.server_round_interval_us, 100'000,
             "A longer round towards the servers");
  add_number("--failover-ms", config.failover_ms, 3'600'000,
             "Time within which a silent filter leaves the path");
  command.add_flag("--hashes-ingress-port", config.hashes_ingress_port,
                   "Choose servers by another hash while a filter is in the path");
  command.add_option("--spare-filters", config.spare_filter_count,
                     "The last filters, used only without another");
  add_number("--max-duration-s", flags->max_duration_s, 86'400, "Time after which the router exits");
  CLI::Option* tun = command.add_option("--tun", config.tun_name, "Name of a TUN device to create");
  command.add_option("--tun-prefix", flags->tun_prefixes, "Clients behind the TUN device")->needs(tun);
  command.callback([flags] {
    RouterProcess(*flags).run_until(get_monotonic_ns() + flags->max_duration_s * kNanosecondsPerSecond);
  });
}

}  // namespace syntick::lab
