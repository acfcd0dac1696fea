// Decides whose feeds a filter needs. Its own list may lack a server, so it also follows the servers' lists.
#pragma once

#include <span>
#include <vector>

#include "directory/subscriber.hpp"

namespace syntick {

struct KnownServer {
  Endpoint endpoint;
  directory::PeerState state;
  std::span<const Endpoint> peers;  // as its feed last listed them
};

// Selects the `configured` servers first, then those with a current feed, and all that either kind lists. A
// server that the others have expired stays selected: it may have lost only its link to the other nodes, and
// still have its route and its sessions.
std::vector<Endpoint> select_servers(std::span<const Endpoint> configured,
                                     std::span<const KnownServer> known);

}  // namespace syntick
