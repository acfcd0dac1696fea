// A server's session directory (docs/forwarding.md): two threads, and their part of /ready, /status and
// /metrics.
#pragma once

#include <atomic>
#include <mutex>

#include "base/interface.hpp"
#include "directory/config.hpp"
#include "directory/exchange.hpp"
#include "node/node.hpp"

namespace syntick::directory {

class Directory {
 public:
  // Without peers, it only removes what an earlier process has left. Requires CAP_SYS_ADMIN.
  Directory(Node& node, const DirectoryConfig& config, const ServiceSet& services);

  // Null without peers.
  const ForwardingProgram* get_program() const { return program_ ? &*program_ : nullptr; }

  // These three precede Node::run(). Throws InputError unless the interface is Ethernet.
  void add_interface(const Interface& interface, int steering_program);
  // For a server that already has its route, which an incomplete directory must not take away.
  void skip_initial_wait() { has_waited_ = true; }
  // `is_accepting` tells whether peers may hand completions to this server. Another thread calls it.
  void set_acceptance_check(std::function<bool()> is_accepting) { is_accepting_ = std::move(is_accepting); }

  // For a reload. Throws InputError and changes nothing if a moved session would lose its forwarding.
  void set_config(const DirectoryConfig& config, const ServiceSet& services);

  // Any thread may call these.
  bool has_peers() const { return has_peers_; }
  // Tells the peers whether they may leave the path without leaving it empty.
  void set_has_route(bool has_route) { has_route_ = has_route; }
  bool has_routed_peer() const { return has_peers_ && has_routed_peer_; }
  // True from the start until every peer has answered, or for at most owner_timeout_s.
  bool awaits_first_feeds() const { return has_peers_ && !has_waited_; }
  // True if the table has the sessions of every unexpired peer.
  bool is_complete() const { return is_complete_; }
  Defect get_defect() const { return defect_; }

 private:
  struct Settings {
    DirectoryConfig config;
    ServiceSet services;
  };

  void inspect_host(WorkerContext& context);
  void update_attachments(const Settings& settings);
  int64_t take_listing(const ServiceSet& services);
  uint64_t count_moved_packets() const;
  void exchange_feeds(WorkerContext& context);
  void run_interval(std::optional<Exchange>& exchange, int64_t now_ms);
  void store_report(ExchangeReport report, int64_t owner_timeout_ms, int64_t now_ms);
  void require_unused_removals(const DirectoryConfig& config) const;
  std::vector<std::string> list_problems() const;
  nlohmann::json describe_peers() const;
  nlohmann::json describe_directory() const;
  void add_metrics(MetricRegistry& metrics) const;

  KeyringWatcher& watcher_;
  std::optional<ForwardingProgram> program_;
  std::map<uint32_t, int> steering_programs_;
  std::function<bool()> is_accepting_ = [] { return true; };
  const int64_t start_ms_ = get_monotonic_ms();
  std::atomic<bool> has_peers_ = false;
  std::atomic<bool> has_route_ = false;
  std::atomic<bool> has_routed_peer_ = false;
  std::atomic<bool> is_complete_ = false;
  std::atomic<Defect> defect_ = Defect::kNone;
  std::atomic<bool> has_waited_ = false;
  std::atomic<int64_t> gap_time_ms_ = 0;

  uint64_t interval_count_ = 0;  // of the feeds' thread

  // Of the thread that inspects the host.
  std::optional<PeerRoutes> peer_routes_;
  uint64_t inspection_count_ = 0;
  bool is_enabled_ = false;
  bool is_steering_attached_ = false;
  int64_t listing_time_ms_ = 0;
  std::optional<uint64_t> moved_packet_count_;  // when the moved sessions were last counted

  mutable std::mutex mutex_;  // for all that follows
  std::shared_ptr<const Settings> settings_;
  std::optional<PeerRoutes> routes_;  // nothing while the directory is off
  std::optional<Listing> listing_;
  std::string host_error_;
  uint64_t moved_session_count_ = 0;
  uint16_t mss_ = 0;
  ExchangeReport report_;
};

}  // namespace syntick::directory
