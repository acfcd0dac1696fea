#include "server/syn/neighbours.hpp"

#include <linux/rtnetlink.h>

#include <atomic>
#include <system_error>
#include <utility>

#include "base/clock.hpp"

namespace syntick::server {
namespace {

constexpr int64_t kTableLifetimeMs = 1000;
constexpr int64_t kPollIntervalMs = 250;

struct GatewayState {
  MacAddress mac_address{};  // zero unless the entry is in a valid state
  bool has_failed = false;
};

GatewayState look_up_gateway(NetlinkSocket& socket, const NextHop& next_hop) try {
  ndmsg request{};
  request.ndm_family = next_hop.gateway.family;
  request.ndm_ifindex = static_cast<int>(next_hop.interface_index);
  GatewayState state;
  socket.request_dump(
      RTM_GETNEIGH, request, "look up a neighbour",
      [&](const nlmsghdr& reply) {
        state.has_failed = static_cast<const ndmsg*>(mnl_nlmsg_get_payload(&reply))->ndm_state == NUD_FAILED;
        const nlattr* address = parse_attributes(reply, sizeof(request))[NDA_LLADDR];
        if (address != nullptr && mnl_attr_get_payload_len(address) == kMacAddressSize)
          state.mac_address = load_mac_address(static_cast<const uint8_t*>(mnl_attr_get_payload(address)));
      },
      [&](nlmsghdr& message) {
        message.nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK;
        mnl_attr_put(&message, NDA_DST, request.ndm_family == AF_INET ? 4 : 16, next_hop.gateway.words);
      });
  return state;
} catch (const std::system_error&) {
  return {};  // there is no entry, or no device
}

// Linux sends no notification if `ip neighbour` marks an unresolved gateway as failed. Only IPv6 keepalives
// depend on that state.
bool may_fail_silently(const RouteEntry& entry) {
  return entry.next_hop.is_additional_leg && entry.next_hop.gateway.family == AF_INET6 &&
         entry.gateway_mac_address == MacAddress{} && !entry.has_failed_gateway;
}

}  // namespace

NeighbourMonitor::NeighbourMonitor(std::shared_ptr<RouteTable> table)
    : table_(std::move(table)), notifications_(NETLINK_ROUTE, RTMGRP_NEIGH), socket_(NETLINK_ROUTE) {}

// A next hop that changes during the loop also changes the version, so the next call corrects its address.
void NeighbourMonitor::update_gateways() {
  const uint64_t version = std::atomic_ref(table_->version).load();
  const bool has_new_routes = std::exchange(version_, version) != version;
  const bool has_changes = notifications_.discard_notifications() || has_new_routes;
  if (has_changes || get_boot_time_ms() >= next_poll_ms_) {
    for (RouteEntry& entry : table_->entries) {
      if (!has_changes && !may_fail_silently(entry)) continue;
      auto& [next_hop, has_failed_gateway, mac_address] = entry;
      const bool has_gateway =
          next_hop.interface_index != 0 && next_hop.is_ethernet && next_hop.gateway.family != 0;
      const GatewayState state = has_gateway ? look_up_gateway(socket_, next_hop) : GatewayState{};
      std::atomic_ref(mac_address).store(state.mac_address, std::memory_order_relaxed);
      std::atomic_ref(has_failed_gateway).store(state.has_failed, std::memory_order_relaxed);
    }
    next_poll_ms_ = get_boot_time_ms() + kPollIntervalMs;
  }
  std::atomic_ref(table_->expiry_ms).store(get_boot_time_ms() + kTableLifetimeMs);
}

}  // namespace syntick::server
