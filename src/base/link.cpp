#include "base/link.hpp"

#include <fmt/core.h>
#include <linux/if_link.h>
#include <linux/rtnetlink.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>

#include "base/netlink.hpp"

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
  const auto& header = get_header<ifinfomsg>(message);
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
  link.carrier_change_count = read_attribute<uint32_t>(attributes[IFLA_CARRIER_CHANGES]);
  link.master_index = read_attribute<uint32_t>(attributes[IFLA_MASTER]);
  if (link.kind != "veth" && attributes[IFLA_LINK_NETNSID] == nullptr)
    link.parent_index = read_attribute<uint32_t>(attributes[IFLA_LINK]);
  if ((link.kind == "veth" || link.kind == "netkit") && attributes[IFLA_LINK_NETNSID] != nullptr)
    link.peer_namespace_id = read_attribute<int32_t>(attributes[IFLA_LINK_NETNSID]);
  if (link.kind == "bond") {
    NetlinkAttributes options = parse_nested_attributes(details[IFLA_INFO_DATA]);
    link.bond_mode = read_attribute<uint8_t>(options[IFLA_BOND_MODE]);
    link.bond_hash_policy = read_attribute<uint8_t>(options[IFLA_BOND_XMIT_HASH_POLICY]);
  }
  if (link.kind == "bridge") {
    NetlinkAttributes options = parse_nested_attributes(details[IFLA_INFO_DATA]);
    link.calls_netfilter[false] = read_attribute<uint8_t>(options[IFLA_BR_NF_CALL_IP6TABLES]) != 0;
    link.calls_netfilter[true] = read_attribute<uint8_t>(options[IFLA_BR_NF_CALL_IPTABLES]) != 0;
  }
  link.program_id = read_attribute<uint32_t>(programs[IFLA_XDP_DRV_PROG_ID]);
  link.generic_program_id = read_attribute<uint32_t>(programs[IFLA_XDP_SKB_PROG_ID]);
  link.dropped_count = statistics.rx_dropped;
  // Drivers choose between these counters, and some repeat one in another.
  link.overflow_count =
      std::max({statistics.rx_missed_errors, statistics.rx_fifo_errors, statistics.rx_over_errors});
  if (link.kind == "veth") link.overflow_count = statistics.rx_dropped;
  return link;
}

}  // namespace

std::vector<Link> read_links() {
  std::vector<Link> links;
  NetlinkSocket(NETLINK_ROUTE)
      .request_dump(RTM_GETLINK, ifinfomsg{}, "list the network interfaces",
                    [&](const nlmsghdr& message) { links.push_back(parse_link(message)); });
  return links;
}

Link read_link(uint32_t index) {
  ifinfomsg request{};
  request.ifi_index = static_cast<int>(index);
  Link link;
  NetlinkSocket(NETLINK_ROUTE)
      .request_object(RTM_GETLINK, request, fmt::format("read the network interface with index {}", index),
                      [&](const nlmsghdr& message) { link = parse_link(message); });
  return link;
}

std::optional<TransmitCounts> read_transmit_counts(const Interface& interface) {
  constexpr size_t kPacketsColumn = 9;  // followed by the errors and the drops
  std::ifstream table("/proc/thread-self/net/dev");
  for (std::string word; table >> word && word != interface.name + ":";) continue;
  std::array<uint64_t, kPacketsColumn + 3> columns{};
  for (uint64_t& column : columns) table >> column;
  if (!table) return std::nullopt;
  return TransmitCounts{columns[kPacketsColumn], columns[kPacketsColumn + 1] + columns[kPacketsColumn + 2]};
}

}  // namespace syntick
