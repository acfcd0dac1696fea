#include "directory/publisher.hpp"

#include <sys/epoll.h>

#include <algorithm>
#include <iterator>
#include <system_error>

#include "admission/random_key.hpp"
#include "directory/acceptance_probe.hpp"

namespace syntick::directory {
namespace {

constexpr uint64_t kListenerId = 0;
constexpr size_t kMaxHandshakeCount = 1024;
constexpr int64_t kHandshakeTimeoutMs = 10'000;
// In chunks, of which each checkpoint is one. A subscriber that is further behind needs a new snapshot.
constexpr size_t kMaxBacklogLength = 600;
constexpr size_t kMaxHistoryLength = 100;
constexpr int kIdleKeepaliveS = 120;  // only frees the connections of subscribers that are gone

}  // namespace

FeedPublisher::FeedPublisher(const TlsContext& tls, std::function<std::vector<Claim>()> list_claims)
    : tls_(tls),
      list_claims_(std::move(list_claims)),
      feed_id_(generate_random_key().low),
      sequence_(feed_id_) {}

void FeedPublisher::set_listener(FileDescriptor listener) {
  if (listener.is_open()) poller_.watch_socket(listener.get(), EPOLLIN, kListenerId);
  listener_ = std::move(listener);
}

void FeedPublisher::set_identity(ServerId server_id, const SipKey& tunnel_key) {
  if (server_id_ == server_id && tunnel_key_ == tunnel_key) return;
  server_id_ = server_id;
  tunnel_key_ = tunnel_key;
  std::erase_if(subscribers_, [&](const auto& item) { return !handshake_ids_.contains(item.first); });
}

void FeedPublisher::set_peer_list(std::vector<Endpoint> peers) {
  if (peers == peer_list_) return;
  peer_list_ = std::move(peers);
  append_peer_list(filter_messages_, peer_list_);
}

bool FeedPublisher::handle_sockets(int64_t now_ms) {
  const std::vector<uint64_t> ids = poller_.list_ready_ids();
  for (const uint64_t id : ids) {
    if (id == kListenerId) {
      accept_subscribers(now_ms);
    } else if (subscribers_.contains(id)) {
      serve_subscriber(id, now_ms);
    }
  }
  return ids.size() > (std::ranges::count(ids, kListenerId) != 0 ? 1 : 0);  // accept() may keep failing
}

void FeedPublisher::publish_changes(std::span<const Claim> changes, const Checkpoint& checkpoint) {
  is_accepting_ = checkpoint.is_accepting;
  const auto chunk = std::make_shared<Bytes>();
  const Position start{feed_id_, sequence_};
  append_position(*chunk, start);
  std::ranges::copy(std::exchange(filter_messages_, {}), std::back_inserter(*chunk));
  const size_t numbered_offset = chunk->size();
  const uint32_t count = append_claims(*chunk, changes, checkpoint.time_ms) + 1;
  append_checkpoint(*chunk, checkpoint);
  sequence_ += count;
  if (history_.size() >= kMaxHistoryLength) history_.clear();
  if (!history_.empty()) history_.push_back(chunk);
  if (batches_.size() >= kMaxHistoryLength) batches_.pop_front();
  batches_.push_back({start.sequence, chunk, numbered_offset});
  bool is_relaying = false;
  for (auto position = subscribers_.begin(); position != subscribers_.end();) {
    auto& [id, subscriber] = *position++;
    is_relaying |= subscriber.request.needs_relay;
    if (const auto handshake = handshake_ids_.find(id); handshake != handshake_ids_.end()) {
      if (checkpoint.time_ms - handshake->second > kHandshakeTimeoutMs) remove_subscriber(id);
    } else if (subscriber.stream.has_retired_key()) {
      remove_subscriber(id);
    } else if (std::exchange(subscriber.request.is_poll, false) || !subscriber.request.is_paused) {
      send_chunk(id, chunk);
    }
  }
  relay_queue_.set_active(is_relaying);
  relay_changes(relay_queue_, checkpoint.time_ms);
}

void FeedPublisher::relay_changes(RelayQueue& queue, int64_t now_ms) const {
  const Batch& batch = batches_.back();
  queue.add_messages({feed_id_, batch.sequence}, std::span(*batch.chunk).subspan(batch.numbered_offset),
                     sequence_ - batch.sequence, now_ms);
}

void FeedPublisher::send_due_bundle(int64_t now_ms) {
  if (relay_queue_.get_due_ms().value_or(INT64_MAX) > now_ms) return;
  const auto bundle = std::make_shared<Bytes>(relay_queue_.take_bundle(now_ms));
  for (auto position = subscribers_.begin(); position != subscribers_.end();) {
    const auto& [id, subscriber] = *position++;
    if (subscriber.request.needs_relay) send_chunk(id, bundle);
  }
}

void FeedPublisher::accept_subscribers(int64_t now_ms) {
  for (int count = 0; count < 64; ++count) {
    SocketAddress source;
    socklen_t size = SocketAddress::kCapacity;
    FileDescriptor socket(accept4(listener_.get(), source.get(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.is_open()) return;
    if (handle_accepted_address_) handle_accepted_address_(source.to_endpoint().address);
    if (handshake_ids_.size() == kMaxHandshakeCount) remove_subscriber(handshake_ids_.begin()->first);
    configure_accepted_socket(socket.get());
    poller_.watch_socket(socket.get(), EPOLLIN, ++last_id_);
    subscribers_.try_emplace(last_id_, tls_, std::move(socket));
    handshake_ids_[last_id_] = now_ms;
  }
}

void FeedPublisher::serve_subscriber(uint64_t id, int64_t now_ms) try {
  Subscriber& subscriber = subscribers_.at(id);
  if (handshake_ids_.contains(id)) {
    if (answer_probe(subscriber.stream.get_socket(), is_accepting_)) return remove_subscriber(id);
    if (!subscriber.stream.continue_handshake()) return;
    if (subscriber.stream.has_retired_key()) return remove_subscriber(id);
    handshake_ids_.erase(id);
    queue_snapshot(subscriber, now_ms);
  }
  read_requests(subscriber);
  send_output(id);
} catch (const std::runtime_error&) {
  remove_subscriber(id);  // which reports the cause itself
}

void FeedPublisher::read_requests(Subscriber& subscriber) {
  // Bounded, so that one subscriber delays no other.
  for (int count = 0; count < 256; ++count) {
    RequestBytes bytes;
    const size_t size = subscriber.stream.read_bytes(bytes);
    if (size == 0) return;
    if (size != bytes.size()) throw FeedError("a request does not fill one TLS record");
    Request& request = subscriber.request;
    const Request last = std::exchange(request, parse_request(bytes));
    if (last.is_paused && (request.is_poll || !request.is_paused)) resume_feed(subscriber, request.sequence);
    if (request.needs_relay) relay_queue_.set_active(true);
    if (request.is_idle() != last.is_idle())
      set_keepalive(subscriber.stream.get_socket(),
                    request.is_idle() ? kIdleKeepaliveS : kPublisherKeepaliveS);
  }
  throw FeedError("a subscriber sends too many requests");
}

void FeedPublisher::resume_feed(Subscriber& subscriber, uint32_t sequence) {
  if (sequence == sequence_) return;
  subscriber.request.is_poll = false;
  auto batch = batches_.end();
  do {
    if (batch == batches_.begin() || subscriber.output.size() > kMaxBacklogLength)
      throw FeedError("a paused subscriber needs a new snapshot");
  } while (compare_sequences((--batch)->sequence, sequence) > 0);
  for (; batch != batches_.end(); ++batch) subscriber.output.push_back(batch->chunk);
}

void FeedPublisher::send_chunk(uint64_t id, const Chunk& chunk) try {
  Subscriber& subscriber = subscribers_.at(id);
  if (subscriber.output.size() > kMaxBacklogLength) return remove_subscriber(id);
  subscriber.output.push_back(chunk);
  if (!subscriber.is_blocked) send_output(id);
} catch (const std::runtime_error&) {
  remove_subscriber(id);
}

void FeedPublisher::send_output(uint64_t id) {
  Subscriber& subscriber = subscribers_.at(id);
  while (!subscriber.output.empty()) {
    const std::span<const uint8_t> rest = std::span(*subscriber.output.front()).subspan(subscriber.sent_size);
    const size_t size = rest.empty() ? 0 : subscriber.stream.write_bytes(rest);
    subscriber.sent_size += size;
    if (size == rest.size()) {
      subscriber.output.pop_front();
      subscriber.sent_size = 0;
    } else if (size == 0) {
      break;
    }
  }
  const bool is_blocked = !subscriber.output.empty();
  if (std::exchange(subscriber.is_blocked, is_blocked) != is_blocked)
    poller_.watch_socket(subscriber.stream.get_socket(), is_blocked ? EPOLLOUT : EPOLLIN, id);
}

void FeedPublisher::queue_snapshot(Subscriber& subscriber, int64_t now_ms) {
  const int socket = subscriber.stream.get_socket();
  const auto hello = std::make_shared<Bytes>();
  append_hello(*hello,
               {now_ms, get_local_endpoint(socket), get_path_mtu(socket), tunnel_key_, server_id_, feed_id_});
  if (history_.empty()) {
    const auto snapshot = std::make_shared<Bytes>();
    append_peer_list(*snapshot, peer_list_);
    append_claims(*snapshot, list_claims_(), now_ms);
    history_.push_back(snapshot);
  }
  subscriber.output.push_back(hello);
  subscriber.output.insert(subscriber.output.end(), history_.begin(), history_.end());
}

void FeedPublisher::remove_subscriber(uint64_t id) {
  refusal_count_ += handshake_ids_.erase(id);
  subscribers_.erase(id);
}

}  // namespace syntick::directory
