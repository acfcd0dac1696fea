#include "directory/check.hpp"

#include <algorithm>

#include "base/capabilities.hpp"
#include "base/clock.hpp"
#include "base/mapped_memory.hpp"
#include "directory/peer_routes.hpp"

namespace syntick::directory {

void check_peers(const DirectoryConfig& config, const KeyringSourceOptions& keyring_source,
                 HostCheck& check) try {
  constexpr int64_t kTimeoutMs = 5000;
  if (config.peers.empty()) return;
  raise_file_limit();
  const Keyring keyring = open_keyring_source(keyring_source)->read_keyring();
  const PeerRoutes routes = find_peer_routes(config.peers);
  const size_t bucket_count = (size_t{config.size_mib} << 20) / sizeof(Bucket);
  const auto buckets = map_zeroed_array<Bucket>(bucket_count);
  SessionTable table({buckets.get(), bucket_count}, {});
  TlsContext tls;
  tls.set_keys({&keyring.get_active_key(), 1});
  FeedSubscriber subscriber(tls, table);
  const int64_t start_ms = get_monotonic_ms();
  subscriber.set_peers(routes.others, start_ms);
  for (int64_t now_ms = start_ms; now_ms - start_ms < kTimeoutMs; now_ms = get_monotonic_ms()) {
    subscriber.maintain_peers(now_ms);
    if (have_all_answered(subscriber.get_peers())) break;
    if (!subscriber.handle_sockets()) sleep_ms(10);
  }
  for (const auto& [owner, peer] : subscriber.get_peers()) {
    std::optional<std::string> problem = find_peer_problem(peer, routes.find_interface_index(peer.endpoint));
    if (!problem) problem = find_mtu_problem(peer, keyring.get_active_key().parameters.server.mss);
    if (problem) check.notes.push_back(*problem);
  }
} catch (const std::runtime_error& error) {
  check.omissions.push_back(fmt::format("whether the peers' feeds arrive: {}", error.what()));
}

}  // namespace syntick::directory
