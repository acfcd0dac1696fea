// Serves this server's feed to every node that has the keyring. One thread uses it, and nothing blocks.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "directory/messages.hpp"
#include "directory/relays.hpp"
#include "directory/sockets.hpp"
#include "directory/tls_stream.hpp"

namespace syntick::directory {

class FeedPublisher {
 public:
  // `list_claims` returns the snapshot. `tls` must outlive the publisher.
  FeedPublisher(const TlsContext& tls, std::function<std::vector<Claim>()> list_claims);

  void set_listener(FileDescriptor listener);
  // `handle_address` gets each new connection's source address, which is not authenticated.
  void set_accept_handler(std::function<void(const Address&)> handle_address) {
    handle_accepted_address_ = std::move(handle_address);
  }
  // Subscribers learn a change by reconnecting.
  void set_identity(ServerId server_id, const SipKey& tunnel_key);
  // Both go out with the next changes.
  void set_peer_list(std::vector<Endpoint> peers);
  void add_handshakes(std::span<const LinuxHandshake> handshakes) {
    append_handshakes(filter_messages_, handshakes);
  }

  // Returns false if no socket was ready.
  bool handle_sockets(int64_t now_ms);
  // Readable while handle_sockets() has a socket to serve.
  int get_descriptor() const { return poller_.get_descriptor(); }
  // Sends `changes` and then `checkpoint` to every subscriber that has not paused the feed.
  void publish_changes(std::span<const Claim> changes, const Checkpoint& checkpoint);
  // Sends the relay queue's messages, if they are due, to the subscribers that have asked for them.
  void send_due_bundle(int64_t now_ms);
  // Adds this feed's last changes to `queue`.
  void relay_changes(RelayQueue& queue, int64_t now_ms) const;
  RelayQueue& get_relay_queue() { return relay_queue_; }
  const RelayQueue& get_relay_queue() const { return relay_queue_; }

  size_t get_subscriber_count() const { return subscribers_.size() - handshake_ids_.size(); }
  uint64_t get_refusal_count() const { return refusal_count_; }

 private:
  using Chunk = std::shared_ptr<const Bytes>;  // shared by all subscribers

  struct Subscriber {
    Subscriber(const TlsContext& tls, FileDescriptor socket) : stream(tls, std::move(socket), std::nullopt) {}

    TlsStream stream;
    std::deque<Chunk> output;
    size_t sent_size = 0;  // of the first chunk
    bool is_blocked = false;
    Request request;  // the last; `is_poll` stays until it is answered
  };
  struct Batch {
    uint32_t sequence;  // of its first message
    Chunk chunk;
    size_t numbered_offset;  // of its claims
  };

  void accept_subscribers(int64_t now_ms);
  void serve_subscriber(uint64_t id, int64_t now_ms);
  void read_requests(Subscriber& subscriber);
  void resume_feed(Subscriber& subscriber, uint32_t sequence);
  void send_chunk(uint64_t id, const Chunk& chunk);
  void send_output(uint64_t id);
  void queue_snapshot(Subscriber& subscriber, int64_t now_ms);
  void remove_subscriber(uint64_t id);

  const TlsContext& tls_;
  std::function<std::vector<Claim>()> list_claims_;
  std::function<void(const Address&)> handle_accepted_address_;
  Poller poller_;
  FileDescriptor listener_;
  bool is_accepting_ = false;
  ServerId server_id_ = 0;
  SipKey tunnel_key_{};
  std::map<uint64_t, Subscriber> subscribers_;
  std::map<uint64_t, int64_t> handshake_ids_;  // with the start time; the oldest has the lowest id
  uint64_t last_id_ = 0;
  std::vector<Chunk> history_;  // a recent snapshot and the changes since, for subscribers that come together
  std::vector<Endpoint> peer_list_;
  Bytes filter_messages_;
  std::deque<Batch> batches_;  // the latest, for feeds that resume
  const uint64_t feed_id_;
  uint32_t sequence_;  // of the next message
  RelayQueue relay_queue_;
  uint64_t refusal_count_ = 0;
};

}  // namespace syntick::directory
