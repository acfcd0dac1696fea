// `syntick check --host` for a server's configuration.
#include "base/clock.hpp"
#include "bpf/links.hpp"
#include "directory/check.hpp"
#include "lease/lease_access.hpp"
#include "server/self_test/self_test.hpp"
#include "server/server.hpp"
#include "server/syn/syn_path.hpp"

namespace syntick::server {
namespace {

// With programs and a secret of its own, so that it needs no running server, and disturbs none. Returns
// whether the host has a firewall.
bool run_self_tests(const std::vector<Interface>& interfaces, const ServiceConfig& config,
                    ServerOptions options, std::vector<HostReport>& reports) {
  const Injector injector;
  Programs programs(interfaces, Purpose::kHostCheck);
  injector.attach_program(programs.get_injection_program());
  injector.set_device_up();

  FleetParameters parameters;
  parameters.server = options;
  const ClockReading now{get_unix_time_ms(), get_boot_time_ms()};
  KeyringState keyring;
  keyring.accept_keyring(generate_keyring(parameters), now);
  write_lease(keyring, now, programs.get_state().leases);

  const auto settings = std::make_unique<ServiceSettings>();
  config.copy_services(*settings);
  programs.set_services(*settings);
  for (size_t position = 0; position < interfaces.size(); ++position) {
    programs.set_host_namespace(reports[position].devices.host_namespace_id);
    SelfTest self_test(interfaces[position], programs, injector);
    const FileDescriptor link = link_to_ingress(programs.get_steering_program(), interfaces[position].index);
    self_test.add_problems(reports[position],
                           select_live_keys(keyring.get_schedule(), now.unix_time_ms).keys);
  }
  return programs.get_self_test_counts().steering[static_cast<size_t>(Steering::kSynSubmitted)] != 0;
}

}  // namespace

HostCheck check_server_host(const ServerConfig& config) {
  HostCheck check(config.node.services);
  check.add_problems(check_loading_requirements());
  const bool can_load = check.problems.empty();
  std::vector<Interface> interfaces;
  if (!check.run_step([&] { interfaces = find_server_interfaces(config.interface_names); })) return check;
  if (can_load) check.run_step([&] { require_no_other_steering(interfaces); });
  for (const Interface& interface : interfaces) check_xdp(interface, config.uses_xdp, check);

  directory::check_peers(config.directory, config.node.keyring, check);

  const std::optional<ServerOptions> options = check.read_keyring_options(config.node.keyring);
  LiveKeys keys{};
  if (options) keys.keys[keys.count++].server = *options;
  const std::shared_ptr<const ServiceConfig> services = make_service_config(config);
  std::vector<HostReport> reports;
  check.run_step([&] {
    for (const Interface& interface : interfaces) {
      const DeviceReport devices = DeviceInspector(interface).inspect_devices(*services, true);
      reports.push_back(inspect_host(interface, *services, devices, keys));
    }
    if (!can_load) return;
    constexpr ServerOptions kFewestOptions{kMinFleetMss, UINT16_MAX, 0,
                                           kTimestampsOption | kEcnOption | kWindowScalingOption};
    if (run_self_tests(interfaces, *services, options.value_or(kFewestOptions), reports)) {
      check.omissions.emplace_back(
          "which clients the firewall admits: its rules will decide that, as they do now");
    }
  });
  if (reports.empty()) return check;
  const HostReport report = merge_reports(interfaces, reports);
  check.add_problems(report.problems);
  for (size_t position = 0; position < report.services.size(); ++position)
    check.services[position].problems = report.services[position].problems;
  return check;
}

}  // namespace syntick::server
