// Reads the peers' feeds into a table, and judges which peers are alive. Without relays it sends them only
// its part of the TLS handshake. It uses no BPF. One thread uses it, and nothing blocks.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "directory/messages.hpp"
#include "directory/relays.hpp"
#include "directory/session_table.hpp"
#include "directory/sockets.hpp"
#include "directory/tls_stream.hpp"

namespace syntick::directory {

inline constexpr uint32_t kMaxPeerCount = kOwnerCount - kFirstPeer;

enum class PeerState : uint8_t {
  kCurrent,  // its feed is complete up to kMaxFeedLagMs ago
  kStale,    // its kernel answers, but its feed is not current
  kSilent,
  kExpired,  // silent for the owner timeout, so its sessions count as ended
};
inline constexpr const char* kPeerStateNames[] = {"current", "stale", "silent", "expired"};

struct Peer {
  Endpoint endpoint{};
  PeerState state = PeerState::kSilent;
  std::string error{};            // why its last connection ended; empty once its feed is current
  bool has_refused = false;       // its kernel has no listener
  int64_t complete_until_ms = 0;  // the table has all its sessions that were opened before this time
  bool is_accepting = false;
  int64_t unix_offset_ms = 0;    // from this node's monotonic clock to its wall clock
  bool ignores_queries = false;  // only an ExchangeReport sets it
  bool has_route = false;
  bool is_relayed = false;  // its direct feed is paused
  // From its last connection, if there was one.
  std::optional<Hello> hello{};
  Address local_address{};
  uint16_t path_mtu = 0;
};

class FeedSubscriber {
 public:
  // `tls` and `table` must outlive the subscriber. `read_clock_ms` is the clock of every `now_ms`.
  FeedSubscriber(const TlsContext& tls, SessionTable& table,
                 std::function<int64_t()> read_clock_ms = get_monotonic_ms)
      : tls_(tls), table_(table), read_clock_ms_(std::move(read_clock_ms)) {}

  // For a peer whose entries an earlier process has left in the table. Call before set_peers().
  void restore_peer(Owner owner, const Endpoint& endpoint);
  // At most kMaxPeerCount. A peer that stays keeps its index, and the others' entries are removed.
  void set_peers(std::span<const Endpoint> endpoints, int64_t now_ms);
  void set_owner_timeout_ms(int64_t timeout_ms) { owner_timeout_ms_ = timeout_ms; }
  void set_filter_handler(std::function<void(Owner, FilterMessage&)> handle_message) {
    handle_filter_message_ = std::move(handle_message);
  }
  // For a server: reads feeds from relays, and adds its own group's to `queue`, which must outlive it.
  // `own_endpoint` is its entry in the others' lists, if that is known. Call it after each set_peers().
  void enable_relays(RelayQueue& queue, const std::optional<Endpoint>& own_endpoint);
  // Call it when `address` connects to this server's own feed, because a peer there may have started.
  void cancel_backoff(const Address& address);

  // Returns false if no socket was ready.
  bool handle_sockets();
  // Readable while a socket is ready.
  int get_descriptor() const { return poller_.get_descriptor(); }
  // Connects, updates the states and applies the table's requests. Call it ten times a second.
  void maintain_peers(int64_t now_ms);

  const std::map<Owner, Peer>& get_peers() const { return peers_; }
  // The table has every session that an unexpired peer opened before this time.
  int64_t get_complete_until_ms(int64_t now_ms) const;
  // The same for the current peers alone.
  int64_t get_current_until_ms(int64_t now_ms) const;
  // When the leader of this server's group last published. Nothing if this server leads.
  std::optional<int64_t> get_leader_time_ms() const { return leader_time_ms_; }

 private:
  struct Connection {
    Connection(const TlsContext& tls, FileDescriptor socket, Fingerprint key)
        : stream(tls, std::move(socket), key) {}

    TlsStream stream;
    FeedParser parser;
    bool is_connected = false;
    bool has_snapshot = false;
    bool has_overflowed = false;
    std::optional<int64_t> clock_offset_ms;  // from the publisher's clock to this one; set by the hello
    int64_t offset_time_ms = 0;              // when that last rose
    uint32_t late_count = 0;                 // of the checkpoints in a row that seemed delayed
    std::optional<Position> cursor;          // of its next message, which may be another peer's
    std::optional<uint32_t> sequence;        // of this peer's next message to apply
    int64_t checkpoint_time_ms = 0;          // of the last one, on this node's clock
    bool has_gap = false;                    // a relay has skipped messages since then
    std::optional<int64_t> poll_time_ms;     // of a poll that no checkpoint has followed
    int keepalive_s = kSubscriberKeepaliveS;
    Request request;          // the last that was sent
    int64_t mtu_time_ms = 0;  // when the path's MTU was last read
  };
  struct Link {
    Peer* peer = nullptr;  // in peers_; null if the owner is unused
    std::unique_ptr<Connection> connection;
    std::optional<int64_t> attempt_time_ms;
    uint32_t failure_count = 0;  // since the last snapshot
    int64_t backoff_ms = 0;      // added to the delay after a refusal, while many peers refuse
    bool has_started = false;    // its address has connected to this server since the last attempt
    std::optional<int64_t> answer_time_ms;
    int64_t silence_ms = 0;
  };

  void maintain_connection(Owner owner, int64_t now_ms);
  void update_groups();
  void update_requests(int64_t now_ms);
  void send_request(Owner owner, Request request, int64_t now_ms);
  void read_feed(Owner owner);
  void route_message(Owner source, Message& message, int64_t now_ms);
  void apply_message(Owner owner, const Position& position, int64_t now_ms);
  void apply_message(Owner owner, const Hello& hello, int64_t now_ms);
  void apply_message(Owner owner, std::vector<Claim>& claims, int64_t now_ms);
  void apply_message(Owner owner, const Checkpoint& checkpoint, int64_t now_ms);
  void apply_message(Owner owner, FilterMessage& message, int64_t /*now_ms*/) const {
    if (handle_filter_message_) handle_filter_message_(owner, message);
  }
  void close_connection(Owner owner, std::string error);

  const TlsContext& tls_;
  SessionTable& table_;
  std::function<int64_t()> read_clock_ms_;
  std::function<void(Owner, FilterMessage&)> handle_filter_message_;
  Poller poller_;
  int64_t owner_timeout_ms_ = INT64_MAX;
  std::map<Owner, Peer> peers_;
  // By owner. Walking a tree of hundreds for each message took a fifth of the thread's time.
  std::vector<Link> links_;
  std::optional<int64_t> maintenance_time_ms_;
  int64_t request_time_ms_ = 0;
  int64_t refusing_count_ = 0;                        // of the peers
  absl::flat_hash_map<uint64_t, Owner> feed_owners_;  // by feed id, for the connections that have a snapshot
  RelayQueue* relay_queue_ = nullptr;
  std::optional<Endpoint> own_endpoint_;
  std::optional<RelayGroups> groups_;  // nothing until this server's address is known
  std::optional<int64_t> leader_time_ms_;
  int64_t idle_time_ms_ = 0;  // when no socket was last ready
};

}  // namespace syntick::directory
