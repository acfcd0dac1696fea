#include "screen/server_set.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>

namespace syntick {

ServerSet select_servers(std::span<const Endpoint> configured, std::span<const KnownServer> known) {
  struct Votes {
    bool is_expired = false;
    bool is_alive = false;
  };
  absl::flat_hash_map<std::pair<std::array<uint32_t, 4>, uint16_t>, Votes> votes;
  ServerSet servers;
  const auto add_server = [&](const Endpoint& endpoint) -> Votes& {
    const auto [position, is_new] = votes.try_emplace({std::to_array(endpoint.address.words), endpoint.port});
    if (is_new) servers.endpoints.push_back(endpoint);
    return position->second;
  };
  for (const Endpoint& endpoint : configured) add_server(endpoint);
  if (configured.empty()) return servers;
  for (const KnownServer& server : known) {
    const bool is_current = server.state == directory::PeerState::kCurrent;
    if (!is_current && std::ranges::count(configured, server.endpoint) == 0) continue;
    add_server(server.endpoint);
    for (const auto& [endpoint, is_expired] : server.peers) {
      Votes& peer = add_server(endpoint);
      (is_expired ? peer.is_expired : peer.is_alive) |= is_current;
    }
  }
  for (const KnownServer& server : known) {
    const auto position = votes.find({std::to_array(server.endpoint.address.words), server.endpoint.port});
    if (position != votes.end() && server.state >= directory::PeerState::kSilent &&
        position->second.is_expired && !position->second.is_alive) {
      servers.expired_endpoints.push_back(server.endpoint);
    }
  }
  return servers;
}

}  // namespace syntick
