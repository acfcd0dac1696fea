#include "server/syn/neighbours.hpp"

#include <linux/rtnetlink.h>

#include <atomic>
#include <system_error>
#include <utility>

#include "base/clock.hpp"

namespace syntick::server {
namespace {

constexpr int64_t kTableLifetimeMs = 1000;

// Zero unless its neighbour entry is in a valid state.
MacAddress look_up_gateway(NetlinkSocket& socket, const NextHop& next_hop) try {
  ndmsg request{};
  request.ndm_family = next_hop.gateway.family;
  request.ndm_ifindex = static_cast<int>(next_hop.interface_index);
  MacAddress mac_address{};
  socket.request_object(
      RTM_GETNEIGH, request, "look up a neighbour",
      [&](const nlmsghdr& reply) {
        const nlattr* address = parse_attributes(reply, sizeof(request))[NDA_LLADDR];
        if (address != nullptr && mnl_attr_get_payload_len(address) == kMacAddressSize)
          mac_address = load_mac_address(static_cast<const uint8_t*>(mnl_attr_get_payload(address)));
      },
      [&](nlmsghdr& message) {
        mnl_attr_put(&message, NDA_DST, request.ndm_family == AF_INET ? 4 : 16, next_hop.gateway.words);
      });
  return mac_address;
} catch (const std::system_error&) {
  return {};  // there is no entry, or no device
}

}  // namespace

NeighbourMonitor::NeighbourMonitor(std::shared_ptr<RouteTable> table)
    : table_(std::move(table)), notifications_(NETLINK_ROUTE, RTMGRP_NEIGH), socket_(NETLINK_ROUTE) {}

// A next hop that changes during the loop also changes the version, so the next call corrects its address.
void NeighbourMonitor::update_gateways() {
  const uint64_t version = std::atomic_ref(table_->version).load();
  const bool has_new_routes = std::exchange(version_, version) != version;
  if (notifications_.discard_notifications() || has_new_routes) {
    for (auto& [next_hop, mac_address] : table_->entries) {
      const bool has_gateway =
          next_hop.interface_index != 0 && next_hop.is_ethernet && next_hop.gateway.family != 0;
      std::atomic_ref(mac_address)
          .store(has_gateway ? look_up_gateway(socket_, next_hop) : MacAddress{}, std::memory_order_relaxed);
    }
  }
  std::atomic_ref(table_->expiry_ms).store(get_boot_time_ms() + kTableLifetimeMs);
}

}  // namespace syntick::server
