#include "xdp/topology.hpp"

#include <algorithm>
#include <system_error>

#include <fmt/core.h>

#include "packet/segment.hpp"
#include "xdp/device.hpp"

namespace syntick {
namespace {

Topology build_topology(const Interface& interface, const std::vector<Link>& links) {
  const auto own_link = std::ranges::find(links, interface.index, &Link::index);
  if (own_link == links.end()) {
    throw std::system_error(std::make_error_code(std::errc::no_such_device),
                            fmt::format("interface {} was removed; restart the filter", interface.name));
  }
  Topology topology;
  topology.interface = *own_link;
  const bool is_bond = own_link->kind == "bond";
  // Hyper-V's device hands its program to an SR-IOV function, which can come and go.
  topology.is_aggregate = is_bond || get_driver_name(*own_link) == "hv_netvsc";
  for (const Link& link : links) {
    if (link.index == interface.index ? !is_bond
                                      : topology.is_aggregate && link.master_index == interface.index)
      topology.members.push_back({link, get_driver_name(link), get_receive_queue_count(link)});
    if (link.index == own_link->master_index) topology.master = link;
    if (link.index == own_link->parent_index) topology.parent = link;
    if (link.kind == "vlan" && link.parent_index == interface.index) topology.vlans.push_back(link);
  }
  for (Member& member : topology.members)
    member.overflow_count += count_unlisted_overflows(member, member.driver);
  return topology;
}

}  // namespace

std::vector<Interface> Topology::list_links() const {
  std::vector<Interface> links = {interface};
  links.insert(links.end(), vlans.begin(), vlans.end());
  return links;
}

uint32_t Topology::count_queues() const {
  uint32_t count = 0;
  for (const Member& member : members) count += member.queue_count;
  return count;
}

uint32_t Topology::get_max_mss() const {
  uint32_t mtu = interface.mtu;
  for (const Member& member : members) mtu = std::min(mtu, member.mtu);
  return mtu - kIpv4HeaderSize - kTcpHeaderSize;
}

Topology read_topology(const Interface& interface) {
  while (true) {
    try {
      return build_topology(interface, read_links());
    } catch (const std::system_error& error) {
      // libmnl's code for a dump during which an interface was added or removed.
      if (error.code() != std::errc::interrupted) throw;
    }
  }
}

}  // namespace syntick
