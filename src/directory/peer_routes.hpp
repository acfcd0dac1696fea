// Finds this host among the configured peers, and the routes to the others.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "directory/subscriber.hpp"

namespace syntick::directory {

struct PeerRoutes {
  std::optional<Endpoint> own_endpoint;  // the first with an address of this host
  std::vector<Endpoint> others;
  // For each of the others: 0 if it has no route through an Ethernet interface.
  std::vector<uint32_t> interface_indexes;
  std::set<uint32_t> all_interface_indexes;  // with every path of a multipath route

  uint32_t find_interface_index(const Endpoint& peer) const;
  bool operator==(const PeerRoutes&) const = default;
};

// Throws std::system_error.
PeerRoutes find_peer_routes(std::span<const Endpoint> peers);

// True if each has a current feed, or refuses connections and so has no feed to wait for.
bool have_all_answered(const std::map<Owner, Peer>& peers);
// True if most of the fleet's wall clocks are further from this node's, all in one direction. So the median
// one is never outvoted.
bool is_clock_outvoted(const std::map<Owner, Peer>& peers, int64_t unix_offset_ms, int64_t max_difference_ms);
// What keeps forwarding to `peer` from working, with the fix.
std::optional<std::string> find_peer_problem(const Peer& peer, uint32_t interface_index);
// What makes it slow, for clients that are told `mss`.
std::optional<std::string> find_mtu_problem(const Peer& peer, uint16_t mss);

}  // namespace syntick::directory
