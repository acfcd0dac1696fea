// What `syntick server` requires of its host, as far as that can be read without traffic. Each problem is one
// sentence that names the fix.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/netlink.hpp"
#include "server/bpf/abi.hpp"
#include "server/firewall/analysis.hpp"

namespace syntick::server {

using Problems = std::vector<std::string>;

struct ServiceReport {
  uint32_t index;
  Service service;
  Policy policy = Policy::kIssueUnderFlood;  // the most that is safe, unless the operator asks for more
  Problems problems{};
  bool may_ban_clients = false;  // in the firewall

  void add_problem(Policy max_policy, std::string problem);
};

struct HostReport {
  Problems problems;  // of every service; the policies already reflect them
  std::vector<ServiceReport> services;

  Problems list_all_problems() const;
};

// Everything here can change while the server runs.
class HostInspector {
 public:
  explicit HostInspector(Interface interface);

  // Readable when the nftables ruleset has changed.
  int get_descriptor() const { return notifications_.get_descriptor(); }
  // Checks the sysctls, the interface, the addresses, the listeners and the firewall. Throws
  // std::system_error if it cannot. Calls `report_progress` for each service, because large rulesets take
  // seconds.
  HostReport inspect_host(
      const ServiceSet& services, const LiveKeys& keys, const std::function<void()>& report_progress = [] {});

 private:
  void update_nftables_findings(const std::vector<Service>& services,
                                const std::function<void()>& report_progress);

  Interface interface_;
  NetlinkSocket notifications_;
  // The ruleset can be large, so its findings are kept until it changes, which empties `analyzed_services_`.
  std::vector<Service> analyzed_services_;
  std::vector<firewall::Findings> nftables_findings_;
};

// `release` is as printed by `uname -r`.
Problems check_kernel_release(std::string_view release);
Problems check_capabilities();
Problems check_sysctls();
// Full-size segments of the MSS that the keys announce must fit the interface.
Problems check_mtu(const Interface& interface, const LiveKeys& keys);
uint32_t get_max_mss(const Interface& interface);

void append_problems(Problems& problems, const Problems& more);
// Throws std::runtime_error with all of `problems`, if there are any.
void require_no_problems(const Problems& problems);

}  // namespace syntick::server
