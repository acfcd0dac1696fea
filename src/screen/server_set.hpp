// Decides whose feeds a filter needs. Its own list may lack a server, so it also follows the servers' lists.
#pragma once

#include <span>
#include <vector>

#include "directory/subscriber.hpp"

namespace syntick {

struct KnownServer {
  Endpoint endpoint;
  directory::PeerState state;
  std::span<const directory::ListedPeer> peers;  // as its feed last listed them
};

struct ServerSet {
  std::vector<Endpoint> endpoints;  // the configured ones first
  // Those whose feed is not needed: the filter cannot reach them, and the other servers have expired them.
  // The filter's own timeout would drop the sessions of a server from which only the filter is cut off.
  std::vector<Endpoint> expired_endpoints;
};

// Selects the `configured` servers, those with a current feed, and all that either kind lists.
ServerSet select_servers(std::span<const Endpoint> configured, std::span<const KnownServer> known);

}  // namespace syntick
