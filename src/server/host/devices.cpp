#include "server/host/devices.hpp"

#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <linux/tc_act/tc_mirred.h>

#include <map>

#include "server/abi/firewall.hpp"

namespace syntick::server {
namespace {

// The attribute that holds a classifier's actions.
const std::map<std::string_view, uint16_t> kActionAttributes = {
    {"basic", TCA_BASIC_ACT}, {"bpf", TCA_BPF_ACT},           {"flower", TCA_FLOWER_ACT},
    {"fw", TCA_FW_ACT},       {"matchall", TCA_MATCHALL_ACT}, {"u32", TCA_U32_ACT}};

void append_redirect_targets(const nlmsghdr& filter, std::vector<uint32_t>& interface_indexes) {
  NetlinkAttributes attributes = parse_attributes(filter, sizeof(tcmsg));
  if (attributes[TCA_KIND] == nullptr) return;
  const auto type = kActionAttributes.find(mnl_attr_get_str(attributes[TCA_KIND]));
  if (type == kActionAttributes.end()) return;
  for (const nlattr* action :
       list_nested_attributes(parse_nested_attributes(attributes[TCA_OPTIONS])[type->second])) {
    NetlinkAttributes parts = parse_nested_attributes(action);
    if (std::string_view(mnl_attr_get_str(parts[TCA_ACT_KIND])) != "mirred") continue;
    const auto& parameters = *static_cast<const tc_mirred*>(
        mnl_attr_get_payload(parse_nested_attributes(parts[TCA_ACT_OPTIONS])[TCA_MIRRED_PARMS]));
    // The index is 0 once the device has been deleted.
    if (parameters.eaction == TCA_EGRESS_REDIR && parameters.ifindex != 0)
      interface_indexes.push_back(parameters.ifindex);
  }
}

}  // namespace

std::optional<Link> find_master(const Interface& interface) {
  const uint32_t index = read_link(interface.index).master_index;
  return index == 0 ? std::nullopt : std::optional(read_link(index));
}

std::optional<Link> find_shaping_device(const Interface& interface) {
  tcmsg request{};
  request.tcm_ifindex = static_cast<int>(interface.index);
  request.tcm_parent = TC_H_MAKE(TC_H_CLSACT, TC_H_MIN_INGRESS);  // also selects the older ingress qdisc
  std::vector<uint32_t> targets;
  NetlinkSocket(NETLINK_ROUTE)
      .request_dump(RTM_GETTFILTER, request, "list the tc ingress filters",
                    [&](const nlmsghdr& filter) { append_redirect_targets(filter, targets); });
  for (const uint32_t index : targets) {
    if (Link link = read_link(index); link.kind == "ifb") return link;
  }
  return std::nullopt;
}

MacvlanMonitor::MacvlanMonitor(uint32_t interface_index)
    : interface_index_(interface_index),
      notifications_(NETLINK_ROUTE, RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR) {}

std::optional<MacAddress> MacvlanMonitor::find_mac_address(const Address& address) {
  is_outdated_ |= notifications_.discard_notifications();
  if (is_outdated_) addresses_ = list_local_addresses();
  is_outdated_ = false;
  for (const auto& [candidate, index] : addresses_) {
    if (candidate != address || index == kLoopbackIndex || index == interface_index_) continue;
    const Link link = read_link(index);
    if (link.kind == "macvlan" && link.parent_index == interface_index_) return link.mac_address;
  }
  return std::nullopt;
}

}  // namespace syntick::server
