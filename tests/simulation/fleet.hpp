// The nodes, the router in front of them, and a network that loses, duplicates and reorders packets.
#pragma once

#include <deque>
#include <set>

#include "simulation/router.hpp"

namespace syntick::simulation {

// Half the longest round-trip time of a status request.
inline constexpr int64_t kMaxStatusDelayMs = 25;

enum class Hop : uint8_t {
  kToRouter,
  kToFilter,
  kFilterReply,
  kFilterForward,
  kToServer,
  kServerReply,
  kToClient
};

// May alter the packet. Returns false to drop it. `node` is null for the first and the last hop.
using PacketFault = std::function<bool(Hop hop, const Node* node, Packet& packet)>;

class Fleet {
 public:
  explicit Fleet(Context& context);

  void send_to_service(const Packet& packet);
  bool is_inserted(const Node& filter) const { return router.get_state(filter) == RouteState::kInPath; }
  // As a command gets them on a machine whose clock is `clock_offset_ms` ahead of get_time_ms(). They have
  // the probe records that follow those of `previous`.
  std::vector<NodeStatus> fetch_statuses(int64_t clock_offset_ms, std::span<const NodeStatus> previous = {});
  // Returns the index of a machine whose packets go to `receive_packet`.
  uint32_t add_operator_machine(std::function<void(const Packet&)> receive_packet);

  // True if the filter's key or clock differs from that of most servers.
  bool has_refused_cookies(const Node& filter) const;
  // True if a faulty filter or a closed listener had a SYN of this flow.
  bool has_failed_handshake(const Flow& flow) const {
    return failed_flows_.contains(compute_flow_hash(flow));
  }

  Node& draw_filter() { return nodes[context_.random.draw_below(context_.options.filter_count)]; }
  Node& draw_server();
  // A filter in one of four draws, although there are far fewer.
  Node& draw_node() { return context_.random.draw_bernoulli(0.25) ? draw_filter() : draw_server(); }

  // True if an emergency rotation was in progress at any time since `time_ms`, which suspends P1.
  bool has_emergency_since(int64_t time_ms) const { return emergency_end_ms >= time_ms; }

  Keyring master;
  const std::vector<Packet> flood;
  int64_t emergency_end_ms = -1;
  int64_t emergency_generation = 0;
  std::deque<Node> nodes;  // the filters, then the servers
  Router router;
  std::function<void(const Packet&)> on_client_packet;
  std::function<void(Node&)> before_keyring_change;
  std::vector<PacketFault> packet_faults;
  std::optional<Address> undiverted_address;
  bool diverts_probes = true;  // to the filters
  bool has_control_rule = true;
  bool hashes_ingress_port = false;

 private:
  using Receiver = void (Fleet::*)(Packet);

  std::deque<Node> make_nodes(Context& context) const;
  void start_node(Node& node, int64_t max_clock_offset_ms);
  void schedule_source_reads(Node& node);
  bool cross_hop(Hop hop, const Node* node, Packet& packet) const;
  void transmit_packet(const Packet& packet, Receiver receiver);
  void route_packet(Packet packet);
  Node::Response deliver_to_node(Node& node, const Packet& packet);
  void deliver_to_filter(Node& filter, Packet packet);
  void deliver_to_server(Packet packet, bool is_from_filter = false);
  void deliver_to_client(Packet packet);

  Context& context_;
  double loss_probability_;
  double duplication_probability_;
  int64_t max_jitter_ms_;
  std::set<uint64_t> failed_flows_;
  std::vector<std::function<void(const Packet&)>> operator_machines_;
};

}  // namespace syntick::simulation
