#include "directory/exchange.hpp"

#include <bpf/bpf.h>

#include <atomic>
#include <cstring>

#include "admission/random_key.hpp"
#include "directory/config.hpp"

namespace syntick::directory {
namespace {

constexpr size_t kMaxHandshakeCountPerInterval = 1000;
constexpr uint32_t kSweepPartCount = 300;  // one pass in 30 s
// For the peers to reconnect and learn a new tunnel key.
constexpr int64_t kTunnelKeyOverlapMs = 10'000;

}  // namespace

Exchange::Exchange(const ForwardingProgram& program, int64_t now_ms)
    : state_(program.get_state()),
      owners_map_(program.get_map_descriptor("dir_owners")),
      table_(program.get_buckets(), state_.hash_key),
      sessions_(table_, state_.hash_key),
      openings_(program.get_map_descriptor("dir_openings"),
                [this](std::span<const uint8_t> record) {
                  if (record.size() == sizeof(LinuxHandshake)) {
                    if (handshakes_.size() < kMaxHandshakeCountPerInterval)
                      handshakes_.push_back(load_raw<LinuxHandshake>(record.data()));
                    return true;
                  }
                  const auto opening = load_raw<Opening>(record.data());
                  sessions_.record_opening(opening.flow, opening.time_ms);
                  return true;
                }),
      publisher_(tls_, [this] { return sessions_.list_claims(); }),
      start_ms_(now_ms),
      gap_time_ms_(now_ms),
      rotation_time_ms_(now_ms),
      lost_opening_count_(std::atomic_ref(state_.lost_opening_count).load()) {
  for (Owner owner = kFirstPeer; owner < kOwnerCount; ++owner) {
    table_.set_server_id(owner, state_.routes[owner].server_id);
    if (state_.routes[owner].endpoint.port != 0)
      subscriber_.restore_peer(owner, state_.routes[owner].endpoint);
  }
  publisher_.set_accept_handler([this](const Address& address) { subscriber_.cancel_backoff(address); });
  sessions_.set_unix_offset_ms(get_unix_time_ms() - get_monotonic_ms());
  table_.request_snapshot(kSelf);
  table_.apply_requests();
}

void Exchange::set_keys(std::span<const BaseKey> keys, int64_t now_ms) {
  if (keys.empty() || std::ranges::equal(keys, keys_)) return;
  keys_.assign(keys.begin(), keys.end());
  tls_.set_keys(keys);
  max_clock_skew_ms_ = keys.front().parameters.get_max_clock_skew_ms();
  retention_ms_ = 0;
  for (const BaseKey& key : keys)
    retention_ms_ = std::max<int64_t>(retention_ms_, kMaxLiveSlots * key.parameters.get_slot_length_ms());
  table_.set_retention_ms(retention_ms_);
  update_tunnel_keys(now_ms);
}

void Exchange::set_peers(const PeerRoutes& routes, int64_t owner_timeout_ms, int64_t now_ms) {
  subscriber_.set_owner_timeout_ms(owner_timeout_ms);
  if (std::exchange(routes_, routes) == routes) return;
  subscriber_.set_peers(routes.others, now_ms);
  subscriber_.enable_relays(publisher_.get_relay_queue(), routes.own_endpoint);
  interface_indexes_.clear();
  for (const auto& [owner, peer] : subscriber_.get_peers())
    interface_indexes_[owner] = routes.find_interface_index(peer.endpoint);
  for (Owner owner = kFirstPeer; owner < kOwnerCount; ++owner) {
    if (interface_indexes_.contains(owner)) continue;
    store_server_id(owner, 0);
    state_.routes[owner] = {};
  }
  store_routes();
}

void Exchange::apply_listing(const Listing& listing) {
  openings_.read_records();
  sessions_.apply_listing(listing.connections, listing.start_ms, retention_ms_);
  if (std::exchange(listing_time_ms_, listing.start_ms) == 0) is_own_snapshot_due_ = true;
}

bool Exchange::handle_sockets(int64_t now_ms) {
  openings_.read_records();  // first, because an opening outranks whatever the table has
  const bool has_read = subscriber_.handle_sockets();
  if (has_read) store_completeness(now_ms);
  publisher_.send_due_bundle(get_monotonic_ms());
  return (!has_gap() && !keys_.empty() && publisher_.handle_sockets(now_ms)) || has_read;
}

void Exchange::publish_changes(bool is_accepting, bool has_route, int64_t now_ms) {
  const int64_t unix_offset_ms = get_unix_time_ms() - get_monotonic_ms();
  update_defect(unix_offset_ms, now_ms);
  update_listener();
  update_tunnel_keys(now_ms);
  sessions_.set_unix_offset_ms(unix_offset_ms);
  openings_.read_records();
  sessions_.outrank_rivals();
  const uint64_t lost_count = std::atomic_ref(state_.lost_opening_count).load();
  if (std::exchange(lost_opening_count_, lost_count) != lost_count) gap_time_ms_ = now_ms;
  if (!has_gap()) {
    std::vector<Endpoint> peers;
    for (const auto& [owner, peer] : subscriber_.get_peers()) peers.push_back(peer.endpoint);
    publisher_.set_peer_list(std::move(peers));
    publisher_.add_handshakes(std::exchange(handshakes_, {}));
    const std::vector<Claim> changes = sessions_.take_changes();
    publisher_.publish_changes(changes, {now_ms, is_accepting && !has_wrong_clock_,
                                         std::max<int64_t>(now_ms + unix_offset_ms, 0), has_route});
    if (std::exchange(is_own_snapshot_due_, false)) table_.finish_snapshot(kSelf);
  }
  subscriber_.maintain_peers(now_ms);
  table_.sweep_part(kSweepPartCount);
  store_routes();
  store_completeness(now_ms);
}

ExchangeReport Exchange::make_report(int64_t now_ms) const {
  ExchangeReport report{.peers = subscriber_.get_peers(),
                        .entry_counts = {{kSelf, table_.get_entry_count(kSelf)}},
                        .error = listener_error_,
                        .defect = defect_,
                        .is_publishing = !has_gap(),
                        .is_complete = now_ms - subscriber_.get_complete_until_ms(now_ms) < kMaxFeedLagMs,
                        .subscriber_count = publisher_.get_subscriber_count(),
                        .refusal_count = publisher_.get_refusal_count()};
  for (auto& [owner, peer] : report.peers) {
    report.entry_counts[owner] = table_.get_entry_count(owner);
    const int64_t query_time_ms = std::atomic_ref(state_.routes[owner].query_time_ms).load();
    peer.ignores_queries = query_time_ms != 0 && now_ms - query_time_ms > kMaxFeedLagMs;
  }
  return report;
}

void Exchange::update_defect(int64_t unix_offset_ms, int64_t now_ms) {
  constexpr int64_t kClockErrorMs =
      500;  // of the comparison; a clock at the threshold must not flap the route
  constexpr int64_t kKeyringLoadTimeMs = 3000;  // an ordinary restart withdraws nothing
  const std::map<Owner, Peer>& peers = subscriber_.get_peers();
  has_wrong_clock_ = is_clock_outvoted(peers, unix_offset_ms,
                                       max_clock_skew_ms_ + (has_wrong_clock_ ? 1 : 2) * kClockErrorMs);
  defect_ = Defect::kNone;
  if (has_wrong_clock_ && state_.handoff_count != 0) defect_ = Defect::kWrongClock;
  if (keys_.empty() && now_ms - start_ms_ >= kKeyringLoadTimeMs &&
      probe_.has_accepting_peer(routes_.others, now_ms))
    defect_ = Defect::kNoKeyring;
}

void Exchange::update_listener() try {
  const Endpoint endpoint = routes_.own_endpoint.value_or(Endpoint{{}, kDefaultPort});
  if (listener_endpoint_ == endpoint) return;
  state_.port = endpoint.port;
  listener_endpoint_.reset();
  publisher_.set_listener({});
  publisher_.set_listener(open_listener(endpoint));
  listener_endpoint_ = endpoint;
  listener_error_.clear();
} catch (const std::system_error& error) {
  listener_error_ = error.what();
}

// A tunnel key needs no schedule, so forwarding outlives every process. It changes once the base key that
// could have read it is retired. The old one stays while a peer's process is down, and so cannot learn the
// new one.
void Exchange::update_tunnel_keys(int64_t now_ms) {
  if (keys_.empty()) return;
  SipKey(&keys)[2] = state_.tunnel_keys;
  if (subscriber_.get_complete_until_ms(now_ms) > rotation_time_ms_ + kTunnelKeyOverlapMs) keys[1] = keys[0];
  if (keys[0] == keys[1] && tls_.find_key(Fingerprint{state_.tunnel_key_origin}) == nullptr) {
    if (state_.tunnel_key_origin != 0) keys[0] = generate_random_key();
    state_.tunnel_key_origin = static_cast<uint64_t>(tls_.get_keys().front().fingerprint);
    rotation_time_ms_ = now_ms;
  }
  publisher_.set_identity(state_.server_id, keys[0]);
}

void Exchange::store_routes() {
  while (state_.server_id == 0 ||
         std::ranges::count(state_.routes, state_.server_id, &PeerRoute::server_id) != 0)
    state_.server_id = generate_random_key().low & kMaxServerId;
  table_.set_server_id(kSelf, state_.server_id);
  std::vector<Member> members = {{kSelf, state_.server_id}};
  uint32_t handoff_count = 0;
  for (const auto& [owner, peer] : subscriber_.get_peers()) {
    PeerRoute& route = state_.routes[owner];
    if (route.endpoint != peer.endpoint) {
      store_server_id(owner, 0);
      route = {};
      route.endpoint = peer.endpoint;
    }
    // Otherwise what an earlier process has learned stays.
    if (peer.hello) {
      route.local_address = peer.local_address;
      route.tunnel_key = peer.hello->tunnel_key;
      route.mtu = peer.path_mtu;
      store_server_id(owner, peer.hello->server_id);
    }
    if (route.mtu != 0) route.interface_index = interface_indexes_.at(owner);
    // A peer that has returned is asked at once.
    if (!std::exchange(route.is_current, peer.state == PeerState::kCurrent) && route.is_current)
      std::atomic_ref(route.query_time_ms).store(0);
    // The state alone may be due to this process's start or pause.
    route.is_silent = peer.state >= PeerState::kSilent && !peer.error.empty() && !peer.has_refused;
    if (route.server_id != 0 && peer.state != PeerState::kExpired)
      members.push_back({owner, route.server_id});
    if (route.is_current && peer.is_accepting && route.interface_index != 0)
      state_.handoff_owners[handoff_count++] = owner;
  }
  std::atomic_ref(state_.handoff_count).store(handoff_count);
  if (members != members_) assign_arbiters(members, state_.arbiters, members_);
  members_ = std::move(members);
}

void Exchange::store_server_id(Owner owner, ServerId id) {
  const ServerId old_id = std::exchange(state_.routes[owner].server_id, id);
  if (old_id == id) return;
  // Two servers had the same id, of which one may keep it.
  const PeerRoute* twin = std::ranges::find(state_.routes, old_id, &PeerRoute::server_id);
  if (old_id != 0 && twin != std::end(state_.routes)) {
    const Owner twin_owner = twin - state_.routes;
    bpf_map_update_elem(owners_map_, &old_id, &twin_owner, BPF_ANY);
  } else {
    bpf_map_delete_elem(owners_map_, &old_id);
  }
  if (id != 0) check_bpf_result(bpf_map_update_elem(owners_map_, &id, &owner, BPF_ANY), "store a peer's id");
}

void Exchange::store_completeness(int64_t now_ms) {
  std::atomic_ref(state_.complete_until_ms).store(subscriber_.get_complete_until_ms(now_ms));
  std::atomic_ref(state_.current_until_ms).store(subscriber_.get_current_until_ms(now_ms));
}

}  // namespace syntick::directory
