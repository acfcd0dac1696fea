#include "server/host_checks.hpp"

#include <fmt/format.h>
#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <span>
#include <sstream>

#include "base/endpoint.hpp"
#include "base/services.hpp"
#include "base/system_call.hpp"
#include "packet/segment.hpp"
#include "server/listeners.hpp"

namespace syntick::kernel {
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
    {CAP_NET_ADMIN, "CAP_NET_ADMIN", "attach the BPF programs"},
    {CAP_NET_RAW, "CAP_NET_RAW", "send SYN-ACKs"},
    {CAP_SYS_ADMIN, "CAP_SYS_ADMIN", "load the BPF programs and open the maps of attached ones"},
};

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

}  // namespace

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
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  __user_cap_data_struct sets[_LINUX_CAPABILITY_U32S_3]{};
  check_system_call(syscall(SYS_capget, &header, sets), "capget");
  Problems problems;
  for (const Capability& capability : kCapabilities) {
    if ((sets[CAP_TO_INDEX(capability.number)].effective & CAP_TO_MASK(capability.number)) == 0) {
      problems.push_back(
          fmt::format("{} is needed to {}; grant it, or run as root", capability.name, capability.purpose));
    }
  }
  return problems;
}

Problems check_tcp_settings(const ServiceSet& services) {
  Problems problems = check_sysctls();
  const std::vector<Listener> listeners = list_listeners();
  for (const Service& service : list_services(services)) {
    if (std::ranges::any_of(listeners, [&](const Listener& listener) {
          return listener.is_mptcp && listener.can_accept(service);
        })) {
      problems.push_back(
          fmt::format("the listener of {} uses MPTCP, which cannot accept a cookie; make the "
                      "application listen with TCP, or restart it after `sysctl -w "
                      "net.mptcp.enabled=0`",
                      format_service(service)));
    }
  }
  return problems;
}

Problems check_listeners_exist(const ServiceSet& services) {
  Problems problems;
  const std::vector<Listener> listeners = list_listeners();
  for (const Service& service : list_services(services)) {
    if (std::ranges::none_of(listeners,
                             [&](const Listener& listener) { return listener.can_accept(service); })) {
      problems.push_back(fmt::format("no socket listens on {}; start the application, or correct --service",
                                     format_service(service)));
    }
  }
  return problems;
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

}  // namespace syntick::kernel
