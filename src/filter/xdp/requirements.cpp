#include "filter/xdp/requirements.hpp"

#include <bpf/libbpf.h>
#include <sys/socket.h>

#include <fmt/core.h>

#include "base/capabilities.hpp"
#include "base/file_descriptor.hpp"
#include "packet/segment.hpp"

namespace syntick {

std::vector<std::string> find_process_problems() {
  constexpr std::pair<int, const char*> kCapabilities[] = {{CAP_BPF, "CAP_BPF"},
                                                           {CAP_PERFMON, "CAP_PERFMON"},
                                                           {CAP_NET_ADMIN, "CAP_NET_ADMIN"},
                                                           {CAP_NET_RAW, "CAP_NET_RAW"}};
  std::vector<std::string> problems;
  for (const auto& [capability, name] : kCapabilities) {
    const bool is_implied =
        (capability == CAP_BPF || capability == CAP_PERFMON) && has_capability(CAP_SYS_ADMIN);
    if (!is_implied && !has_capability(capability))
      problems.push_back(fmt::format("the process lacks {}; grant it, or run as root", name));
  }
  if (!FileDescriptor(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)).is_open() && errno == EAFNOSUPPORT) {
    problems.emplace_back(
        "AF_PACKET sockets are unavailable; add that family to the unit's RestrictAddressFamilies, or to the "
        "kernel");
  }
  // The program reads the device's MAC address. The second probe tells a lockdown from a lack of BPF.
  if (problems.empty() &&
      libbpf_probe_bpf_helper(BPF_PROG_TYPE_XDP, BPF_FUNC_probe_read_kernel, nullptr) == 0 &&
      libbpf_probe_bpf_helper(BPF_PROG_TYPE_XDP, BPF_FUNC_ktime_get_ns, nullptr) == 1) {
    problems.emplace_back(
        "the kernel refuses bpf_probe_read_kernel, as it does under confidentiality lockdown; boot with "
        "lockdown=integrity, and see /sys/kernel/security/lockdown");
  }
  return problems;
}

std::vector<std::string> find_setup_problems(const Topology& topology, uint32_t server_mtu) {
  std::vector<std::string> problems = find_interface_problems(topology);
  // The keyring's MSS does not bind the sessions that Linux has negotiated.
  const uint32_t required_mtu = std::min(server_mtu, kInternetMtu);
  if (const uint32_t mtu = topology.get_max_mss() + kIpv4HeaderSize + kTcpHeaderSize; mtu < required_mtu) {
    problems.push_back(
        fmt::format("{0} has an MTU of {1}, so it would drop sessions' packets of {2} bytes; run `ip link "
                    "set {0} mtu {2}`, "
                    "or set server_mtu = {1} if no server has a larger MTU",
                    topology.interface.name, mtu, required_mtu));
  }
  return problems;
}

std::vector<std::string> find_link_problems(const Topology& topology, uint32_t mss) {
  const Link& interface = topology.interface;
  std::vector<std::string> problems;
  if (!interface.is_running) {
    problems.push_back(fmt::format("the link of {} is down; {}", interface.name,
                                   interface.is_enabled
                                       ? "check its cable and the router's port"
                                       : fmt::format("run `ip link set {} up`", interface.name)));
  }
  if (mss > topology.get_max_mss()) {
    problems.push_back(fmt::format(
        "the keyring announces MSS {}, but {} carries at most {}; raise its MTU, or rotate to a lower --mss",
        mss, interface.name, topology.get_max_mss()));
  }
  return problems;
}

}  // namespace syntick
