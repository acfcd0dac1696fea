#include "directory/publisher.hpp"

#include <sys/epoll.h>

#include <algorithm>
#include <system_error>

#include "directory/acceptance_probe.hpp"

namespace syntick::directory {
namespace {

constexpr uint64_t kListenerId = 0;
constexpr size_t kMaxHandshakeCount = 1024;
constexpr int64_t kHandshakeTimeoutMs = 10'000;
// In chunks, of which each checkpoint is one. A subscriber that is further behind needs a new snapshot.
constexpr size_t kMaxBacklogLength = 600;
constexpr size_t kMaxHistoryLength = 100;

}  // namespace

FeedPublisher::FeedPublisher(const TlsContext& tls, std::function<std::vector<Claim>()> list_claims)
    : tls_(tls), list_claims_(std::move(list_claims)) {}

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

void FeedPublisher::set_peer_list(std::vector<ListedPeer> peers) {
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
  const auto chunk = std::make_shared<Bytes>(std::exchange(filter_messages_, {}));
  append_claims(*chunk, changes, checkpoint.time_ms);
  append_checkpoint(*chunk, checkpoint);
  if (history_.size() >= kMaxHistoryLength) history_.clear();
  if (!history_.empty()) history_.push_back(chunk);
  for (auto position = subscribers_.begin(); position != subscribers_.end();) {
    auto& [id, subscriber] = *position++;
    if (const auto handshake = handshake_ids_.find(id); handshake != handshake_ids_.end()) {
      if (checkpoint.time_ms - handshake->second > kHandshakeTimeoutMs) remove_subscriber(id);
    } else if (subscriber.stream.has_retired_key() || subscriber.output.size() > kMaxBacklogLength) {
      remove_subscriber(id);
    } else {
      subscriber.output.push_back(chunk);
      if (!subscriber.is_blocked) serve_subscriber(id, checkpoint.time_ms);
    }
  }
}

void FeedPublisher::accept_subscribers(int64_t now_ms) {
  for (int count = 0; count < 64; ++count) {
    FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.is_open()) return;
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
  // A subscriber sends nothing, so its socket is readable only at its end.
  if (subscriber.output.empty()) return remove_subscriber(id);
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
} catch (const std::runtime_error&) {
  remove_subscriber(id);  // which reports the cause itself
}

void FeedPublisher::queue_snapshot(Subscriber& subscriber, int64_t now_ms) {
  const int socket = subscriber.stream.get_socket();
  const auto hello = std::make_shared<Bytes>();
  append_hello(*hello, {now_ms, get_local_endpoint(socket), get_path_mtu(socket), tunnel_key_, server_id_});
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
