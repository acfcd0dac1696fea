#include "filter/dpdk/tap_monitor.hpp"

#include <ifaddrs.h>
#include <linux/rtnetlink.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <utility>

#include "base/endpoint.hpp"
#include "base/link.hpp"
#include "base/system_call.hpp"

namespace syntick {
namespace {

std::vector<Address> list_addresses(const std::vector<Interface>& links) {
  ifaddrs* first = nullptr;
  check_system_call(getifaddrs(&first), "cannot list the host's addresses");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  std::vector<Address> addresses;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr != nullptr ? entry->ifa_addr->sa_family : AF_UNSPEC;
    if ((family != AF_INET && family != AF_INET6) ||
        std::ranges::count(links, std::string(entry->ifa_name), &Interface::name) == 0)
      continue;
    SocketAddress address;
    std::memcpy(address.get(), entry->ifa_addr,
                family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    addresses.push_back(address.to_endpoint().address);
  }
  return addresses;
}

}  // namespace

TapMonitor::TapMonitor(Interface tap, DpdkPort& port)
    : tap_(std::move(tap)),
      port_(port),
      mac_address_(port.get_mac_address()),
      notifications_(NETLINK_ROUTE, RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR),
      report_{{tap_}, std::nullopt} {
  copy_port_settings();
  ifreq request = control_interface(tap_.name, SIOCGIFFLAGS);
  request.ifr_flags |= IFF_UP;
  control_interface(tap_.name, SIOCSIFFLAGS, request);
}

void TapMonitor::run_loop(WorkerContext& context) {
  while (context.continue_running()) {
    notifications_.discard_notifications();
    context.run_blocking([this] {
      Report report = get_report();
      try {
        report = follow_links();
      } catch (const std::system_error& error) {
        // A link that changes during a dump interrupts it, and sends a notification.
        if (error.code() != std::errc::interrupted) report.problem = error.what();
      }
      const std::lock_guard lock(mutex_);
      report_ = std::move(report);
    });
    context.wait_for_input(notifications_.get_descriptor(), kNanosecondsPerSecond);
  }
}

TapMonitor::Report TapMonitor::get_report() const {
  const std::lock_guard lock(mutex_);
  return report_;
}

// Also undoes later changes: udev gives a new TAP device a MAC address of its own.
void TapMonitor::copy_port_settings() const {
  const Link link = read_link(tap_.index);
  if (link.mac_address != mac_address_) {
    ifreq request{};
    request.ifr_hwaddr.sa_family = ARPHRD_ETHER;
    store_mac_address(reinterpret_cast<uint8_t*>(request.ifr_hwaddr.sa_data), mac_address_);
    control_interface(link.name, SIOCSIFHWADDR, request);
  }
  if (link.mtu != port_.get_mtu()) {
    ifreq request{};
    request.ifr_mtu = static_cast<int>(port_.get_mtu());
    control_interface(link.name, SIOCSIFMTU, request);
  }
}

TapMonitor::Report TapMonitor::follow_links() {
  copy_port_settings();
  Report report{{tap_}, std::nullopt};
  for (const Link& link : read_links()) {
    if (link.kind == "vlan" && link.parent_index == tap_.index) report.links.push_back(link);
    if (link.index == tap_.index && !link.is_enabled)
      report.problem =
          fmt::format("{0} is down, so BGP and BFD are cut off; run `ip link set {0} up`", link.name);
  }
  neighbour_probing_.extend_for_links(report.links);
  if (FlowRules* rules = port_.get_flow_rules()) rules->set_host_addresses(list_addresses(report.links));
  return report;
}

}  // namespace syntick
