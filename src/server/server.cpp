#include "server/server.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/endpoint.hpp"
#include "base/errors.hpp"
#include "directory/directory.hpp"
#include "lease/lease_writer.hpp"
#include "node/node.hpp"
#include "server/completion/admission_metrics.hpp"
#include "server/completion/stale_sockets.hpp"
#include "server/completion/upcall_worker.hpp"
#include "server/routing/announcer.hpp"
#include "server/supervisor.hpp"
#include "server/syn/syn_path.hpp"

namespace syntick::server {
namespace {

// As clients address them, in the order of list_services().
std::vector<Service> list_public_services(const ServerConfig& config) {
  std::vector<Service> services = list_services(config.node.services);
  for (size_t index = 0; index < config.public_endpoints.size(); ++index) {
    const auto& [address, port] = config.public_endpoints[index];
    services[index] = {address, port,
                       static_cast<uint16_t>(port + services[index].last_port - services[index].first_port)};
  }
  return services;
}

// Flood holds and policies outlive the process by service index, so a restart must keep the indexes of
// `attached_services`, as a reload does.
void inherit_service_indexes(ServerConfig& config, const ServiceSet& attached_services) {
  const std::vector<Service> configured_services = list_services(config.node.services);
  config.node.services = make_service_set(configured_services, &attached_services);
  if (config.public_endpoints.empty()) return;
  const std::vector<Endpoint> endpoints = std::exchange(config.public_endpoints, {});
  for (const Service& service : list_services(config.node.services)) {
    const auto position = std::ranges::find(configured_services, service) - configured_services.begin();
    config.public_endpoints.push_back(endpoints[position]);
  }
}

void add_metrics(MetricRegistry& metrics, const Programs& programs, const UpcallWorker& worker) {
  const auto sum_element = [&programs](auto array, auto index) {
    return programs.sum_counts(
        [&](CpuCounts& counts) -> auto& { return (counts.*array)[static_cast<size_t>(index)]; });
  };
  const auto get_accepted_count = [&programs] { return programs.sum_counts(&CpuCounts::cookie_connections); };
  add_admission_metrics(
      metrics, {.get_decision_count =
                    [=, &worker](Reason reason) {
                      return sum_element(&CpuCounts::decisions, reason) + worker.get_decision_count(reason);
                    },
                .get_completion_count =
                    [&programs](bool is_valid) {
                      return programs.sum_counts(is_valid ? &CpuCounts::valid_completions
                                                          : &CpuCounts::invalid_completions);
                    },
                .get_accepted_count = get_accepted_count,
                .get_opened_count =
                    [=, &programs] {
                      return get_accepted_count() + programs.sum_counts(&CpuCounts::linux_connections);
                    },
                .get_search_count = [&worker] { return worker.get_search_count(); }});
  metrics.add_labeled_counter(
      "packets", "SYNs that were due a cookie and segments without a connection, by outcome.", "outcome",
      kOutcomeNames, [=](size_t index) { return sum_element(&CpuCounts::outcomes, index); });
  metrics.add_labeled_counter("steering", "Decisions of the BPF program on the services' packets.",
                              "decision", kSteeringNames,
                              [=](size_t index) { return sum_element(&CpuCounts::steering, index); });
  metrics.add_counter("send_failures", "SYN-ACKs and segments that could not be handed to a device.", [&] {
    return programs.sum_counts(&CpuCounts::send_failures) + worker.get_injection_failure_count();
  });
}

void add_traffic_counts(const Programs& programs, TrafficCounts& totals) {
  for (uint32_t index = 0; index < kMaxServices; ++index) {
    for (uint32_t kind = 0; kind < kTrafficKindCount; ++kind) {
      totals.counts[index][kind] +=
          programs.sum_counts([=](CpuCounts& counts) -> auto& { return counts.traffic.counts[index][kind]; });
    }
  }
}

void add_status_sections(Node& node, const ServerConfig& config, const std::vector<Interface>& interfaces,
                         SharedState& state) {
  node.add_status_section("kernel", [&] {
    return nlohmann::json{{"interface", interfaces.front().name},
                          {"interfaces", config.interface_names},
                          {"syn_cookies", config.is_always_issuing ? "always" : "auto"},
                          {"draining", get_boot_time_ms() < std::atomic_ref(state.drain_deadline_ms).load()}};
  });
  node.add_status_section("max_mss", [&]() -> nlohmann::json {
    try {
      uint32_t max_mss = UINT32_MAX;
      for (const Interface& interface : interfaces) max_mss = std::min(max_mss, get_max_mss(interface));
      return max_mss;
    } catch (const std::system_error&) {
      return 0;  // the interface is gone, as /ready says
    }
  });
  node.add_status_section("tcp_options", [] {
    const uint8_t disabled_options = get_disabled_tcp_options();
    nlohmann::json states;
    for (const auto& [name, option] : kOptionParameters) states[name] = (disabled_options & option) == 0;
    return states;
  });
  // The fleet's commands compare these with the filters' services.
  node.add_status_section("services", [&] {
    std::vector<std::string> names;
    std::ranges::transform(list_public_services(config), std::back_inserter(names), format_service);
    return nlohmann::json(names);
  });
}

}  // namespace

void validate_public_endpoints(const ServerConfig& config) {
  if (config.public_endpoints.empty()) return;
  if (!config.directory.peers.empty()) {
    throw InputError(
        "--peer does not work with --public-address; set it on the host that has the public address");
  }
  const std::vector<Service> services = list_services(config.node.services);
  if (config.public_endpoints.size() != services.size()) {
    throw InputError(fmt::format(
        "--public-address has {} values and --service has {}; give one for each service, in order",
        config.public_endpoints.size(), services.size()));
  }
  for (size_t index = 0; index < services.size(); ++index) {
    const Endpoint& endpoint = config.public_endpoints[index];
    const Service& service = services[index];
    if (endpoint.address.is_ipv4() != service.address.is_ipv4() || is_unspecified(endpoint.address) ||
        endpoint.port == 0 || endpoint.port + service.last_port - service.first_port > UINT16_MAX) {
      throw InputError(
          fmt::format("--public-address {} does not fit --service {}; give the address, of the same family, "
                      "and the first port "
                      "that clients connect to",
                      format_endpoint(endpoint), format_service(service)));
    }
  }
}

std::shared_ptr<ServiceConfig> make_service_config(const ServerConfig& config) {
  auto result = std::make_shared<ServiceConfig>();
  result->services = config.node.services;
  result->is_always_issuing = config.is_always_issuing;
  const std::vector<Service> services = list_services(config.node.services);
  const std::vector<Service> public_services = list_public_services(config);
  for (size_t position = 0; position < services.size(); ++position) {
    const uint8_t index =
        result->services.find_service(services[position].address, services[position].first_port).index;
    result->public_endpoints[index] = {public_services[position].address,
                                       public_services[position].first_port};
  }
  return result;
}

void run_server(ServerConfig& config) {
  const std::vector<Interface> interfaces = find_server_interfaces(config.interface_names);
  require_no_problems(check_loading_requirements());
  if (const auto settings = read_attached_services(interfaces))
    inherit_service_indexes(config, settings->services);

  Node node("server", config.node);
  const Injector injector(interfaces.front());  // first, because it excludes other processes from the maps
  require_no_other_steering(interfaces);
  directory::Directory directory(node, config.directory, config.node.services);
  if (!list_steered_interfaces().empty()) directory.skip_initial_wait();
  Programs programs(interfaces, Purpose::kServing, directory.get_program());
  for (const Interface& interface : interfaces)
    directory.add_interface(interface, programs.get_steering_program());
  injector.attach_program(programs.get_injection_program());
  KeyringWatcher& watcher = node.get_keyring_watcher();
  Supervisor supervisor(interfaces, programs, injector, watcher.make_reader());
  SynPath syn_path(node, interfaces, programs, config.uses_xdp);
  Node::drop_capabilities({CAP_NET_ADMIN});

  const LeaseWriter lease_writer(watcher, programs.get_state().leases);
  supervisor.set_config(make_service_config(config));
  UpcallWorker worker(programs, injector, watcher.make_reader(), directory);
  injector.set_device_up();
  node.add_worker("supervisor", [&](WorkerContext& context) {
    supervisor.run(context, [&] { return !directory.awaits_first_feeds(); });
  });
  node.add_worker("devices", [&](WorkerContext& context) { supervisor.follow_devices(context); });
  node.add_worker("admission", [&](WorkerContext& context) { worker.run(context); });
  node.add_worker("stale-sockets",
                  [&](WorkerContext& context) { destroy_stale_sockets(programs, interfaces, context); });
  Announcer announcer(node, programs.get_drain_state(), directory,
                      [&] { return supervisor.list_services_with_listener(); });
  announcer.set_config(config.announcement_table_id, config.node.services);
  node.set_reload_handler([&](const ServiceSet&) {
    // The two lists pair by position, which a reload does not keep.
    if (!config.public_endpoints.empty()) {
      throw InputError("with public_address, changed services need a restart, which loses no connection");
    }
    directory.set_config(config.directory, config.node.services);
    supervisor.set_config(make_service_config(config));
    announcer.set_config(config.announcement_table_id, config.node.services);
  });
  directory.set_acceptance_check([&] { return !supervisor.get_problem() && !announcer.is_draining(); });
  node.add_readiness_check([&] { return supervisor.get_problem(); });
  node.add_traffic_source([&](TrafficCounts& totals) { add_traffic_counts(programs, totals); });
  add_status_sections(node, config, interfaces, programs.get_state());
  add_metrics(node.get_metrics(), programs, worker);
  node.run();
}

}  // namespace syntick::server
