#include "directory/subscriber.hpp"

#include <fmt/core.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <algorithm>
#include <cstring>
#include <system_error>

namespace syntick::directory {
namespace {

constexpr int64_t kMaxAnswerAgeMs = 2500;  // above the interval of keepalives and of attempts
// When this node is cut off, its connections end up to 5 s apart, and the last ones pass for a majority.
constexpr int64_t kMinSilenceMs = 6000;
constexpr int64_t kConnectTimeoutMs = 2000;
constexpr int64_t kOverflowRetryMs = 60'000;
constexpr int64_t kRequestIntervalMs = 250;  // between passes over the table
// The smallest delay of a message so far converts the publisher's clock. This is the assumed bound on it.
constexpr int64_t kMinDelayBoundMs = 20;
constexpr int64_t kLateDelayMs = 200;
constexpr uint32_t kMaxLateCount = 300;  // 30 s, which is more than a new subscriber gets as history
// A paused feed is polled when it is this far behind, and its server is no relay if it takes as long again.
constexpr int64_t kPollLagMs = 300;
// A paused feed's keepalives only find a cut link, because a poll finds a silent peer.
constexpr size_t kPausedKeepalivesPerSecond = 30;
// A server's attempts at all the peers that refuse. It needs no more, because a peer that starts connects
// first.
constexpr int64_t kRefusedAttemptsPerSecond = 30;

}  // namespace

void FeedSubscriber::restore_peer(Owner owner, const Endpoint& endpoint) {
  if (owner >= links_.size()) links_.resize(owner + 1);
  links_[owner] = {};
  links_[owner].peer = &(peers_[owner] = {endpoint});
  table_.request_snapshot(owner);
}

void FeedSubscriber::set_peers(std::span<const Endpoint> endpoints, int64_t /*now_ms*/) {
  std::erase_if(peers_,
                [&](const auto& item) { return std::ranges::count(endpoints, item.second.endpoint) == 0; });
  absl::erase_if(feed_owners_, [&](const auto& item) { return !peers_.contains(item.second); });
  groups_.reset();
  for (Owner owner = kFirstPeer; owner < kOwnerCount; ++owner) {
    if (peers_.contains(owner)) continue;
    table_.request_removal(owner);
    if (owner < links_.size()) links_[owner] = {};
  }
  table_.apply_requests();
  Owner owner = kFirstPeer;
  for (const Endpoint& endpoint : endpoints) {
    if (std::ranges::any_of(peers_, [&](const auto& item) { return item.second.endpoint == endpoint; }))
      continue;
    while (peers_.contains(owner)) ++owner;
    restore_peer(owner, endpoint);
  }
}

void FeedSubscriber::enable_relays(RelayQueue& queue, const std::optional<Endpoint>& own_endpoint) {
  relay_queue_ = &queue;
  own_endpoint_ = own_endpoint;
  groups_.reset();
}

void FeedSubscriber::cancel_backoff(const Address& address) {
  for (Link& link : links_) {
    if (link.peer != nullptr && link.peer->endpoint.address == address) link.has_started = true;
  }
}

bool FeedSubscriber::handle_sockets() {
  const int64_t start_ms = read_clock_ms_();
  const std::vector<uint64_t> owners = poller_.list_ready_ids();
  if (owners.empty()) idle_time_ms_ = start_ms;
  for (const Owner owner : owners) {
    try {
      read_feed(owner);
    } catch (const std::runtime_error& error) {
      close_connection(owner, error.what());
    }
  }
  return !owners.empty();
}

// A peer is alive while its kernel answers, with keepalive replies or a refusal, because its sessions need no
// process. Its silence counts only while this node runs and hears a majority, so that neither a pause nor a
// partition of this node expires anybody.
void FeedSubscriber::maintain_peers(int64_t now_ms) {
  if (now_ms - request_time_ms_ >= kRequestIntervalMs) {
    table_.apply_requests();
    request_time_ms_ = now_ms;
  }
  const auto has_answered = [&](const Link& link, int64_t max_age_ms) {
    return link.answer_time_ms && now_ms - *link.answer_time_ms < max_age_ms;
  };
  size_t alive_count = 1;
  refusing_count_ = 0;
  for (Owner owner = kFirstPeer; owner < links_.size(); ++owner) {
    if (links_[owner].peer == nullptr) continue;
    try {
      maintain_connection(owner, now_ms);
    } catch (const std::runtime_error& error) {
      close_connection(owner, error.what());
    }
    // Without the backoff, during which the peer would pass for part of a majority after a partition.
    alive_count += has_answered(links_[owner], kMaxAnswerAgeMs);
    refusing_count_ += links_[owner].peer->has_refused;
  }
  const int64_t interval_ms = std::min(now_ms - maintenance_time_ms_.value_or(now_ms), kMaxFeedLagMs);
  maintenance_time_ms_ = now_ms;
  for (Owner owner = kFirstPeer; owner < links_.size(); ++owner) {
    Link& link = links_[owner];
    if (link.peer == nullptr) continue;
    Peer& peer = *link.peer;
    if (has_answered(link, kMaxAnswerAgeMs + link.backoff_ms)) {
      link.silence_ms = 0;
      peer.state = now_ms - peer.complete_until_ms < kMaxFeedLagMs ? PeerState::kCurrent : PeerState::kStale;
    } else if (peer.state != PeerState::kExpired) {
      if (2 * alive_count > peers_.size() + 1) link.silence_ms += interval_ms;
      peer.state = link.silence_ms < std::max(owner_timeout_ms_, kMinSilenceMs) ? PeerState::kSilent
                                                                                : PeerState::kExpired;
      if (peer.state == PeerState::kExpired) table_.request_removal(owner);
    }
  }
  if (relay_queue_ != nullptr) update_requests(now_ms);
}

int64_t FeedSubscriber::get_complete_until_ms(int64_t now_ms) const {
  for (const Link& link : links_) {
    if (link.peer != nullptr && link.peer->state != PeerState::kExpired)
      now_ms = std::min(now_ms, link.peer->complete_until_ms);
  }
  return now_ms;
}

int64_t FeedSubscriber::get_current_until_ms(int64_t now_ms) const {
  for (const Link& link : links_) {
    if (link.peer != nullptr && link.peer->state == PeerState::kCurrent)
      now_ms = std::min(now_ms, link.peer->complete_until_ms);
  }
  return now_ms;
}

void FeedSubscriber::maintain_connection(Owner owner, int64_t now_ms) {
  Link& link = links_[owner];
  const int64_t attempt_age_ms = link.attempt_time_ms ? now_ms - *link.attempt_time_ms : INT64_MAX;
  if (Connection* connection = link.connection.get()) {
    if (connection->stream.has_retired_key()) throw FeedError("the feed's key was retired");
    if (connection->late_count > kMaxLateCount) throw FeedError("its messages arrive late");
    if (connection->has_overflowed && attempt_age_ms > kOverflowRetryMs)
      throw FeedError(links_[owner].peer->error);
    if (!connection->is_connected) {
      if (attempt_age_ms <= kConnectTimeoutMs) return;
      links_[owner].peer->has_refused = false;
      link.backoff_ms = 0;
      throw FeedError("no answer to a TCP connection");
    }
    if (now_ms - *link.answer_time_ms >= 1000 &&
        get_tcp_state(connection->stream.get_socket()) == TCP_ESTABLISHED) {
      link.answer_time_ms = now_ms;
    }
    // This node's own hello, to that peer, may have discovered a smaller one since.
    if (connection->has_snapshot &&
        now_ms - connection->mtu_time_ms >= (connection->request.is_paused ? 10'000 : 1000)) {
      connection->mtu_time_ms = now_ms;
      uint16_t& mtu = links_[owner].peer->path_mtu;
      mtu = std::min(mtu, get_path_mtu(connection->stream.get_socket()));
    }
    return;
  }
  const std::vector<FeedKey>& keys = tls_.get_keys();
  const int64_t delay_ms =
      std::min<int64_t>(100 * int64_t{link.failure_count}, 1000) + (link.has_started ? 0 : link.backoff_ms);
  if (keys.empty() || attempt_age_ms < delay_ms || table_.has_pending_request(owner)) return;
  link.attempt_time_ms = now_ms;
  link.has_started = false;
  // A peer that is a step of a rotation away has only one of the keys.
  link.connection = std::make_unique<Connection>(tls_, start_connection(links_[owner].peer->endpoint),
                                                 keys[link.failure_count / 2 % keys.size()].fingerprint);
  poller_.watch_socket(link.connection->stream.get_socket(), EPOLLOUT, owner);
}

void FeedSubscriber::update_groups() {
  std::vector<std::pair<Address, Owner>> servers;
  std::optional<Address> own_address;
  for (const auto& [owner, peer] : peers_) {
    servers.emplace_back(peer.endpoint.address, owner);
    if (peer.hello) own_address = peer.local_address;
  }
  if (own_endpoint_) own_address = own_endpoint_->address;
  if (!own_address) return;
  servers.emplace_back(*own_address, kSelf);
  std::ranges::sort(servers, [](const auto& left, const auto& right) {
    return std::memcmp(&left.first, &right.first, sizeof(Address)) < 0;
  });
  std::vector<Owner> owners;
  for (const auto& [address, owner] : servers) owners.push_back(owner);
  groups_.emplace(owners);
}

// Lags are measured from when all input had been read, so that a delay of this thread causes no poll.
void FeedSubscriber::update_requests(int64_t now_ms) {
  if (!groups_) update_groups();
  if (!groups_) return;
  OwnerSet available;
  std::vector<std::pair<int64_t, Owner>> lagging_feeds;
  for (Owner owner = kFirstPeer; owner < links_.size(); ++owner) {
    const Connection* connection = links_[owner].connection.get();
    if (connection == nullptr || !connection->has_snapshot) continue;
    const int64_t lag_ms = idle_time_ms_ - connection->checkpoint_time_ms;
    if (!connection->request.is_paused) {
      available[owner] = lag_ms < kMaxFeedLagMs;
    } else if (connection->poll_time_ms) {
      available[owner] = idle_time_ms_ - *connection->poll_time_ms < kPollLagMs;
    } else {
      available.set(owner);
      if (connection->has_gap || lag_ms >= kPollLagMs) lagging_feeds.emplace_back(-lag_ms, owner);
    }
  }
  std::ranges::sort(lagging_feeds);
  lagging_feeds.resize(std::min(lagging_feeds.size(), groups_->get_max_polls_per_interval()));
  OwnerSet polled;
  for (const auto& [negative_lag_ms, owner] : lagging_feeds) polled.set(owner);
  const RelayChoice choice = groups_->select_relays(available, relay_queue_->is_active());
  leader_time_ms_.reset();
  if (choice.leader != kSelf) leader_time_ms_ = links_[choice.leader].connection->checkpoint_time_ms;
  for (Owner owner = kFirstPeer; owner < links_.size(); ++owner) {
    try {
      if (links_[owner].connection && links_[owner].connection->sequence)
        send_request(owner, {choice.paused[owner], choice.relays[owner], polled[owner]}, now_ms);
    } catch (const std::runtime_error& error) {
      close_connection(owner, error.what());
    }
  }
}

void FeedSubscriber::send_request(Owner owner, Request request, int64_t now_ms) {
  Connection& connection = *links_[owner].connection;
  if (request.is_poll || request.is_paused != connection.request.is_paused ||
      request.needs_relay != connection.request.needs_relay) {
    if (request.is_poll) connection.poll_time_ms = now_ms;
    request.is_poll = connection.poll_time_ms.has_value();  // each request replaces the last
    request.sequence = *connection.sequence;
    connection.request = request;
    links_[owner].peer->is_relayed = request.is_paused;
    if (connection.stream.write_bytes(encode_request(request)) == 0)
      throw FeedError("the peer reads no request");
  }
  // An answer normally comes before the next call.
  const bool is_idle = request.is_idle() && connection.poll_time_ms.value_or(now_ms) == now_ms;
  const int keepalive_s =
      kSubscriberKeepaliveS + (is_idle ? static_cast<int>(peers_.size() / kPausedKeepalivesPerSecond) : 0);
  if (std::exchange(connection.keepalive_s, keepalive_s) != keepalive_s)
    set_keepalive(connection.stream.get_socket(), keepalive_s);
}

void FeedSubscriber::read_feed(Owner owner) {
  Link& link = links_[owner];
  Connection& connection = *link.connection;
  if (!connection.is_connected) {
    const int error = take_socket_error(connection.stream.get_socket());
    links_[owner].peer->has_refused = error == ECONNREFUSED;
    // Nobody connects to a filter, so nothing would cancel its backoff.
    const bool may_back_off = error == ECONNREFUSED && relay_queue_ != nullptr;
    link.backoff_ms = may_back_off ? refusing_count_ / kRefusedAttemptsPerSecond * 1000 : 0;
    if (error == 0 || error == ECONNREFUSED) link.answer_time_ms = read_clock_ms_();
    if (error != 0) throw FeedError(std::generic_category().message(error));
    connection.is_connected = true;
    poller_.watch_socket(connection.stream.get_socket(), EPOLLIN, owner);
  }
  if (!connection.stream.continue_handshake()) return;
  // Bounded, so that a snapshot delays no other feed. The next checkpoint makes the socket readable again.
  for (int count = 0; count < 16; ++count) {
    uint8_t buffer[16384];
    const size_t size = connection.stream.read_bytes(buffer);
    if (size == 0) return;
    const int64_t now_ms = read_clock_ms_();  // an earlier reading would understate the clocks' offset
    link.answer_time_ms = now_ms;
    connection.parser.add_input({buffer, size});
    while (std::optional<Message> message = connection.parser.take_message())
      route_message(owner, *message, now_ms);
  }
}

// Applies a numbered message only if it is its feed's next, so no relay can skip, repeat or reorder any.
void FeedSubscriber::route_message(Owner source, Message& message, int64_t now_ms) {
  const auto apply_to_peer = [&](Owner owner, int64_t arrival_ms) {
    std::visit([&](auto& body) { apply_message(owner, body, arrival_ms); }, message);
  };
  Connection& input = *links_[source].connection;
  if (!input.cursor || std::holds_alternative<Position>(message) ||
      std::holds_alternative<FilterMessage>(message))
    return apply_to_peer(source, now_ms);
  const Position position = *input.cursor;
  ++input.cursor->sequence;
  Owner owner = source;
  if (position.is_relayed) {
    const auto feed = feed_owners_.find(position.feed_id);
    if (feed == feed_owners_.end()) return;
    owner = feed->second;
  }
  Link& link = links_[owner];
  Connection& connection = *link.connection;
  const int32_t lead = compare_sequences(position.sequence, *connection.sequence);
  if (lead > 0) {
    if (!position.is_relayed) throw FeedError("the feed skips messages");
    connection.has_gap = true;
    return;
  }
  if (lead < 0) return;
  ++*connection.sequence;
  link.answer_time_ms = now_ms;
  if (groups_ && groups_->is_in_own_group(owner))
    relay_queue_->add_messages(position, input.parser.get_message_bytes(), 1, now_ms);
  if (!std::holds_alternative<Checkpoint>(message)) return apply_to_peer(owner, now_ms);
  apply_to_peer(owner, now_ms - position.delay_ms);
  // Only a new connection can tell a delay from a publisher's clock that has paused with its machine.
  const bool is_late = now_ms - position.delay_ms - connection.checkpoint_time_ms > kLateDelayMs;
  connection.late_count = is_late ? connection.late_count + 1 : 0;
}

void FeedSubscriber::apply_message(Owner owner, const Position& position, int64_t) {
  Connection& connection = *links_[owner].connection;
  if (position.is_relayed && !connection.has_snapshot)
    throw FeedError("the feed has relayed messages before the end of its snapshot");
  if (!position.is_relayed && position.feed_id != links_[owner].peer->hello->feed_id)
    throw FeedError("a position message has another feed id than the hello message");
  connection.cursor = position;
  if (!connection.sequence) connection.sequence = position.sequence;
}

void FeedSubscriber::apply_message(Owner owner, const Hello& hello, int64_t now_ms) {
  Peer& peer = *links_[owner].peer;
  Connection& connection = *links_[owner].connection;
  if (hello.endpoint != peer.endpoint) {
    throw FeedError(fmt::format("the feed is that of {}; name each peer by its own address, without NAT",
                                format_endpoint(hello.endpoint)));
  }
  const int socket = connection.stream.get_socket();
  peer.local_address = get_local_endpoint(socket).address;
  peer.path_mtu = std::min(hello.mtu, get_path_mtu(socket));
  peer.hello = hello;
  table_.set_server_id(owner, hello.server_id);
  connection.clock_offset_ms = now_ms - hello.time_ms;
  connection.offset_time_ms = now_ms;
}

void FeedSubscriber::apply_message(Owner owner, std::vector<Claim>& claims, int64_t /*now_ms*/) {
  Connection& connection = *links_[owner].connection;
  for (Claim& claim : claims) claim.open_time_ms += *connection.clock_offset_ms;
  if (table_.store_claims(owner, claims)) return;
  connection.has_overflowed = true;
  links_[owner].peer->error = "the table has no room for its sessions; raise directory_size_mib";
}

// `now_ms` is less the time for which a relay has held the checkpoint.
void FeedSubscriber::apply_message(Owner owner, const Checkpoint& checkpoint, int64_t now_ms) {
  Peer& peer = *links_[owner].peer;
  Link& link = links_[owner];
  Connection& connection = *link.connection;
  // The offset may rise by 1 ms each second, which is more than two clocks drift apart.
  const int64_t elapsed_s = std::max<int64_t>(now_ms - connection.offset_time_ms, 0) / 1000;
  connection.offset_time_ms += elapsed_s * 1000;
  connection.clock_offset_ms = std::min(*connection.clock_offset_ms + elapsed_s, now_ms - checkpoint.time_ms);
  connection.checkpoint_time_ms = checkpoint.time_ms + *connection.clock_offset_ms;
  connection.poll_time_ms.reset();
  connection.has_gap = false;
  if (!std::exchange(connection.has_snapshot, true)) {
    table_.finish_snapshot(owner);
    link.failure_count = 0;
    if (connection.sequence) feed_owners_[peer.hello->feed_id] = owner;
  }
  peer.is_accepting = checkpoint.is_accepting;
  peer.unix_offset_ms = checkpoint.unix_time_ms - checkpoint.time_ms - *connection.clock_offset_ms;
  peer.has_route = checkpoint.has_route;
  if (connection.has_overflowed) return;
  peer.complete_until_ms = connection.checkpoint_time_ms - kMinDelayBoundMs;
  peer.error.clear();
}

void FeedSubscriber::close_connection(Owner owner, std::string error) {
  Link& link = links_[owner];
  link.connection.reset();
  absl::erase_if(feed_owners_, [&](const auto& item) { return item.second == owner; });
  ++link.failure_count;
  links_[owner].peer->error = std::move(error);
  links_[owner].peer->is_accepting = links_[owner].peer->has_route = links_[owner].peer->is_relayed = false;
  table_.request_snapshot(owner);
}

}  // namespace syntick::directory
