#include "server/host/causes.hpp"

#include <fmt/core.h>

#include <fstream>
#include <sstream>

#include "base/services.hpp"
#include "server/host/devices.hpp"

namespace syntick::server {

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

// The IP layer clones a packet that it shares with such a socket, and the clone has no request socket.
Problems check_packet_sockets(const Interface& interface, bool is_ipv4) {
  std::ifstream table("/proc/net/packet");
  for (std::string line; std::getline(table, line);) {
    std::string ignored;
    uint32_t protocol = 0;
    uint32_t index = 0;
    std::istringstream(line) >> ignored >> ignored >> ignored >> std::hex >> protocol >> std::dec >> index;
    if (protocol == (is_ipv4 ? kEtherTypeIpv4 : kEtherTypeIpv6) && (index == 0 || index == interface.index)) {
      return {fmt::format(
          "a packet socket for {}, such as a DHCP client's or keepalived's, also receives the packets of "
          "interface {}; find its process with `ss -0p`, and stop it or move it to another interface",
          is_ipv4 ? "ETH_P_IP" : "ETH_P_IPV6", interface.name)};
    }
  }
  return {};
}

const char* get_bridge_sysctl_name(bool is_ipv4) {
  return is_ipv4 ? "bridge-nf-call-iptables" : "bridge-nf-call-ip6tables";
}

Problems describe_obstacles(uint32_t obstacles, const Interface& interface, const Service& service) {
  constexpr std::pair<Obstacle, const char*> kDescriptions[] = {
      {kBridgeChain,
       "the cookies of {0} would skip the PREROUTING and INPUT chains of the `bridge` family, below "
       "interface "
       "{1}; move their rules to an IP family, and delete those chains"},
      {kBridgeNetfilter,
       "br_netfilter applies the rules to {0} ahead of interface {1}, where no cookie is known; run `sysctl "
       "-w "
       "net.bridge.{2}=0`, and set `nf_call_{3}` only on the other bridges, such as Docker's"},
      {kLowerIngressChain,
       "the cookies of {0} would skip the ingress chain of a device below interface {1}; move that chain to "
       "{1}"},
      {kTransparentProxy,
       "a TPROXY rule or a tc program assigns the packets of {0} to a listener, where no cookie opens a "
       "connection; exempt the service, or use REDIRECT"},
      {kConntrackZone,
       "a rule puts the packets of {0} in a conntrack zone, where no cookie opens a connection; exempt the "
       "service from `ct zone set` and `-j CT --zone`"},
      {kSynProxy,
       "SYNPROXY answers the SYNs of {0}, which syntick does instead; exempt the service from that rule and "
       "from its `notrack`"},
      {kForwardedClient,
       "NAT redirects some clients of {0} to a local listener and forwards others, so Linux answers its "
       "SYNs; "
       "give the forwarded clients a port of their own"}};
  const bool is_ipv4 = service.address.is_ipv4();
  Problems problems;
  for (const auto& [obstacle, description] : kDescriptions) {
    if ((obstacles & obstacle) == 0) continue;
    problems.push_back(fmt::format(fmt::runtime(description), format_service(service), interface.name,
                                   get_bridge_sysctl_name(is_ipv4), is_ipv4 ? "iptables" : "ip6tables"));
  }
  return problems;
}

}  // namespace syntick::server
