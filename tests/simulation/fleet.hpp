// The nodes, the router in front of them, and a network that loses, duplicates and reorders packets.
#pragma once

#include <deque>

#include "simulation/node.hpp"

namespace syntick::simulation {

class Fleet {
 public:
  explicit Fleet(Context& context);

  void send_to_service(const Packet& packet);
  void insert_filter(Node& filter);
  void remove_filter(Node& filter);
  bool is_inserted(const Node& filter) const;

  Node& get_server(const Flow& flow);
  Node& draw_filter() { return nodes[context_.random.draw_below(context_.options.filter_count)]; }
  Node& draw_server();
  // A filter in one of four draws, although there are far fewer.
  Node& draw_node() { return context_.random.draw_bernoulli(0.25) ? draw_filter() : draw_server(); }

  // True if an emergency rotation was in progress at any time since `time_ms`, which suspends P1.
  bool has_emergency_since(int64_t time_ms) const { return emergency_end_ms >= time_ms; }

  Keyring master;
  int64_t emergency_end_ms = -1;
  std::deque<Node> nodes;  // the filters, then the servers
  std::function<void(const Packet&)> on_client_packet;
  std::function<void(Node&)> before_keyring_change;

 private:
  using Receiver = void (Fleet::*)(const Packet&);

  void add_node(Role role, uint32_t index, int64_t max_clock_offset_ms);
  void schedule_source_reads(Node& node);
  void transmit_packet(const Packet& packet, Receiver receiver);
  void route_packet(const Packet& packet);
  void deliver_to_filter(Node& filter, const Packet& packet);
  void deliver_to_server(const Packet& packet);
  void deliver_to_client(const Packet& packet);

  Context& context_;
  double loss_probability_;
  double duplication_probability_;
  int64_t max_jitter_ms_;
  std::vector<Packet> flood_;
  std::vector<Node*> inserted_filters_;
};

}  // namespace syntick::simulation
