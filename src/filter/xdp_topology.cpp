#include "filter/xdp_topology.hpp"

#include <linux/if_link.h>
#include <linux/rtnetlink.h>

#include <algorithm>
#include <cstring>
#include <system_error>

#include <fmt/core.h>

#include "base/netlink.hpp"
#include "filter/xdp_device.hpp"
#include "packet/segment.hpp"

namespace syntick {
namespace {

// Zero if `attribute` is null, and in any trailing fields that an older kernel omits.
template <class Value>
Value read_attribute(const nlattr* attribute) {
  Value value{};
  if (attribute != nullptr) {
    std::memcpy(&value, mnl_attr_get_payload(attribute),
                std::min<size_t>(sizeof(value), mnl_attr_get_payload_len(attribute)));
  }
  return value;
}

Link parse_link(const nlmsghdr& message) {
  const auto& header = *static_cast<const ifinfomsg*>(mnl_nlmsg_get_payload(&message));
  NetlinkAttributes attributes = parse_attributes(message, sizeof(header));
  NetlinkAttributes details = parse_nested_attributes(attributes[IFLA_LINKINFO]);
  NetlinkAttributes programs = parse_nested_attributes(attributes[IFLA_XDP]);
  const auto statistics = read_attribute<rtnl_link_stats64>(attributes[IFLA_STATS64]);

  Link link;
  link.name = mnl_attr_get_str(attributes[IFLA_IFNAME]);
  link.index = header.ifi_index;
  if (details[IFLA_INFO_KIND] != nullptr) link.kind = mnl_attr_get_str(details[IFLA_INFO_KIND]);
  link.mac_address = read_attribute<MacAddress>(attributes[IFLA_ADDRESS]);
  link.mtu = read_attribute<uint32_t>(attributes[IFLA_MTU]);
  link.is_enabled = (header.ifi_flags & IFF_UP) != 0;
  link.is_running = (header.ifi_flags & IFF_RUNNING) != 0;
  link.master_index = read_attribute<uint32_t>(attributes[IFLA_MASTER]);
  if (link.kind != "veth" && attributes[IFLA_LINK_NETNSID] == nullptr)
    link.parent_index = read_attribute<uint32_t>(attributes[IFLA_LINK]);
  if (link.kind == "bond") {
    NetlinkAttributes options = parse_nested_attributes(details[IFLA_INFO_DATA]);
    link.bond_mode = read_attribute<uint8_t>(options[IFLA_BOND_MODE]);
    link.bond_hash_policy = read_attribute<uint8_t>(options[IFLA_BOND_XMIT_HASH_POLICY]);
  }
  link.program_id = read_attribute<uint32_t>(programs[IFLA_XDP_DRV_PROG_ID]);
  link.generic_program_id = read_attribute<uint32_t>(programs[IFLA_XDP_SKB_PROG_ID]);
  link.transmitted_count = statistics.tx_packets;
  link.transmit_failure_count = statistics.tx_dropped + statistics.tx_errors;
  // Drivers choose between these counters, and some repeat one in another.
  link.overflow_count =
      std::max({statistics.rx_missed_errors, statistics.rx_fifo_errors, statistics.rx_over_errors});
  if (link.kind == "veth") link.overflow_count = statistics.rx_dropped;
  return link;
}

std::vector<Link> read_links() {
  std::vector<Link> links;
  NetlinkSocket(NETLINK_ROUTE)
      .request_dump(RTM_GETLINK, ifinfomsg{}, "list the network interfaces",
                    [&](const nlmsghdr& message) { links.push_back(parse_link(message)); });
  return links;
}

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
    if (link.kind == "vlan" && link.parent_index == interface.index) topology.vlan = link;
  }
  return topology;
}

}  // namespace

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

std::optional<uint64_t> read_overflow_count(const Interface& interface) try {
  const std::vector<Link> links = read_links();
  const auto link = std::ranges::find(links, interface.index, &Link::index);
  return link == links.end() ? std::nullopt : std::optional(link->overflow_count);
} catch (const std::system_error&) {
  return std::nullopt;
}

}  // namespace syntick
