// A server's side of all feeds: publishes its sessions, reads the peers', and keeps the BPF maps current. One
// thread uses it, and nothing blocks.
#pragma once

#include <array>

#include "bpf/ring_reader.hpp"
#include "directory/acceptance_probe.hpp"
#include "directory/arbiters.hpp"
#include "directory/local_sessions.hpp"
#include "directory/peer_routes.hpp"
#include "directory/program.hpp"
#include "directory/publisher.hpp"
#include "directory/subscriber.hpp"

namespace syntick::directory {

struct Listing {
  std::vector<Claim> connections;
  int64_t start_ms;
};

// Why this server would reset a filter's clients, while a peer would serve them.
enum class Defect : uint8_t { kNone, kNoKeyring, kWrongClock };

struct ExchangeReport {
  std::map<Owner, Peer> peers;
  std::map<Owner, uint64_t> entry_counts;
  std::string error;  // why no feed is published
  Defect defect = Defect::kNone;
  bool is_publishing = false;
  bool is_complete = false;
  size_t subscriber_count = 0;
  uint64_t refusal_count = 0;
};

class Exchange {
 public:
  Exchange(const ForwardingProgram& program, int64_t now_ms);

  // Empty `keys` change nothing. The active one comes first.
  void set_keys(std::span<const BaseKey> keys, int64_t now_ms);
  void set_peers(const PeerRoutes& routes, int64_t owner_timeout_ms, int64_t now_ms);
  void apply_listing(const Listing& listing);
  // The feed pauses until it gets a listing that began after this time, because openings have been missed.
  int64_t get_gap_time_ms() const { return gap_time_ms_; }

  // Returns true if more may be ready at once.
  bool handle_sockets(int64_t now_ms);
  // Either is readable while a socket is ready.
  std::array<int, 2> get_descriptors() const {
    return {subscriber_.get_descriptor(), publisher_.get_descriptor()};
  }
  // When handle_sockets() has messages to relay. Nothing if none waits.
  std::optional<int64_t> get_relay_due_ms() const { return publisher_.get_relay_queue().get_due_ms(); }
  // Call it ten times a second, in phase with get_leader_time_ms() if there is one.
  void publish_changes(bool is_accepting, bool has_route, int64_t now_ms);
  std::optional<int64_t> get_leader_time_ms() const { return subscriber_.get_leader_time_ms(); }

  ExchangeReport make_report(int64_t now_ms) const;

 private:
  bool has_gap() const { return listing_time_ms_ <= gap_time_ms_; }
  void update_defect(int64_t unix_offset_ms, int64_t now_ms);
  void update_listener();
  void update_tunnel_keys(int64_t now_ms);
  void store_routes();
  void store_server_id(Owner owner, ServerId id);
  void store_completeness(int64_t now_ms);

  DirectoryState& state_;
  int owners_map_;
  SessionTable table_;
  LocalSessions sessions_;
  std::vector<LinuxHandshake> handshakes_;
  RingReader openings_;
  TlsContext tls_;
  FeedSubscriber subscriber_{tls_, table_};
  FeedPublisher publisher_;
  std::vector<BaseKey> keys_;
  PeerRoutes routes_;
  std::map<Owner, uint32_t> interface_indexes_;
  std::vector<Member> members_;  // from which the state's arbiters were chosen
  std::optional<Endpoint> listener_endpoint_;
  std::string listener_error_;
  int64_t retention_ms_ = INT32_MAX;
  int64_t max_clock_skew_ms_ = 0;
  AcceptanceProbe probe_;
  bool has_wrong_clock_ = false;
  Defect defect_ = Defect::kNone;
  const int64_t start_ms_;
  int64_t gap_time_ms_;
  int64_t listing_time_ms_ = 0;
  int64_t rotation_time_ms_;
  uint64_t lost_opening_count_;
  bool is_own_snapshot_due_ = false;
};

}  // namespace syntick::directory
