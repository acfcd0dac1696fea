#include "server/host/requirements.hpp"

#include <fmt/format.h>
#include <sys/utsname.h>

#include <algorithm>
#include <fstream>
#include <span>
#include <sstream>
#include <utility>

#include "base/capabilities.hpp"
#include "base/clock.hpp"
#include "base/services.hpp"
#include "packet/segment.hpp"
#include "server/host/causes.hpp"
#include "server/host/container_host.hpp"
#include "server/host/listeners.hpp"
#include "server/host/routing_policy.hpp"
#include "server/host/virtual_services.hpp"

namespace syntick::server {
namespace {

// Linux refuses, or ignores, an option that a SYN-ACK agreed to while its sysctl is 0.
struct OptionSysctl {
  const char* name;
  int default_value;
  uint8_t option;
  const char* flag;  // of `syntick keys`
};

constexpr OptionSysctl kOptionSysctls[] = {
    {"net.ipv4.tcp_timestamps", 1, kTimestampsOption, "--timestamps"},
    {"net.ipv4.tcp_window_scaling", 1, kWindowScalingOption, "--window-scaling"},
    {"net.ipv4.tcp_ecn", 2, kEcnOption, "--ecn"},
};

struct Capability {
  int number;
  const char* name;
  const char* purpose;
};

constexpr Capability kCapabilities[] = {
    {CAP_NET_ADMIN, "CAP_NET_ADMIN", "attach the BPF programs"},
    {CAP_SYS_ADMIN, "CAP_SYS_ADMIN", "load the BPF programs and open the maps of attached ones"},
};

// -1 if it is absent.
int64_t read_sysctl(std::string name) {
  std::ranges::replace(name, '.', '/');
  int64_t value = 0;
  return std::ifstream("/proc/sys/" + name) >> value ? value : -1;
}

bool is_sysctl_zero(std::string name) { return read_sysctl(std::move(name)) == 0; }

Problems check_sysctls(const LiveKeys& keys) {
  Problems problems;
  if (is_sysctl_zero("net.ipv4.tcp_syncookies")) {
    problems.emplace_back(
        "net.ipv4.tcp_syncookies is 0, so Linux resets every completion; run `sysctl -w "
        "net.ipv4.tcp_syncookies=1`");
  }
  for (const OptionSysctl& sysctl : kOptionSysctls) {
    if (std::ranges::any_of(std::span(keys.keys, keys.count),
                            [&](const SlotKey& key) { return key.server.offers(sysctl.option); }) &&
        is_sysctl_zero(sysctl.name)) {
      problems.push_back(
          fmt::format("{0} is 0, but the keyring offers that option; run `syntick keys rotate {1} off`, or "
                      "`sysctl -w {0}={2}`",
                      sysctl.name, sysctl.flag, sysctl.default_value));
    }
  }
  return problems;
}

// Full-size segments of the MSS that the keys announce must fit the interface.
Problems check_mtu(const Interface& interface, const LiveKeys& keys) {
  const uint32_t mtu = get_mtu(interface);
  for (const SlotKey& key : std::span(keys.keys, keys.count)) {
    const uint32_t required_mtu = key.server.mss + kIpv4HeaderSize + kTcpHeaderSize;
    if (mtu < required_mtu) {
      return {
          fmt::format("the keyring announces MSS {}, but interface {} has MTU {}; raise the MTU to {}, or "
                      "rotate to a key with a lower --mss",
                      key.server.mss, interface.name, mtu, required_mtu)};
    }
  }
  return {};
}

void check_listeners(const std::vector<Listener>& listeners, const Interface& interface,
                     ServiceReport& report) {
  bool has_mptcp_listener = false;
  bool has_md5_listener = false;
  for (const Listener& listener : listeners) {
    if (!listener.can_accept(report.service) ||
        (listener.device_index != 0 && listener.device_index != interface.index))
      continue;
    report.listening_port = listener.endpoint.port;
    report.has_listener = true;
    has_mptcp_listener |= listener.is_mptcp;
    has_md5_listener |= listener.has_md5_keys;
  }
  // None limits the policy, because the program examines the listener of each packet.
  const std::string name = format_service(report.service);
  if (has_md5_listener) {
    report.problems.push_back(fmt::format(
        "the listener of {} has TCP-MD5 keys, so it cannot accept a cookie; remove them, or the service",
        name));
  }
  if (has_mptcp_listener) {
    report.problems.push_back(fmt::format(
        "the listener of {} uses MPTCP, which cannot accept a cookie; make the application listen "
        "with TCP (for Go, set GODEBUG=multipathtcp=0), or restart it after `sysctl -w net.mptcp.enabled=0`",
        name));
  }
}

// IPVS schedules only SYNs, so the self-test's completion would reach a local listener.
void check_virtual_services(const VirtualServices& virtual_services, ServiceReport& report) {
  if (std::ranges::any_of(virtual_services.endpoints, [&](const Endpoint& endpoint) {
        return endpoint.address == report.service.address &&
               (endpoint.port == 0 || report.service.has_port(endpoint.port));
      })) {
    report.add_problem(Policy::kStock, describe_virtual_service(report.service));
  }
}

// A requeued or submitted completion has no security path, so the inbound policy drops it.
void check_ipsec_policies(const DeviceReport& devices, ServiceReport& report) {
  if (std::ranges::count(devices.ipsec_services, report.service) == 0) return;
  report.add_problem(
      Policy::kStock,
      fmt::format("an inbound IPsec policy covers {}, and drops its cookies; end IPsec on another "
                  "host, or exclude the service by a bypass policy of higher priority",
                  format_service(report.service)));
}

// Unless both settings are 0, a bridge runs PREROUTING before its tc hook.
bool has_bridge_netfilter(const Link& link, bool is_ipv4) {
  const int64_t value = read_sysctl(fmt::format("net.bridge.{}", get_bridge_sysctl_name(is_ipv4)));
  return link.kind == "bridge" && (value > 0 || (value == 0 && link.calls_netfilter[is_ipv4]));
}

}  // namespace

void ServiceConfig::copy_services(ServiceSettings& settings) const {
  settings.services = services;
  std::ranges::copy(public_endpoints, settings.public_endpoints);
}

void ServiceReport::add_problem(Policy max_policy, std::string problem) {
  policy = std::min(policy, max_policy);
  problems.push_back(std::move(problem));
}

Problems HostReport::list_all_problems() const {
  Problems all_problems = problems;
  for (const ServiceReport& service : services) append_problems(all_problems, service.problems);
  return all_problems;
}

DeviceInspector::DeviceInspector(Interface interface)
    : interface_(std::move(interface)),
      macvlans_(interface_.index),
      ipsec_notifications_(subscribe_to_ipsec_policies()) {}

DeviceReport DeviceInspector::inspect_devices(const ServiceConfig& config, bool needs_causes) {
  constexpr int64_t kHostRestartTimeMs = 2000;
  const ServiceSet& services = config.services;
  const Link link = read_link(interface_.index);
  DeviceReport report{
      .mac_address = link.mac_address,
      .has_bridge_netfilter = {has_bridge_netfilter(link, false), has_bridge_netfilter(link, true)}};
  for (const Service& service : list_services(services)) {
    const uint8_t index = services.find_service(service.address, service.first_port).index;
    report.macvlan_addresses[index] = macvlans_.find_mac_address(service.address);
    if (config.public_endpoints[index] != Endpoint{service.address, service.first_port})
      report.host_namespace_id = link.peer_namespace_id;
  }
  if (report.host_namespace_id) {
    const std::vector<Service> host_services = read_host_services(*report.host_namespace_id);
    if (!host_services.empty()) host_services_ms_ = get_boot_time_ms();
    if (!host_services.empty() || get_boot_time_ms() - host_services_ms_ >= kHostRestartTimeMs)
      host_services_ = host_services;
    report.host_services = host_services_;
  }
  if (ipsec_notifications_ &&
      (ipsec_notifications_->discard_notifications() || checked_services_ != list_services(services))) {
    checked_services_.clear();  // so that a failure is retried
    ipsec_services_ = list_services(services);
    std::erase_if(ipsec_services_, [](const Service& service) {
      return list_ipsec_clients({&service, 1}, IpsecPolicyKind::kInbound).empty();
    });
    checked_services_ = list_services(services);
  }
  report.ipsec_services = ipsec_services_;
  if (needs_causes) report.failure_causes = check_later_devices(interface_);
  return report;
}

HostReport inspect_host(const Interface& interface, const ServiceConfig& config, const DeviceReport& devices,
                        const LiveKeys& keys) {
  HostReport report;
  report.devices = devices;
  for (const Service& service : list_services(config.services)) {
    const uint32_t index = config.services.find_service(service.address, service.first_port).index;
    report.services.push_back({.index = index,
                               .service = service,
                               .public_endpoint = config.public_endpoints[index],
                               .listening_port = service.first_port,
                               .mac_address = devices.macvlan_addresses[index]});
  }
  // The tests set this, to show what the self-test finds alone (journal/self-test.md).
  if (secure_getenv("SYNTICK_SKIP_STATIC_CHECKS") != nullptr) return report;

  report.problems = check_sysctls(keys);
  append_problems(report.problems, check_mtu(interface, keys));
  const std::vector<Listener> listeners = list_listeners();
  const VirtualServices virtual_services = read_virtual_services();
  report.virtual_service_marks = virtual_services.marks;
  for (ServiceReport& entry : report.services) {
    if (!report.problems.empty()) entry.policy = Policy::kAcceptOnly;
    check_listeners(listeners, interface, entry);
    check_virtual_services(virtual_services, entry);
    check_ipsec_policies(devices, entry);
  }
  return report;
}

HostReport merge_reports(std::span<const Interface> interfaces, std::span<const HostReport> reports) {
  const auto merge_problems = [&](const auto& get_problems) {
    Problems problems;
    for (size_t position = 0; position < reports.size(); ++position) {
      for (const std::string& problem : get_problems(reports[position])) {
        const bool is_common = std::ranges::all_of(reports, [&](const HostReport& report) {
          return std::ranges::count(get_problems(report), problem) != 0;
        });
        if (!is_common) problems.push_back(fmt::format("on {}, {}", interfaces[position].name, problem));
        if (is_common && position == 0) problems.push_back(problem);
      }
    }
    return problems;
  };
  HostReport merged = reports.front();
  merged.problems = merge_problems(std::mem_fn(&HostReport::problems));
  for (size_t position = 0; position < merged.services.size(); ++position) {
    ServiceReport& service = merged.services[position];
    service.problems =
        merge_problems([&](const HostReport& report) { return report.services[position].problems; });
    for (const HostReport& report : reports.subspan(1)) {
      const ServiceReport& other = report.services[position];
      service.policy = std::min(service.policy, other.policy);
      service.has_listener |= other.has_listener;
      if (!service.mac_address) service.mac_address = other.mac_address;
      service.redirects.insert(other.redirects.begin(), other.redirects.end());
    }
  }
  return merged;
}

Problems check_loading_requirements() {
  utsname system{};
  uname(&system);
  constexpr std::pair kMinimumVersion(6, 9);
  std::pair version(0, 0);
  char separator = 0;
  std::istringstream(system.release) >> version.first >> separator >> version.second;
  Problems problems = check_capabilities();
  if (version < kMinimumVersion) {
    problems.push_back(fmt::format("Linux {} lacks bpf_sk_assign_tcp_reqsk; boot Linux {}.{} or later",
                                   system.release, kMinimumVersion.first, kMinimumVersion.second));
  }
  return problems;
}

Problems check_capabilities() {
  Problems problems;
  for (const Capability& capability : kCapabilities) {
    if (!has_capability(capability.number)) {
      problems.push_back(
          fmt::format("{} is needed to {}; grant it, or run as root", capability.name, capability.purpose));
    }
  }
  return problems;
}

std::string describe_virtual_service(const Service& service) {
  return fmt::format("IPVS forwards the connections of {}; run `syntick server` on its real servers instead",
                     format_service(service));
}

uint8_t get_disabled_tcp_options() {
  uint8_t options = 0;
  for (const OptionSysctl& sysctl : kOptionSysctls) {
    if (is_sysctl_zero(sysctl.name)) options |= sysctl.option;
  }
  return options;
}

// Entries of a full table expire all the time, so it counts as full slightly below its limit.
bool is_conntrack_table_full() {
  const int64_t max_count = read_sysctl("net.netfilter.nf_conntrack_max");
  return max_count > 0 && read_sysctl("net.netfilter.nf_conntrack_count") >= max_count - max_count / 32;
}

uint32_t get_max_mss(const Interface& interface) {
  return get_mtu(interface) - kIpv4HeaderSize - kTcpHeaderSize;
}

void append_problems(Problems& problems, const Problems& more) {
  problems.insert(problems.end(), more.begin(), more.end());
}

void require_no_problems(const Problems& problems) {
  if (problems.empty()) return;
  throw std::runtime_error(
      fmt::format("this host does not meet the requirements:\n  {}", fmt::join(problems, "\n  ")));
}

}  // namespace syntick::server
