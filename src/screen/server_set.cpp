#include "screen/server_set.hpp"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>

namespace syntick {

std::vector<Endpoint> select_servers(std::span<const Endpoint> configured,
                                     std::span<const KnownServer> known) {
  absl::flat_hash_set<std::pair<std::array<uint32_t, 4>, uint16_t>> selected;
  std::vector<Endpoint> servers;
  const auto add_server = [&](const Endpoint& endpoint) {
    if (selected.insert({std::to_array(endpoint.address.words), endpoint.port}).second)
      servers.push_back(endpoint);
  };
  std::ranges::for_each(configured, add_server);
  if (configured.empty()) return servers;
  for (const KnownServer& server : known) {
    if (server.state != directory::PeerState::kCurrent &&
        std::ranges::count(configured, server.endpoint) == 0)
      continue;
    add_server(server.endpoint);
    std::ranges::for_each(server.peers, add_server);
  }
  return servers;
}

}  // namespace syntick
