#include "directory/peer_routes.hpp"

#include <fmt/core.h>
#include <linux/rtnetlink.h>
#include <net/if_arp.h>

#include <algorithm>

#include "base/link.hpp"
#include "base/route.hpp"
#include "directory/abi.hpp"
#include "packet/segment.hpp"

namespace syntick::directory {

uint32_t PeerRoutes::find_interface_index(const Endpoint& peer) const {
  const auto position = std::ranges::find(others, peer);
  return position == others.end() ? 0 : interface_indexes[position - others.begin()];
}

PeerRoutes find_peer_routes(std::span<const Endpoint> peers) {
  NetlinkSocket socket(NETLINK_ROUTE);
  std::map<uint32_t, bool> is_ethernet;
  PeerRoutes routes;
  for (const Endpoint& peer : peers) {
    const Route route = look_up_route(socket, {.destination = peer.address, .destination_port = peer.port});
    if (route.type == RTN_LOCAL) {
      if (!routes.own_endpoint) routes.own_endpoint = peer;
      continue;
    }
    routes.others.push_back(peer);
    uint32_t& selected_index = routes.interface_indexes.emplace_back();
    for (const Route::Path& path : route.paths) {
      const uint32_t index = path.interface_index;
      if (!is_ethernet.contains(index)) is_ethernet[index] = get_link_type(read_link(index)) == ARPHRD_ETHER;
      if (!is_ethernet[index]) continue;
      routes.all_interface_indexes.insert(index);
      if (selected_index == 0) selected_index = index;
    }
  }
  return routes;
}

bool have_all_answered(const std::map<Owner, Peer>& peers) {
  return std::ranges::all_of(peers, [](const auto& item) {
    const Peer& peer = item.second;
    return peer.state == (peer.has_refused ? PeerState::kStale : PeerState::kCurrent);
  });
}

bool is_clock_outvoted(const std::map<Owner, Peer>& peers, int64_t unix_offset_ms,
                       int64_t max_difference_ms) {
  size_t counts[2] = {};  // of the clocks that are behind, and ahead
  for (const auto& [owner, peer] : peers) {
    const int64_t difference_ms = peer.unix_offset_ms - unix_offset_ms;
    counts[difference_ms > 0] +=
        peer.state == PeerState::kCurrent && std::abs(difference_ms) > max_difference_ms;
  }
  return 2 * std::ranges::max(counts) > peers.size() + 1;
}

std::optional<std::string> find_peer_problem(const Peer& peer, uint32_t interface_index) {
  const std::string name = format_endpoint(peer.endpoint);
  const std::string cause = peer.error.empty() ? "no message arrives" : peer.error;
  if (interface_index == 0)
    return fmt::format(
        "peer {} has no route through an Ethernet interface; add one, or name another of its addresses",
        name);
  switch (peer.state) {
    case PeerState::kCurrent:
      if (!peer.ignores_queries) return std::nullopt;
      return fmt::format(
          "peer {} answers no query; check that the network carries UDP port {} both ways, and that it lists "
          "this server",
          name, peer.endpoint.port);
    case PeerState::kStale:
      if (!peer.has_refused) return fmt::format("the feed of peer {} is stale: {}", name, cause);
      return fmt::format(
          "peer {} is missing: it refuses connections; start `syntick server` there with `peer` set", name);
    case PeerState::kSilent:
    case PeerState::kExpired:
      break;
  }
  return fmt::format(
      "peer {} is missing{}: {}; check that it runs, and that its firewall accepts TCP port {}", name,
      peer.state == PeerState::kExpired ? " and has lost its sessions" : "", cause, peer.endpoint.port);
}

std::optional<std::string> find_mtu_problem(const Peer& peer, uint16_t mss) {
  const uint32_t required_mtu =
      kIpv4HeaderSize + kTcpHeaderSize + mss + get_tunnel_overhead(peer.endpoint.address.is_ipv4());
  if (!peer.hello || peer.path_mtu >= required_mtu) return std::nullopt;
  return fmt::format(
      "the path MTU to peer {} is {}, so each full segment of a moved session becomes two packets; raise it "
      "to {}, "
      "or lower the keyring's mss by {}",
      format_endpoint(peer.endpoint), peer.path_mtu, required_mtu, required_mtu - peer.path_mtu);
}

}  // namespace syntick::directory
