// What `syntick server` requires of its host and the self-test cannot show. Each problem is one sentence that
// names the fix.
#pragma once

#include <array>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "server/abi/settings.hpp"
#include "server/host/devices.hpp"

namespace syntick::server {

using Problems = std::vector<std::string>;

struct ServiceConfig {
  ServiceSet services;
  std::array<Endpoint, kMaxServices> public_endpoints;  // as in ServiceSettings
  bool is_always_issuing;

  void copy_services(ServiceSettings& settings) const;
};

struct ServiceReport {
  uint32_t index;
  Service service;
  Endpoint public_endpoint;
  uint16_t listening_port;                   // a port that has a listener, or else the first
  std::optional<MacAddress> mac_address;     // of the macvlan that has the address
  Policy policy = Policy::kIssueUnderFlood;  // the most that is safe, unless the operator asks for more
  Problems problems{};
  bool has_listener = false;                 // also one behind NAT, or in a container
  bool is_beside_nat = false;                // which may forward some of its clients
  std::map<uint16_t, Endpoint> redirects{};  // by port: the local listener to which NAT sends it

  void add_problem(Policy max_policy, std::string problem);
};

// What can be read only under the kernel's RTNL lock, which other processes may hold for seconds.
struct DeviceReport {
  MacAddress mac_address{};                                                 // the interface's
  std::array<std::optional<MacAddress>, kMaxServices> macvlan_addresses{};  // by service index
  Problems failure_causes{};                   // the devices that would explain a failed self-test
  std::vector<Service> ipsec_services{};       // those that an inbound policy covers
  std::optional<int32_t> host_namespace_id{};  // if the interface may be a container's
  std::vector<Service> host_services{};        // of the server in that namespace
  std::array<bool, 2> has_bridge_netfilter{};  // by is_ipv4

  bool operator==(const DeviceReport&) const = default;
};

struct HostReport {
  DeviceReport devices;
  Problems problems;  // of every service; the policies already reflect them
  std::vector<ServiceReport> services;
  std::set<uint32_t> virtual_service_marks;  // the firewall marks that select an IPVS service

  Problems list_all_problems() const;
};

class DeviceInspector {
 public:
  explicit DeviceInspector(Interface interface);

  // Throws std::system_error. The search for causes lists every tc filter, so it runs only on request.
  DeviceReport inspect_devices(const ServiceConfig& config, bool needs_causes);

 private:
  Interface interface_;
  MacvlanMonitor macvlans_;
  std::optional<NetlinkSocket> ipsec_notifications_;
  std::vector<Service> checked_services_;  // for which ipsec_services_ is current
  std::vector<Service> ipsec_services_;
  std::vector<Service> host_services_;
  int64_t host_services_ms_ = 0;  // when the host last had any
};

// Checks the sysctls, the MTU, the listeners and IPVS, all of which can change while the server runs. Throws
// std::system_error if it cannot.
HostReport inspect_host(const Interface& interface, const ServiceConfig& config, const DeviceReport& devices,
                        const LiveKeys& keys);

// The report of the whole host, from one with the same services for each of `interfaces`. A service gets its
// lowest policy, and a problem that only some interfaces have names them.
HostReport merge_reports(std::span<const Interface> interfaces, std::span<const HostReport> reports);

// The kernel and the capabilities, without which the server cannot start.
Problems check_loading_requirements();
Problems check_capabilities();
// The bits of ServerOptions::disabled_options whose sysctls are 0.
uint8_t get_disabled_tcp_options();
bool is_conntrack_table_full();
uint32_t get_max_mss(const Interface& interface);
std::string describe_virtual_service(const Service& service);

void append_problems(Problems& problems, const Problems& more);
// Throws std::runtime_error with all of `problems`, if there are any.
void require_no_problems(const Problems& problems);

}  // namespace syntick::server
