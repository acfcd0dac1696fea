// A fleet with one fault at a time, for the tests of what the commands conclude from probes.
#pragma once

#include "fleet/probes/insertion.hpp"
#include "fleet/watch/watch.hpp"
#include "simulation/command.hpp"

namespace syntick::simulation {

class ProbeScenario {
 public:
  struct Ejection {
    NodeProblem problem;
    int64_t time_ms;  // at which the router applied it
  };
  using PacketMatcher = std::function<bool(const Segment&)>;

  // The filters start in the path.
  explicit ProbeScenario(const Options& options);

  void run_for(int64_t duration_ms) { context.run_until(context.get_time_ms() + duration_ms); }
  Node& get_filter(size_t index) { return fleet.nodes[index]; }
  Node& get_server(size_t index) { return fleet.nodes[context.options.filter_count + index]; }

  void start_players(uint32_t connection_rate);
  // The filters shed nearly every SYN.
  void start_syn_flood();
  // The servers' links lose `loss_share` of all packets.
  void start_ack_flood(double loss_share);
  // Someone who sees each probe repeats it, and forges its completion, from other ports.
  void start_imitator();

  // `node` is null for every node. A fault lasts until fleet.packet_faults is cleared.
  void drop_packets(Hop hop, const Node* node, PacketMatcher matches = {});
  PacketMatcher match_flows(uint32_t percentage);
  PacketMatcher match_randomly(double share);
  // The server receives completions, but they open no connection.
  void refuse_cookies(Node& server, bool refuses_own_handshakes = false);
  // Like a firewall's limit for each source address, which only the operator's machines exceed.
  void limit_probe_connections(Node& server, int64_t interval_ms, int64_t burst_size);

  void start_watch();
  Command& get_watch_command() { return commands_.front(); }
  // Like the commands, both return once the probes are conclusive.
  const Command& run_status(size_t excluded_server_count = 0);
  InsertionResult run_insert(const std::function<void()>& route_command = {});

  Context context;
  Fleet fleet;
  std::vector<Ejection> ejections;

 private:
  RouteStates read_routes() const;
  void poll_for_watch();

  std::deque<Command> commands_;  // the watch's is first
  Watch watch_;
  RouteStates watch_routes_;  // up to a second old
};

}  // namespace syntick::simulation
