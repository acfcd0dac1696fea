// A simulated server's `peer`: forwards by SharedOwners, and serves the product's feed to the filters.
#pragma once

#include "directory/publisher.hpp"
#include "keyring/watcher.hpp"
#include "server/shared_owners.hpp"
#include "server/simulated_server.hpp"

namespace syntick::lab {

struct PeersConfig {
  std::optional<Endpoint> feed_endpoint;
  std::string owners_path;
  uint32_t capacity = 1 << 16;
  uint32_t server_index = 0;
};

// For the server's thread.
class SimulatedPeers final : public SessionDirectory {
 public:
  static constexpr int64_t kPublishIntervalMs = 100;

  // `server` and `sink` must outlive this.
  SimulatedPeers(const PeersConfig& config, const Endpoint& feed_endpoint, const Endpoint& own_tunnel,
                 const SimulatedServer& server, PacketSink& sink);

  bool forward_segment(const Flow& flow, PacketView packet) override;
  bool claim_session(const Flow& flow) override;
  void release_session(const Flow& flow) override;

  // Where the replies to a batch from `sender` go: a router, also if another server has forwarded it.
  const Endpoint& find_router(const Endpoint& sender);
  // Call it every kPublishIntervalMs, and whenever get_descriptor() is readable.
  void serve_feed(KeyringWatcher& watcher, int64_t now_ms);
  int get_descriptor() const { return publisher_.get_descriptor(); }

 private:
  directory::Claim make_claim(const Flow& flow, bool is_closed) const;

  PacketSink& sink_;
  SharedOwners owners_;
  Endpoint router_{};
  std::vector<BaseKey> keys_;
  directory::TlsContext tls_;
  directory::FeedPublisher publisher_;
  std::vector<directory::Claim> changes_;
  int64_t publish_time_ms_ = 0;
  uint32_t unix_time_s_ = 0;
};

}  // namespace syntick::lab
