#include "server/host_checks.hpp"

#include <fmt/format.h>
#include <linux/netfilter/nfnetlink.h>

#include <algorithm>
#include <fstream>
#include <span>
#include <sstream>
#include <utility>

#include "base/capabilities.hpp"
#include "base/services.hpp"
#include "packet/segment.hpp"
#include "server/devices.hpp"
#include "server/routes.hpp"
#include "server/tcp_sockets.hpp"

namespace syntick::server {
namespace {

struct SysctlRule {
  const char* name;
  int default_value;  // any value that is zero exactly when this one is will do
  const char* consequence;
};

constexpr const char* kOptionRefused = "Linux refuses connections whose SYN-ACK agreed to that option";
constexpr SysctlRule kSysctlRules[] = {
    {"net.ipv4.tcp_syncookies", 1, "Linux resets every completion"},
    {"net.ipv4.tcp_timestamps", 1, kOptionRefused},
    {"net.ipv4.tcp_sack", 1, kOptionRefused},
    {"net.ipv4.tcp_window_scaling", 1, kOptionRefused},
    {"net.ipv4.tcp_ecn", 2, "Linux ignores the ECN that a SYN-ACK agreed to"},
    {"net.ipv4.tcp_rfc1337", 0, "a client cannot reuse a tuple in TIME_WAIT"},
    {"net.netfilter.nf_conntrack_tcp_loose", 1, "connection tracking marks every completion invalid"},
};

struct Capability {
  int number;
  const char* name;
  const char* purpose;
};

constexpr Capability kCapabilities[] = {
    {CAP_NET_ADMIN, "CAP_NET_ADMIN", "attach the BPF programs and read the firewall"},
    {CAP_SYS_ADMIN, "CAP_SYS_ADMIN", "load the BPF programs and open the maps of attached ones"},
};

// The completion loses its listener on the way through a second device, and Linux resets it.
// In a VRF the program does not even find the listener.
Problems check_later_devices(const Interface& interface) {
  const std::optional<Link> master = find_master(interface);
  if (master && master->kind == "vrf") {
    return {fmt::format(
        "interface {} is in the VRF {}, where no cookie opens a connection; use a network namespace instead",
        interface.name, master->name)};
  }
  if (master) {
    return {
        fmt::format("interface {0} is a member of {1}, which receives its packets; set --interface to {1}",
                    interface.name, master->name)};
  }
  if (const std::optional<Link> device = find_shaping_device(interface)) {
    return {fmt::format(
        "a tc filter redirects the packets of interface {} to {}, through which no cookie opens a "
        "connection; remove the ingress shaper, or use a `police` action",
        interface.name, device->name)};
  }
  return {};
}

void check_listeners(const std::vector<Listener>& listeners, const Interface& interface,
                     ServiceReport& report) {
  bool has_listener = false;
  bool has_mptcp_listener = false;
  bool has_md5_listener = false;
  for (const Listener& listener : listeners) {
    if (!listener.can_accept(report.service) ||
        (listener.device_index != 0 && listener.device_index != interface.index))
      continue;
    has_listener = true;
    has_mptcp_listener |= listener.is_mptcp;
    has_md5_listener |= listener.has_md5_keys;
  }
  // None limits the policy, because the program examines the listener of each packet.
  const std::string name = format_service(report.service);
  if (!has_listener) {
    report.problems.push_back(
        fmt::format("no socket listens on {}; start the application, or correct --service", name));
  }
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

// The program would find a wildcard listener even for packets that the host forwards or discards.
void check_address(ServiceReport& report) {
  if (is_local_address(report.service.address)) return;
  report.add_problem(
      Policy::kStock,
      fmt::format("this host does not have the address of {}; add it to an interface, or correct --service",
                  format_service(report.service)));
}

void apply_findings(const firewall::Findings& findings, ServiceReport& report) {
  const std::string name = format_service(report.service);
  report.may_ban_clients = findings.selective_rule.has_value();
  if (findings.syn_rule) {
    report.add_problem(
        Policy::kStock,
        fmt::format(
            "the firewall treats SYNs to {} differently from other packets in {}, and never sees the SYN "
            "of a cookie; match `ct state new` there instead of TCP flags or options, or exempt the service",
            name, *findings.syn_rule));
  }
  if (findings.translation_rule) {
    report.add_problem(
        Policy::kStock,
        fmt::format(
            "NAT sends {0} elsewhere in {1}; run `syntick server` in the listener's network namespace, "
            "with its address as --service and with --public-address {0}",
            name, *findings.translation_rule));
  }
  // SYNPROXY needs the nf_conntrack_tcp_loose=0 that rules out cookies, and without it resets every client
  // whose SYN it answers. So one of the two answers all SYNs.
  if (findings.syn_proxy_rule) {
    report.policy = report.policy == Policy::kIssueUnderFlood ? Policy::kIssueAlways : Policy::kStock;
  }
}

}  // namespace

void ServiceReport::add_problem(Policy max_policy, std::string problem) {
  policy = std::min(policy, max_policy);
  problems.push_back(std::move(problem));
}

Problems HostReport::list_all_problems() const {
  Problems all_problems = problems;
  for (const ServiceReport& service : services) append_problems(all_problems, service.problems);
  return all_problems;
}

HostInspector::HostInspector(Interface interface)
    : interface_(std::move(interface)), notifications_(NETLINK_NETFILTER, 1U << (NFNLGRP_NFTABLES - 1)) {}

HostReport HostInspector::inspect_host(const ServiceSet& services, const LiveKeys& keys,
                                       const std::function<void()>& report_progress) {
  HostReport report{check_sysctls(), {}};
  append_problems(report.problems, check_mtu(interface_, keys));
  append_problems(report.problems, check_later_devices(interface_));
  const std::vector<Service> service_list = list_services(services);
  update_nftables_findings(service_list, report_progress);
  const firewall::Ruleset legacy_rules = firewall::read_legacy_iptables_rules();
  const std::vector<Listener> listeners = list_listeners();

  for (const Service& service : service_list) {
    report_progress();
    firewall::Findings findings = nftables_findings_[report.services.size()];
    firewall::analyze_ruleset(legacy_rules, interface_, service, findings);

    ServiceReport& entry = report.services.emplace_back(
        ServiceReport{services.find_service(service.address, service.first_port).index, service});
    if (!report.problems.empty()) entry.policy = Policy::kAcceptOnly;
    apply_findings(findings, entry);
    if (findings.translation_rule) continue;
    check_listeners(listeners, interface_, entry);
    check_address(entry);
  }
  return report;
}

// A reading that overlapped a change may have missed a rule, so it is repeated before it alters a finding.
void HostInspector::update_nftables_findings(const std::vector<Service>& services,
                                             const std::function<void()>& report_progress) {
  constexpr int kMaxReadCount = 3;
  if (!notifications_.discard_notifications() && services == analyzed_services_) return;
  analyzed_services_.clear();  // so that a failure is retried
  for (int read_count = 1;; ++read_count) {
    const firewall::Ruleset rules = firewall::read_nftables_rules();
    std::vector<firewall::Findings> findings;
    for (const Service& service : services) {
      report_progress();
      firewall::analyze_ruleset(rules, interface_, service, findings.emplace_back());
    }
    const bool is_unchanged = std::exchange(nftables_findings_, findings) == findings;
    if (is_unchanged || read_count == kMaxReadCount || !notifications_.discard_notifications()) break;
  }
  analyzed_services_ = services;
}

Problems check_kernel_release(std::string_view release) {
  constexpr std::pair kMinimumVersion(6, 9);
  std::pair version(0, 0);
  char separator = 0;
  std::istringstream(std::string(release)) >> version.first >> separator >> version.second;
  if (version >= kMinimumVersion) return {};
  return {fmt::format("Linux {} lacks bpf_sk_assign_tcp_reqsk; boot Linux {}.{} or later", release,
                      kMinimumVersion.first, kMinimumVersion.second)};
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

Problems check_sysctls() {
  Problems problems;
  for (const SysctlRule& rule : kSysctlRules) {
    std::string path = fmt::format("/proc/sys/{}", rule.name);
    std::ranges::replace(path, '.', '/');
    int value = 0;  // the file is absent if its module is not loaded
    if (std::ifstream(path) >> value && (value == 0) != (rule.default_value == 0)) {
      problems.push_back(fmt::format("{0} is {1}, so {2}; run `sysctl -w {0}={3}`", rule.name, value,
                                     rule.consequence, rule.default_value));
    }
  }
  return problems;
}

uint32_t get_max_mss(const Interface& interface) {
  return get_mtu(interface) - kIpv4HeaderSize - kTcpHeaderSize;
}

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

void append_problems(Problems& problems, const Problems& more) {
  problems.insert(problems.end(), more.begin(), more.end());
}

void require_no_problems(const Problems& problems) {
  if (problems.empty()) return;
  throw std::runtime_error(
      fmt::format("this host does not meet the requirements:\n  {}", fmt::join(problems, "\n  ")));
}

}  // namespace syntick::server
