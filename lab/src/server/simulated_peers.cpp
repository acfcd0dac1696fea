#include "server/simulated_peers.hpp"

#include <algorithm>
#include <utility>

#include "base/clock.hpp"

namespace syntick::lab {

SimulatedPeers::SimulatedPeers(const PeersConfig& config, const Endpoint& feed_endpoint,
                               const Endpoint& own_tunnel, const SimulatedServer& server, PacketSink& sink)
    : sink_(sink),
      owners_(config.owners_path, config.capacity, config.server_index, own_tunnel),
      publisher_(tls_, [this, &server] {
        std::vector<directory::Claim> claims;
        for (const Flow& flow : server.list_flows()) claims.push_back(make_claim(flow, false));
        return claims;
      }) {
  publisher_.set_identity(config.server_index + 1, {});
  publisher_.set_listener(directory::open_listener(feed_endpoint));
}

bool SimulatedPeers::forward_segment(const Flow& flow, PacketView packet) {
  const std::optional<Endpoint> owner = owners_.find_other_owner(flow);
  if (owner && packet.size != 0) sink_.send_packet(*owner, packet);
  return owner.has_value();
}

bool SimulatedPeers::claim_session(const Flow& flow) {
  if (!owners_.claim_flow(flow)) return false;
  changes_.push_back(make_claim(flow, false));
  return true;
}

void SimulatedPeers::release_session(const Flow& flow) {
  owners_.release_flow(flow);
  changes_.push_back(make_claim(flow, true));
}

// A filter asks only whether a flow is claimed, so a claim's times need not be exact.
directory::Claim SimulatedPeers::make_claim(const Flow& flow, bool is_closed) const {
  return {flow, is_closed, publish_time_ms_, unix_time_s_};
}

const Endpoint& SimulatedPeers::find_router(const Endpoint& sender) {
  if (sender != router_ && !owners_.is_server(sender)) router_ = sender;
  return router_;
}

void SimulatedPeers::serve_feed(KeyringWatcher& watcher, int64_t now_ms) {
  if (now_ms >= publish_time_ms_ + kPublishIntervalMs) {
    publish_time_ms_ = now_ms;
    unix_time_s_ = static_cast<uint32_t>(get_unix_time_ms() / 1000);
    if (std::vector<BaseKey> keys = watcher.list_valid_keys(); !keys.empty() && keys != keys_)
      tls_.set_keys(keys_ = std::move(keys));
    publisher_.publish_changes(std::exchange(changes_, {}), {now_ms, false});
  }
  publisher_.handle_sockets(now_ms);
}

}  // namespace syntick::lab
